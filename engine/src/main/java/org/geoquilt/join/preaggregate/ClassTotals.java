package org.geoquilt.join.preaggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.DeferredErrors;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.eval.Try;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.aggregate.GroupRuns;
import org.geoquilt.operator.aggregate.GroupStates;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/** The columns that a {@link PreAggregate} adds, for classes of one segment's points. */
final class ClassTotals {
  private final PreAggregate plan;
  private final GroupingSpec grouping;
  private final List<Evaluator> arguments;
  private final SegmentScan scan;

  /** The stored columns that the calls read, by argument; null unless all are longs, never NULL. */
  private final Map<Integer, Integer> plainColumns;

  /** What those are read into. New arrays would not be in the processor's cache. */
  private final Batch buffers;

  private GroupStates states;

  /** By class; null while there is none. */
  private Object[] errors;

  ClassTotals(PreAggregate plan, SegmentScan scan, int mostRows) {
    this.plan = plan;
    this.scan = scan;
    grouping =
        new GroupingSpec(
            plan.arguments().stream().map(Expr::type).toList(),
            List.of(),
            plan.calls().stream().map(call -> withoutNeedlessRead(call, scan.segment)).toList());
    arguments = plan.arguments().stream().map(ExpressionCompiler::compile).toList();
    states = new GroupStates(grouping, false, () -> {});
    plainColumns = plainColumns();
    buffers =
        new Batch(
            mostRows,
            arguments.stream().<Vector>map(_ -> new LongVector(new long[mostRows])).toList());
  }

  private Map<Integer, Integer> plainColumns() {
    Map<Integer, Integer> columns = new HashMap<>();
    for (AggregateCall call : grouping.calls()) {
      for (int argument : call.arguments()) {
        if (!(plan.arguments().get(argument) instanceof Expr.Input(int input, Type type))
            || type.storage() != Type.Storage.LONG) {
          return null;
        }
        columns.put(argument, plan.scan().columns().get(input));
      }
    }
    return grouping.calls().stream().allMatch(call -> call.filter() < 0)
            && columns.values().stream()
                .noneMatch(column -> column == Scan.ROW_ID || scan.segment.mayHaveNulls(column))
        ? columns
        : null;
  }

  private AggregateCall withoutNeedlessRead(AggregateCall call, Segment segment) {
    return call.function().equals("count")
            && call.arguments().size() == 1
            && plan.arguments().get(call.arguments().getFirst()) instanceof Expr.Input(int input, _)
            && isNeverNull(plan.scan().columns().get(input), segment)
        ? new AggregateCall("count", List.of(), false, call.filter(), List.of(), call.type())
        : call;
  }

  private static boolean isNeverNull(int column, Segment segment) {
    return column == Scan.ROW_ID || !segment.mayHaveNulls(column);
  }

  /** Adds the first rows to their classes, all of which are below a bound. */
  void add(int[] rows, int count, GroupRuns classes, int bound) {
    states.makeRoom(bound);
    if (plainColumns != null) {
      plainColumns.forEach(
          (argument, column) ->
              scan.segment.readLongs(
                  column, rows, count, ((LongVector) buffers.column(argument)).values()));
      states.add(buffers, classes);
      return;
    }
    Batch points = scan.batch(Arrays.copyOf(rows, count));
    List<Vector> values = new ArrayList<>(arguments.size());
    for (int argument = 0; argument < arguments.size(); argument++) {
      values.add(computed(argument, points, classes, bound));
    }
    states.add(new Batch(count, values), classes);
  }

  private Vector computed(int argument, Batch points, GroupRuns classes, int bound) {
    try {
      return arguments.get(argument).evaluate(points);
    } catch (SqlException failure) {
      if (!Try.catches(failure.state())) {
        throw failure;
      }
      Expr failing = plan.arguments().get(argument);
      keep(evaluate(DeferredErrors.errorOf(failing), points), classes.groupOfRow(), bound);
      return evaluate(DeferredErrors.valueOf(failing), points);
    }
  }

  private static Vector evaluate(Expr expression, Batch points) {
    return ExpressionCompiler.compile(expression).evaluate(points);
  }

  private void keep(Vector met, int[] classOfRow, int bound) {
    errors = errors == null ? new Object[bound] : Arrays.copyOf(errors, bound);
    for (int row = 0; row < classOfRow.length; row++) {
      if (!met.isNull(row)) {
        errors[classOfRow[row]] = met.get(row);
      }
    }
  }

  /** Gives the first classes' columns, and starts again from class 0. */
  Batch drain(int count) {
    Batch totals = states.states(0, count);
    states = new GroupStates(grouping, false, () -> {});
    if (!plan.mayFail()) {
      return totals;
    }
    Vector met =
        errors == null
            ? Vector.constant(Type.TEXT, null, count)
            : new ObjectVector(Arrays.copyOf(errors, count));
    errors = null;
    return totals.beside(new Batch(count, List.of(met)));
  }
}
