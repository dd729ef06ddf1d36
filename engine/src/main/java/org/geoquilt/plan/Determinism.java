package org.geoquilt.plan;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;

/**
 * Determinism and repeatability: the laws for rewrites that move, copy or merge expressions and
 * plans. An expression that is not deterministic, such as {@code random()}, is evaluated exactly
 * once for each row or pair of the operator in which it was written. So it is not pushed down,
 * inlined, hashed or searched by, and the operator runs once.
 */
public final class Determinism {
  private Determinism() {}

  /** Whether the expression may be evaluated for other rows than its own, or more than once. */
  public static boolean canMove(Expr expression) {
    return !Expressions.isVolatile(expression);
  }

  private static boolean canMove(JoinOperand operand) {
    return canMove(operand.geometry())
        && (operand.distance() == null || canMove(operand.distance()));
  }

  /** Whether the expression may be evaluated where there are only these columns. */
  public static boolean canPushTo(BitSet columns, Expr expression) {
    return PlanBuilder.readsOnly(expression, columns) && canMove(expression);
  }

  /** Whether a logical operator may be merged with its neighbours. */
  public static boolean canMerge(Plan operator) {
    return expressions(operator).stream().allMatch(Determinism::canMove);
  }

  /**
   * Whether a logical plan has no volatile expression. It may still depend on the order of rows.
   */
  public static boolean isDeterministic(Plan plan) {
    return canMerge(plan) && plan.inputs().stream().allMatch(Determinism::isDeterministic);
  }

  /**
   * Whether a plan gives the same rows whenever and wherever it runs, so that it may run twice.
   * Only such rows are exchanged, since some partitions may be read from a shuffle file and the
   * rest from its replacement. Chance breaks that, and so does the order of rows, in which replicas
   * differ.
   */
  public static boolean isRepeatable(Plan plan) {
    // A broadcast is computed once, and so is whatever a spatial exchange could not repeat.
    return plan instanceof Broadcast
        || plan instanceof SpatialShuffle
        || (isRepeatableStep(plan) && plan.inputs().stream().allMatch(Determinism::isRepeatable));
  }

  /**
   * Whether a task's plan is repeatable, and its rows for some keys are moreover the same however
   * those are divided among tasks. A partial aggregate's are not.
   */
  public static boolean isRowWise(Plan task) {
    return hasRowWiseSteps(task) && isRepeatable(task);
  }

  private static boolean hasRowWiseSteps(Plan plan) {
    return switch (plan) {
      case Scan _,
          Values _,
          SharedPlan _,
          Filter _,
          Project _,
          Generate _,
          Join _,
          SpatialJoin _,
          Union _ ->
          plan.inputs().stream().allMatch(Determinism::hasRowWiseSteps);
      default -> false;
    };
  }

  /** Whether one operator gives the same rows each time, if its inputs do. */
  public static boolean isRepeatableStep(Plan step) {
    return switch (step) {
      // The rows that a group limit need not have kept may differ, but no result does.
      case Values _,
          SharedPlan _,
          Union _,
          Generate _,
          GroupLimit _,
          Shuffle _,
          CurveShuffle _,
          PartialAggregate _,
          Sort _,
          Fence _ ->
          true;
      case Scan scan -> canMove(scan.filter());
      case Filter _, Project _, Join _, NearestJoin _ -> canMerge(step);
      case SpatialJoin(_, JoinEdge edge) -> isRepeatable(edge);
      // Its keys leave no ties.
      case NearestSearch search ->
          isRepeatable(search.edge()) && search.keys().stream().allMatch(Determinism::canMove);
      // Merged rows are put in order, if it shows; and Spelling chooses among equal values.
      case FinalAggregate groups -> choosesNoRow(groups.calls());
      case Aggregate groups -> choosesNoRow(groups.calls());
      case Window window ->
          !window.tieBreaks().isEmpty()
              || window.hasEqualPeers()
              || window.calls().stream().allMatch(WindowCall::treatsPeersAlike);
      default -> false;
    };
  }

  static boolean isRepeatable(JoinEdge edge) {
    return canMove(edge.residual())
        && canMove(edge.probe())
        && isRepeatable(edge.side().asPlan())
        && (!(edge.side() instanceof JoinSide.BroadcastSide side) || canMove(side.operand()));
  }

  private static boolean choosesNoRow(List<AggregateCall> calls) {
    return calls.stream().noneMatch(call -> call.function().equals("any_value"));
  }

  /** Whether a logical operator calls a sequence function, which only the gateway can do. */
  public static boolean callsSequences(Plan operator) {
    return expressions(operator).stream().anyMatch(SequenceCalls::occurIn);
  }

  /** The calls of sequence functions in all the operators of a logical plan. */
  public static Stream<Expr.Call> sequenceCalls(Plan plan) {
    return Stream.concat(
        expressions(plan).stream().filter(SequenceCalls::occurIn).flatMap(SequenceCalls::in),
        plan.inputs().stream().flatMap(Determinism::sequenceCalls));
  }

  /** Those of one logical operator, and not of its inputs. */
  public static List<Expr> expressions(Plan operator) {
    return switch (operator) {
      case Filter filter -> List.of(filter.condition());
      case Project project -> project.expressions();
      case Join join -> List.of(join.condition());
      case NearestJoin join -> join.expressions();
      default -> List.of();
    };
  }
}
