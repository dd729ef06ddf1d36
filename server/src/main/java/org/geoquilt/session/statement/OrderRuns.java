package org.geoquilt.session.statement;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.distribution.ResultShard;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;

/**
 * Cuts a result that comes in the order of loading into runs of that order, each with a plan of its
 * own. The order begins with the ids of the first table, and a run joins only its own range of
 * those. The bounds follow from the ids alone.
 *
 * <p>A shard is such a run, so neither a row's shard nor its position there tells its place. A very
 * large result is computed in several runs, which start small, so that its first rows need not wait
 * for its last. See journal/exports-by-ranges.md.
 *
 * @param queries runs a logical plan on the request's snapshot
 */
record OrderRuns(QueryRequest request, Function<Plan, BatchSource> queries) {
  /**
   * Each run scans the ids again, so a result is cut only if it has so many times the rows of a
   * gather.
   */
  private static final int LEAST_GATHERS = 64;

  /** A run has at most so many times the rows of a gather for each worker. */
  private static final int GATHERS_A_WORKER = 32;

  private static final int GROWTH = 8;
  private static final int MOST_RUNS = 24;

  /** Ids are counted in buckets of this size, within which they are taken to lie evenly. */
  private static final long BUCKET_IDS = 1 << 16;

  private static final int MOST_BUCKETS = 1 << 19;

  private record Bucket(long least, long greatest, long rows) {}

  /**
   * Returns the logical plans of a shard's runs. It returns nothing if the order does not begin
   * with row ids, or if the whole result is one run. The request's plan must be repeatable.
   */
  Optional<List<Plan>> of(ResultShard shard) {
    Optional<FirstTable> found = firstTable(request.plan());
    DoubleArrayList ends = found.isEmpty() ? new DoubleArrayList() : runEnds(shard, found.get());
    if (ends.isEmpty() || (ends.size() == 1 && shard.count() == 1)) {
      return Optional.empty();
    }
    FirstTable table = found.get();
    Expr id = PlanBuilder.columns(table.rows()).get(table.id());
    List<Bucket> buckets = buckets(table.rows(), id);
    if (buckets.size() > MOST_BUCKETS) {
      return Optional.empty();
    }
    List<Plan> runs = new ArrayList<>();
    long from = idAfter((shard.number() - 1.0) / shard.count(), buckets);
    for (double end : ends.toDoubleArray()) {
      long to = idAfter((shard.number() - 1 + end) / shard.count(), buckets);
      Plan later = new Filter(table.rows(), Expressions.call(">=", id, PlanBuilder.bigint(from)));
      runs.add(
          table
              .joining()
              .apply(new Filter(later, Expressions.call("<", id, PlanBuilder.bigint(to)))));
      from = to;
    }
    return Optional.of(runs);
  }

  /** Here {@code joining} gives the whole sorted result. */
  private static Optional<FirstTable> firstTable(Plan plan) {
    Optional<FirstTable> below =
        switch (plan) {
          case Project(Plan input, _) -> firstTable(input);
          case Sort(Plan rows, List<SortKey> keys, long limit)
              when limit == Long.MAX_VALUE && !keys.isEmpty() && !keys.getFirst().descending() ->
              FirstTable.of(rows, keys.getFirst().column());
          default -> Optional.empty();
        };
    return below.map(
        table ->
            new FirstTable(
                table.rows(),
                table.id(),
                rows -> plan.mapInputs(_ -> table.joining().apply(rows))));
  }

  /**
   * Returns the share of the shard's rows after which each run ends. Every run reads the tables
   * again, so there is only one unless the result has most rows of the first table, and far more
   * than the others.
   */
  private DoubleArrayList runEnds(ResultShard shard, FirstTable table) {
    Snapshot snapshot = request.snapshot();
    double rows = new CardinalityEstimator(snapshot).rows(request.plan()) / shard.count();
    double gather = Math.max(1, request.exchangeLimits().gatherRows());
    long first = storedRows(table.rows());
    long others = storedRows(request.plan()) - first;
    DoubleArrayList ends = new DoubleArrayList();
    if (rows > LEAST_GATHERS * gather && 2 * rows > first && rows > GROWTH * others) {
      double most =
          Math.max(
              GATHERS_A_WORKER * gather * snapshot.layout().workers().size(), rows / MOST_RUNS);
      for (double run = gather / 4, end = run;
          end < rows - run && ends.size() < MOST_RUNS;
          end += run) {
        ends.add(end / rows);
        run = Math.min(most, run * GROWTH);
      }
    }
    ends.add(1.0);
    return ends;
  }

  private long storedRows(Plan plan) {
    return plan instanceof Scan scan
        ? request.snapshot().table(scan.table()).orElseThrow().rows()
        : plan.inputs().stream().mapToLong(this::storedRows).sum();
  }

  private List<Bucket> buckets(Plan rows, Expr id) {
    Plan ids =
        new Project(rows, List.of(id, Expressions.call("/", id, PlanBuilder.bigint(BUCKET_IDS))));
    Plan counts =
        new Aggregate(
            ids,
            List.of(1),
            Stream.of("min", "max", "count")
                .map(function -> PlanBuilder.call(function, Type.BIGINT, 0))
                .toList());
    List<Bucket> buckets = new ArrayList<>();
    try (BatchSource found = queries.apply(counts)) {
      for (Batch batch = found.next();
          batch != null && buckets.size() <= MOST_BUCKETS;
          batch = found.next()) {
        for (int row = 0; row < batch.size(); row++) {
          buckets.add(
              new Bucket(
                  (Long) batch.column(1).get(row),
                  (Long) batch.column(2).get(row),
                  (Long) batch.column(3).get(row)));
        }
      }
    }
    buckets.sort(Comparator.comparingLong(Bucket::least));
    return buckets;
  }

  /** Returns the id that follows this share of the rows. */
  private static long idAfter(double share, List<Bucket> buckets) {
    long left = (long) Math.ceil(buckets.stream().mapToLong(Bucket::rows).sum() * share);
    for (Bucket bucket : buckets) {
      if (left < bucket.rows) {
        return bucket.least + (bucket.greatest - bucket.least + 1) * left / bucket.rows;
      }
      left -= bucket.rows;
    }
    return Long.MAX_VALUE;
  }
}
