package org.geoquilt.optimizer.distribution;

import com.google.common.math.LongMath;
import java.util.function.UnaryOperator;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Sort;

/**
 * Sorts and limits. If only the first rows are wanted, each task keeps those, and they are merged.
 * A whole sort is a range exchange, after which the gateway only concatenates.
 */
final class SortPlacement {
  private SortPlacement() {}

  static Placed place(Sort sort) {
    UnaryOperator<Plan> sorting = rows -> new Sort(rows, sort.keys(), sort.limit());
    Placed input = ExchangePlanner.place(sort.input());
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
}
