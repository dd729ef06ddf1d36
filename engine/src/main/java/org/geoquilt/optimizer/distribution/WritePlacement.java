package org.geoquilt.optimizer.distribution;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Rank;
import org.geoquilt.plan.RowBudget;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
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

  /** Returns a plan that {@link #endsInRanges} with a {@link RowBudget} on what it sorts. */
  public static Plan budgeted(Plan plan, long mostRows) {
    return plan instanceof Shuffle
        ? plan.mapInputs(rows -> new RowBudget(rows, mostRows))
        : plan.mapInputs(input -> budgeted(input, mostRows));
  }

  /**
   * Returns a plan that {@link #endsInRanges} with a {@link Rank} in place of its sort, and the
   * rank as a further column.
   */
  public static Plan ranked(Plan plan, Optional<String> shunned) {
    if (plan instanceof Sort(Shuffle(Plan rows, _), List<SortKey> keys, _)) {
      return new Rank(rows, keys, shunned);
    }
    Plan input = ranked(plan.inputs().getFirst(), shunned);
    return plan instanceof Project(_, List<Expr> values)
        ? new Project(input, PlanBuilder.concat(values, List.of(PlanBuilder.lastColumn(input))))
        : plan.mapInputs(_ -> input);
  }

  /**
   * Whether a plan that {@link #endsInRanges} drops rows after its sort, which leaves gaps in their
   * ranks.
   */
  public static boolean filtersSortedRows(Plan plan) {
    return plan instanceof Filter
        || (!(plan instanceof Sort) && filtersSortedRows(plan.inputs().getFirst()));
  }

  /**
   * Returns a distributed plan whose rows are encoded by a step. Sorted ranges are encoded by their
   * tasks. Other rows stream, and are encoded at the gateway, which must see each of them to resume
   * a task that has failed.
   */
  public static Plan encoded(Plan plan, UnaryOperator<Plan> step) {
    return endsInRanges(plan) && canLeaveGateway(plan) ? whereMade(plan, step) : step.apply(plan);
  }

  /** Volatile calls after a sort may be the session's, or rely on the order. */
  private static boolean canLeaveGateway(Plan plan) {
    return plan instanceof Gather
        || (Determinism.canMerge(plan)
            && !Determinism.callsSequences(plan)
            && canLeaveGateway(plan.inputs().getFirst()));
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
