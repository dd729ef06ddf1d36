package org.geoquilt.sql.decorrelation;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;

/**
 * A top-N pushed below a window that only ranks its rows in the same order. A row's rank depends on
 * the rows before it alone, so the rows after the limit need not be found.
 *
 * @param first the limit that now lies below the window
 * @param plan has the rows of the original limit
 */
record WindowedLimit(Limit first, Plan plan) {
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
        wanted.addAll(window.order());
        if (Correlation.indexes(value).allMatch(index -> isRowNumber(window, index - width))) {
          break; // It leaves no tie for later keys to break.
        }
      } else {
        keyed.add(FlattenedSubquery.inline(value, below.columns));
        wanted.add(key.on(keyed.size() - 1));
      }
    }
    if (!beginsWith(wanted, window.order(), keyed)) {
      return Optional.empty();
    }
    long count = LongMath.saturatedAdd(limit.offset(), limit.count());
    Limit first = new Limit(new Sort(new Project(below.input, keyed), wanted, count), 0, count);
    Plan rows = new Project(first, PlanBuilder.columns(window.input()));
    Plan ranked = new Project(window.mapInputs(_ -> rows), above.columns);
    return Optional.of(
        new WindowedLimit(
            first,
            limit.offset() == 0 ? ranked : limit.mapInputs(_ -> sort.mapInputs(_ -> ranked))));
  }

  private static boolean isRowNumber(Window window, int call) {
    return window.calls().get(call).function().function().equals("row_number");
  }

  private static boolean beginsWith(List<SortKey> keys, List<SortKey> start, List<Expr> values) {
    UnaryOperator<SortKey> byValue = key -> key.on(values.indexOf(values.get(key.column())));
    return !start.isEmpty()
        && keys.stream()
            .limit(start.size())
            .map(byValue)
            .toList()
            .equals(start.stream().map(byValue).toList());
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
