package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.operator.aggregate.GroupStates;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Scan;

/**
 * Splits a grouping's calls into those that are made of the points before the joins, and those that
 * finish them afterwards. The latter read the grouping's columns, and then the former's states.
 */
final class PreAggregatedCalls {
  private static final AggregateCall ROWS =
      new AggregateCall("count", List.of(), false, -1, List.of(), Type.BIGINT);

  private final List<Type> types;
  private final IntPredicate ignoresPoints;
  private final IntPredicate readsOnlyPoints;

  /** Which of the grouping's columns the early calls' arguments are. */
  private final List<Integer> arguments = new ArrayList<>();

  private final List<AggregateCall> early = new ArrayList<>();

  /** The types of the grouping's columns, and what each of them reads. */
  PreAggregatedCalls(List<Type> types, IntPredicate ignoresPoints, IntPredicate readsOnlyPoints) {
    this.types = types;
    this.ignoresPoints = ignoresPoints;
    this.readsOnlyPoints = readsOnlyPoints;
  }

  /**
   * The call that gives the same result from pre-aggregated rows, in which any column that reads
   * the points is NULL; nothing if there is none.
   */
  Optional<AggregateCall> late(AggregateCall call) {
    boolean filtersPoints = call.filter() >= 0 && !ignoresPoints.test(call.filter());
    if (!call.order().isEmpty()) {
      return Optional.empty();
    } else if (!filtersPoints && call.arguments().stream().allMatch(ignoresPoints::test)) {
      return weighted(call);
    } else if (!Accumulators.hasSmallState(call)
        || !call.arguments().stream().allMatch(readsOnlyPoints::test)
        || (filtersPoints && !readsOnlyPoints.test(call.filter()))) {
      return Optional.empty();
    }
    List<Integer> state =
        stateOf(
            new AggregateCall(
                call.function(),
                call.arguments().stream().map(this::argument).toList(),
                false,
                filtersPoints ? argument(call.filter()) : -1,
                List.of(),
                call.type()));
    int filter = filtersPoints ? -1 : call.filter();
    return Optional.of(
        call.function().equals("count")
            ? calling(PreAggregate.WEIGHTED_COUNT, state, filter, call)
            : calling(
                PreAggregate.MERGING + call.function(),
                PlanBuilder.concat(call.arguments().subList(0, 1), state),
                filter,
                call));
  }

  private Optional<AggregateCall> weighted(AggregateCall call) {
    if (call.distinct() || AggregateSignature.isDuplicateInsensitive(call.function())) {
      return Optional.of(call);
    } else if (!Accumulators.hasSmallState(call)) {
      return Optional.empty();
    }
    String function =
        call.function().equals("count")
            ? PreAggregate.WEIGHTED_COUNT
            : PreAggregate.REPEATING + call.function();
    List<Integer> weightFirst = PlanBuilder.concat(stateOf(ROWS), call.arguments());
    return Optional.of(calling(function, weightFirst, call.filter(), call));
  }

  private static AggregateCall calling(
      String function, List<Integer> arguments, int filter, AggregateCall original) {
    return new AggregateCall(function, arguments, false, filter, List.of(), original.type());
  }

  private int argument(int column) {
    if (!arguments.contains(column)) {
      arguments.add(column);
    }
    return arguments.indexOf(column);
  }

  private List<Integer> stateOf(AggregateCall call) {
    if (!early.contains(call)) {
      early.add(call);
    }
    int position = early.indexOf(call);
    return IntStream.range(width(position), width(position + 1)).boxed().toList();
  }

  /** With the states of so many calls. */
  private int width(int calls) {
    return types.size() + spec(early.subList(0, calls)).stateTypes().size();
  }

  private GroupingSpec spec(List<AggregateCall> calls) {
    return new GroupingSpec(arguments.stream().map(types::get).toList(), List.of(), calls);
  }

  /** The early calls of a scan, in whose terms the grouping's columns are given. */
  PreAggregate over(Scan scan, int geometry, List<Expr> columns) {
    return new PreAggregate(
        scan,
        geometry,
        arguments.stream().map(columns::get).toList(),
        List.copyOf(early),
        spec(early).stateTypes());
  }

  /** The states of a row that stands for itself; nothing unless its arguments are constants. */
  Optional<List<Expr>> statesOfOne(List<Expr> columns) {
    List<Vector> values = new ArrayList<>();
    for (Expr argument : arguments.stream().map(columns::get).toList()) {
      if (!argument.inputs().isEmpty() || !Determinism.canMove(argument)) {
        return Optional.empty();
      }
      try {
        values.add(ExpressionCompiler.compile(argument).evaluate(new Batch(1, List.of())));
      } catch (SqlException failsForSuchRows) {
        return Optional.empty();
      }
    }
    GroupStates group = new GroupStates(spec(early), false, () -> {});
    group.makeRoom(1);
    group.add(new Batch(1, values), new int[1]);
    Batch states = group.states(0, 1);
    List<Type> stateTypes = spec(early).stateTypes();
    return Optional.of(
        IntStream.range(0, stateTypes.size())
            .<Expr>mapToObj(i -> new Expr.Constant(states.column(i).get(0), stateTypes.get(i)))
            .toList());
  }
}
