package org.geoquilt.optimizer.distribution;

import java.util.function.UnaryOperator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Window;

/** Where the rows of a write are consumed: in the tasks that make them, if any do. */
public final class WritePlacement {
  private WritePlacement() {}

  /** Whether tasks make some of the rows of a distributed plan, and the gateway adds nothing. */
  public static boolean endsInTasks(Plan plan) {
    return switch (plan) {
      case Gather _ -> true;
      case Union _, Project _, Filter _ ->
          plan.inputs().stream().anyMatch(WritePlacement::endsInTasks);
      default -> false;
    };
  }

  /** The distributed plan, with a step on each of its rows where that row is made. */
  public static Plan whereMade(Plan plan, UnaryOperator<Plan> step) {
    if (!endsInTasks(plan)) {
      return step.apply(plan);
    }
    return switch (plan) {
      case Gather _ -> plan.mapInputs(step);
      case Union _ -> plan.mapInputs(branch -> whereMade(branch, step));
      default -> whereMade(plan.inputs().getFirst(), rows -> step.apply(plan.mapInputs(_ -> rows)));
    };
  }

  /** Whether a distributed plan ends in tasks that each sort one range of its rows. */
  public static boolean endsInRanges(Plan plan) {
    return switch (plan) {
      case Project _, Filter _, Gather _ -> endsInRanges(plan.inputs().getFirst());
      case Sort sort ->
          sort.input() instanceof Shuffle shuffle
              && shuffle.partitioning() instanceof Partitioning.Range;
      default -> false;
    };
  }

  /** Whether a logical plan's rows may come in an order that its query asked for. */
  public static boolean isSorted(Plan plan) {
    return switch (plan) {
      case Sort _ -> true;
      case Aggregate _ -> false;
      case Union _ -> plan.inputs().stream().anyMatch(WritePlacement::isSorted);
      default -> !plan.inputs().isEmpty() && isSorted(plan.inputs().getFirst());
    };
  }

  /** Whether most of the work of a distributed plan may be done before its first row comes. */
  public static boolean blocks(Plan plan) {
    return switch (plan) {
      case Aggregate _, FinalAggregate _, Window _, Shuffle _ -> true;
      case Union _ -> plan.inputs().stream().anyMatch(WritePlacement::blocks);
      default -> !plan.inputs().isEmpty() && blocks(plan.inputs().getFirst());
    };
  }
}
