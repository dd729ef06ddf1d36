package org.geoquilt.session.statement;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.gateway.QueryStatus;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.distribution.ResultShard;
import org.geoquilt.optimizer.distribution.WritePlacement;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;

/**
 * Computes a result that comes in the order of loading in runs of that order, each a query of its
 * own. The order begins with the ids of the first table, and a run joins only its own range of
 * those. So the first rows need not wait for the last, and the workers hold one run at a time.
 *
 * <p>A result that should be small is tried whole. Since a sort gives no row before it has all, any
 * attempt can be given up for smaller ones when it exceeds its budget. A shard is a range of ids
 * too, so neither a row's shard nor its position there tells its place. See
 * journal/exports-in-runs.md.
 */
final class OrderRuns implements Query {
  /** A result is cut beforehand if it should have so many times the rows of a gather. */
  private static final int LEAST_GATHERS = 64;

  /** And so many times the rows of the other tables, which each run reads again. */
  private static final int LEAST_RATIO_TO_OTHERS = 8;

  private final QueryDriver driver;
  private final ResultForm form;
  private final FirstTable table;
  private final RunSizes sizes;

  private QueryRequest request;

  /** It is null while the result is tried whole. */
  private IdHistogram ids;

  // These count rows of the first table. The present run has [from, to), and the shard ends at end.
  private long from;
  private long to;
  private long end;

  private long rowsOfRun;
  private Query current;
  private SqlException cancelled;

  private OrderRuns(QueryDriver driver, QueryRequest request, ResultForm form, FirstTable table) {
    this.driver = driver;
    this.request = request;
    this.form = form;
    this.table = table;
    sizes =
        new RunSizes(
            request.exchangeLimits().gatherRows(),
            storedRows(request.plan()),
            request.snapshot().layout().workers().size());
  }

  /**
   * Starts a shard of a repeatable plan's result, unless that cannot be cut by ids.
   *
   * @param watching lets the statement cancel a query that runs before this returns
   */
  static Optional<Query> start(
      QueryDriver driver,
      QueryRequest request,
      ResultShard shard,
      ResultForm form,
      UnaryOperator<Query> watching) {
    return FirstTable.ofSorted(request.plan())
        .map(table -> new OrderRuns(driver, request, form, table))
        .filter(runs -> runs.begin(shard, watching))
        .map(Query.class::cast);
  }

  private boolean begin(ResultShard shard, UnaryOperator<Query> watching) {
    double expected =
        new CardinalityEstimator(request.snapshot()).rows(request.plan()) / shard.count();
    boolean isLarge = isWorthCutting(expected);
    sizes.expectWhole(expected);
    if (shard.count() == 1 && !isLarge) {
      replace(driver.startAmended(request, plan -> finished(plan, sizes.budget())));
      return true;
    }
    ids = IdHistogram.of(table, plan -> watching.apply(startOther(plan))).orElse(null);
    if (ids == null) {
      return false;
    }
    from = (long) Math.ceil(ids.rows() * ((shard.number() - 1.0) / shard.count()));
    end = (long) Math.ceil(ids.rows() * ((double) shard.number() / shard.count()));
    startRun(isLarge ? sizes.first(end - from, expected) : end - from);
    return true;
  }

  private boolean isWorthCutting(double expected) {
    long first = storedRows(table.rows());
    return expected > LEAST_GATHERS * Math.max(1, request.exchangeLimits().gatherRows())
        && 2 * expected > first
        && expected > LEAST_RATIO_TO_OTHERS * (storedRows(request.plan()) - first);
  }

  private long storedRows(Plan plan) {
    return plan instanceof Scan scan
        ? request.snapshot().table(scan.table()).orElseThrow().rows()
        : plan.inputs().stream().mapToLong(this::storedRows).sum();
  }

  private Query startOther(Plan plan) {
    return driver.start(request.withPlan(plan));
  }

  private Plan finished(Plan distributed, long budget) {
    return form.apply(
        WritePlacement.endsInRanges(distributed)
            ? WritePlacement.budgeted(distributed, budget)
            : distributed);
  }

  /** A run of one row cannot be cut, so it has no budget. */
  private void startRun(long size) {
    to = end - from <= size + size / 4 ? end : from + size;
    rowsOfRun = 0;
    Plan run = table.joiningIds(ids.idAfter(from), ids.idAfter(to));
    long budget = to - from > 1 ? sizes.budget() : Long.MAX_VALUE;
    replace(
        driver.start(
            request,
            () ->
                finished(
                    Optimizer.plan(run, request.snapshot(), request.exchangeLimits()), budget)));
  }

  /** The query before it has ended. */
  private synchronized Query replace(Query next) {
    current = next;
    if (cancelled != null) {
      next.cancel(cancelled);
    }
    return next;
  }

  private synchronized Query current() {
    return current;
  }

  private synchronized Query uncancelled() {
    if (cancelled != null) {
      throw cancelled;
    }
    return current;
  }

  @Override
  public Batch next() {
    try {
      return nextOfAnyRun();
    } catch (SqlException e) {
      // Whoever reads on after a failure between two runs must not take it for the end.
      cancel(e);
      throw e;
    }
  }

  private Batch nextOfAnyRun() {
    while (true) {
      Batch rows;
      try {
        rows = uncancelled().next();
      } catch (SqlException e) {
        if (e.state() != SqlState.ROW_BUDGET_EXCEEDED) {
          throw e;
        } else if (rowsOfRun > 0) {
          throw new SqlException(
              SqlState.UNAVAILABLE, "lost rows could not be made again", null, e);
        }
        startSmaller();
        continue;
      }
      if (rows != null) {
        rowsOfRun += form.rowsIn(rows);
        return rows;
      } else if (to == end) {
        return null;
      }
      request = request.underWay();
      long size = sizes.after(to - from, rowsOfRun);
      from = to;
      startRun(size);
    }
  }

  private void startSmaller() {
    request = request.underWay();
    if (ids != null) {
      startRun(sizes.afterExcess(to - from));
      return;
    }
    ids = IdHistogram.of(table, plan -> replace(startOther(plan))).orElse(null);
    if (ids == null) {
      replace(driver.startAmended(request, form::apply));
    } else {
      end = ids.rows();
      startRun(sizes.firstOfUnknown(end));
    }
  }

  @Override
  public synchronized void cancel(SqlException reason) {
    cancelled = cancelled == null ? reason : cancelled;
    current.cancel(reason);
  }

  @Override
  public void finishEarly() {
    end = to;
    current().finishEarly();
  }

  @Override
  public void profile() {
    current().profile();
  }

  @Override
  public List<String> explain(Disclosure shown) {
    return current().explain(shown);
  }

  @Override
  public boolean comparesAllPairs() {
    return current().comparesAllPairs();
  }

  @Override
  public QueryStatus status() {
    return current().status();
  }

  @Override
  public Map<String, Long> workerCpuNanos() {
    return current().workerCpuNanos();
  }

  @Override
  public long unbudgetedBytes() {
    return current().unbudgetedBytes();
  }

  @Override
  public void close() {
    current().close();
  }
}
