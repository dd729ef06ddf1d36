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
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowCall;

/**
 * A top-N pushed below a window that only ranks its rows in the same order. A row's rank depends on
 * the rows before it alone, so the rows after the limit need not be found. A row's number also
 * depends on the peers before it. If the two orders break their ties differently, the window
 * therefore gets all the rows whose first key does not exceed that of the limit's last row.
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
    boolean needsTies =
        IntStream.range(0, window.calls().size()).anyMatch(call -> isRowNumber(window, call))
            && !beginsWith(order, byValues(window.sortKeys(), keyed));
    long count = LongMath.saturatedAdd(limit.offset(), limit.count());
    Plan all = new Project(below.input, keyed);
    Limit first = new Limit(new Sort(all, order, count), 0, count);
    Plan rows =
        new Project(needsTies ? withTies(first) : first, PlanBuilder.columns(window.input()));
    Plan ranked = new Project(window.mapInputs(_ -> rows), above.columns);
    Plan kept =
        limit.offset() == 0 && !needsTies
            ? ranked
            : limit.mapInputs(_ -> sort.mapInputs(_ -> ranked));
    return Optional.of(new WindowedLimit(first, kept));
  }

  /** Returns the rows of a top-N, and all those that tie with its last in the first key. */
  private static Plan withTies(Limit first) {
    Sort sort = (Sort) first.input();
    WindowCall rank = new WindowCall(PlanBuilder.call("rank", Type.BIGINT));
    Plan ranked = new Window(sort.input(), List.of(), sort.keys().subList(0, 1), List.of(rank));
    Expr isFirst =
        Expressions.call("<=", PlanBuilder.lastColumn(ranked), PlanBuilder.bigint(first.count()));
    return new Project(new Filter(ranked, isFirst), PlanBuilder.columns(sort));
  }

  /** Returns the top-N whose rows and ties the plan gives, if {@link #pushed} has made it so. */
  static Optional<Limit> extendedByTies(Project plan) {
    if (plan.input() instanceof Filter(Window window, Expr.Call condition)
        && condition.arguments().getLast() instanceof Expr.Constant(Long count, _)
        && count > 0
        && !window.order().isEmpty()) {
      return Optional.of(new Limit(new Sort(window.input(), window.order(), count), 0, count))
          .filter(first -> withTies(first).equals(plan));
    }
    return Optional.empty();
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
