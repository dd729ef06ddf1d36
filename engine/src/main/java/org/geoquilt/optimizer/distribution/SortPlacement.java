package org.geoquilt.optimizer.distribution;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;

/**
 * Sorts and limits. If only the first rows are wanted, each task keeps those, and they are merged.
 * A whole sort is a range exchange, after which the gateway only concatenates.
 */
final class SortPlacement {
  private SortPlacement() {}

  static Placed place(Sort sort) {
    UnaryOperator<Plan> sorting = rows -> new Sort(rows, sort.keys(), sort.limit());
    Placed input = ExchangePlanner.place(withoutSortBy(sort.keys(), sort.input()));
    if (sort.limit() != Long.MAX_VALUE) {
      return input.merged(sorting, sorting);
    }
    if (!input.canShuffle()) {
      return input.merged(UnaryOperator.identity(), sorting);
    }
    Plan ranges = new Shuffle(input.plan(), new Partitioning.Range(sort.keys()));
    return Placed.atGateway(new Gather(sorting.apply(ranges), Gather.Pruning.ALL_KEYS));
  }

  static Placed place(Limit limit) {
    long wanted = LongMath.saturatedAdd(limit.offset(), limit.count());
    return ExchangePlanner.place(firstRows(limit.input(), wanted))
        .merged(
            rows -> wanted == Long.MAX_VALUE ? rows : new Limit(rows, 0, wanted),
            rows -> new Limit(rows, limit.offset(), limit.count()));
  }

  /** Tells a sort below how many of its rows are wanted. */
  private static Plan firstRows(Plan plan, long wanted) {
    return switch (plan) {
      case Sort sort -> new Sort(sort.input(), sort.keys(), Math.min(sort.limit(), wanted));
      case Project _ -> plan.mapInputs(input -> firstRows(input, wanted));
      default -> plan;
    };
  }

  /** Leaves out an earlier sort that a later one with all of its keys makes needless. */
  private static Plan withoutSortBy(List<SortKey> later, Plan plan) {
    return switch (plan) {
      case Sort sort when sort.limit() == Long.MAX_VALUE && later.containsAll(sort.keys()) ->
          sort.input();
      case Project project when !Determinism.callsSequences(project) -> {
        List<SortKey> passed = new ArrayList<>();
        for (SortKey key : later) {
          if (project.expressions().get(key.column()) instanceof Expr.Input(int column, var _)) {
            passed.add(key.on(column));
          }
        }
        yield plan.mapInputs(input -> withoutSortBy(passed, input));
      }
      default -> plan;
    };
  }
}
