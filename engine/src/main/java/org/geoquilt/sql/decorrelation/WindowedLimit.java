package org.geoquilt.sql.decorrelation;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Window;

/**
 * A top-N pushed below a window that only ranks its rows in the same order. A row's rank depends on
 * the rows before it alone, so the rows after the limit need not be found. A row's number also
 * depends on the peers before it. If the two orders break their ties differently, the window
 * therefore gets all the rows whose first key does not exceed that of the limit's last row.
 *
 * @param first the limit that now lies below the window
 * @param plan has the rows of the original limit
 * @param isBound whether that limit only bounds the window's rows, and so is read twice
 */
record WindowedLimit(Limit first, Plan plan, boolean isBound) {
  private static final Set<String> RANKS = Set.of("row_number", "rank", "dense_rank");

  /** Returns nothing unless the limit has such a window below it. */
  static Optional<WindowedLimit> pushed(Limit limit) {
    if (!(limit.input() instanceof Sort sort) || !Determinism.isDeterministic(limit)) {
      return Optional.empty();
    }
    Chain above = Chain.of(sort.input());
    if (!(above.input instanceof Window window)
        || !window.partition().isEmpty()
        || !window.calls().stream().allMatch(call -> RANKS.contains(call.function().function()))) {
      return Optional.empty();
    }
    Chain below = Chain.of(window.input());
    int width = below.columns.size();
    List<SortKey> wanted = new ArrayList<>();
    List<Expr> keyed = new ArrayList<>(below.columns);
    for (SortKey key : sort.keys()) {
      Expr value = above.columns.get(key.column());
      if (Correlation.indexes(value).anyMatch(index -> index >= width)) {
        // A rank as a sort key says that the rows are wanted in the window's own order.
        if (!(value instanceof Expr.Input) || key.descending() || !wanted.isEmpty()) {
          return Optional.empty();
        }
        if (Correlation.indexes(value).allMatch(index -> isRowNumber(window, index - width))) {
          wanted.addAll(window.sortKeys());
          break; // It leaves no tie for later keys to break.
        }
        wanted.addAll(window.order());
      } else {
        keyed.add(FlattenedSubquery.inline(value, below.columns));
        wanted.add(key.on(keyed.size() - 1));
      }
    }
    List<SortKey> order = byValues(wanted, keyed);
    if (window.order().isEmpty() || !beginsWith(order, byValues(window.order(), keyed))) {
      return Optional.empty();
    }
    boolean isBound =
        IntStream.range(0, window.calls().size()).anyMatch(call -> isRowNumber(window, call))
            && !beginsWith(order, byValues(window.sortKeys(), keyed));
    long count = LongMath.saturatedAdd(limit.offset(), limit.count());
    Plan all = new Project(below.input, keyed);
    Limit first = new Limit(new Sort(all, order, count), 0, count);
    Plan rows =
        new Project(
            isBound ? upTo(first, all, order.getFirst().column()) : first,
            PlanBuilder.columns(window.input()));
    Plan ranked = new Project(window.mapInputs(_ -> rows), above.columns);
    Plan kept =
        limit.offset() == 0 && !isBound
            ? ranked
            : limit.mapInputs(_ -> sort.mapInputs(_ -> ranked));
    return Optional.of(new WindowedLimit(first, kept, isBound));
  }

  /**
   * Returns the rows whose key is at most the greatest of the first rows', by an ascending order
   * with NULLs last. If too few of those have a key, it returns all rows.
   */
  private static Plan upTo(Limit first, Plan all, int key) {
    Type type = all.types().get(key);
    Plan bound =
        new Aggregate(
            first,
            List.of(),
            List.of(
                PlanBuilder.call("count", Type.BIGINT, key), PlanBuilder.call("max", type, key)));
    List<Expr> totals = PlanBuilder.columns(bound);
    List<Expr> columns = PlanBuilder.columns(all.types(), totals.size());
    Expr isFull = Expressions.call("=", totals.getFirst(), PlanBuilder.bigint(first.count()));
    Expr isWithin = Expressions.call("<=", columns.get(key), totals.getLast());
    Plan near = new Join(JoinKind.INNER, new Filter(bound, isFull), all, isWithin);
    Plan any =
        new Join(
            JoinKind.INNER, new Filter(bound, Expressions.call("not", isFull)), all, Expr.TRUE);
    return new Union(List.of(new Project(near, columns), new Project(any, columns)));
  }

  private static boolean beginsWith(List<SortKey> keys, List<SortKey> start) {
    return keys.stream().limit(start.size()).toList().equals(start);
  }

  private static boolean isRowNumber(Window window, int call) {
    return window.calls().get(call).function().function().equals("row_number");
  }

  /** Returns the same order, with each value in it once, and by its first column. */
  private static List<SortKey> byValues(List<SortKey> keys, List<Expr> values) {
    return SortKey.firstOfEach(
        keys.stream().map(key -> key.on(values.indexOf(values.get(key.column())))).toList());
  }

  /** A plan's columns over the first step below it that is no projection. */
  private record Chain(Plan input, List<Expr> columns) {
    static Chain of(Plan plan) {
      if (!(plan instanceof Project(Plan input, List<Expr> columns))) {
        return new Chain(plan, PlanBuilder.columns(plan));
      }
      Chain below = of(input);
      return new Chain(
          below.input,
          columns.stream().map(each -> FlattenedSubquery.inline(each, below.columns)).toList());
    }
  }
}
