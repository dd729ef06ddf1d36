package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
  private final Columns columns;

  /** Which of the grouping's columns the early calls' arguments are. */
  private final List<Integer> arguments = new ArrayList<>();

  private final List<AggregateCall> early = new ArrayList<>();

  /** What each of the grouping's columns reads. */
  interface Columns {
    boolean readsPoints(int column);

    boolean readsOnlyPoints(int column);

    /** Whether it reads nothing of the points but the pre-aggregation's keys. */
    boolean isSameInClass(int column);

    /** Whether a class's set of its values is sure to be small. */
    boolean hasFewValues(int column);
  }

  /** The types are those of the grouping's columns. */
  PreAggregatedCalls(List<Type> types, Columns columns) {
    this.types = types;
    this.columns = columns;
  }

  /** Whether a call reads the points, and can be made of them before they are joined. */
  boolean canBeEarly(AggregateCall call) {
    boolean countsFewValues =
        !call.arguments().isEmpty()
            && Accumulators.countsDistinctIntegers(call, types.get(call.arguments().getFirst()))
            && columns.hasFewValues(call.arguments().getFirst());
    return call.columns().stream().anyMatch(columns::readsPoints)
        && (Accumulators.hasSmallState(call) || (countsFewValues && call.arguments().size() == 1))
        && call.arguments().stream().allMatch(columns::readsOnlyPoints)
        && (call.filter() < 0
            || columns.readsOnlyPoints(call.filter())
            || columns.isSameInClass(call.filter()));
  }

  /**
   * The call that gives the same result from pre-aggregated rows, in which any column that differs
   * within a class is NULL; nothing if there is none.
   */
  Optional<AggregateCall> late(AggregateCall call) {
    if (!call.order().isEmpty()) {
      return Optional.empty();
    } else if (!canBeEarly(call)) {
      return call.columns().stream().allMatch(columns::isSameInClass)
          ? weighted(call)
          : Optional.empty();
    }
    boolean filtersPoints = call.filter() >= 0 && !columns.isSameInClass(call.filter());
    List<Integer> state =
        stateOf(
            new AggregateCall(
                call.function(),
                call.arguments().stream().map(this::argument).toList(),
                call.distinct(),
                filtersPoints ? argument(call.filter()) : -1,
                List.of(),
                call.type()));
    int filter = filtersPoints ? -1 : call.filter();
    return Optional.of(
        call.function().equals("count") && !call.distinct()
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
    return new AggregateCall(
        function, arguments, original.distinct(), filter, List.of(), original.type());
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
  PreAggregate over(Scan scan, int geometry, List<Integer> keys, List<Expr> values) {
    return new PreAggregate(
        scan,
        geometry,
        keys,
        arguments.stream().map(values::get).toList(),
        List.copyOf(early),
        spec(early).stateTypes());
  }

  /** The states of a row that stands for itself; nothing unless its arguments are constants. */
  Optional<List<Expr>> statesOfOne(List<Expr> row) {
    List<Vector> values = new ArrayList<>();
    for (Expr argument : arguments.stream().map(row::get).toList()) {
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
