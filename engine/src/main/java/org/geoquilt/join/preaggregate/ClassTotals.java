package org.geoquilt.join.preaggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.DeferredErrors;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.eval.Try;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.aggregate.GroupStates;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.storage.Segment;

/**
 * The columns that a {@link PreAggregate} adds, for classes of one segment's points. The count of
 * rows, and sums of stored integers that are never NULL, are <em>plain</em>: they are kept in
 * arrays, and can be added a slot at a time. Every other call has its ordinary accumulator.
 */
final class ClassTotals {
  private final PreAggregate plan;
  private final Segment segment;
  private final List<AggregateCall> calls;

  /** The table's columns that have plain sums. */
  final List<Integer> summedColumns = new ArrayList<>();

  /** For each call, its accumulator; null if it is plain. */
  private final GroupStates[] states;

  /** The arguments that the accumulators read. The others have no evaluator. */
  private final Evaluator[] arguments;

  private long[] counts = {};
  private final long[][] sums;

  /** By class; null while there is none. */
  private Object[] errors;

  ClassTotals(PreAggregate plan, Segment segment) {
    this.plan = plan;
    this.segment = segment;
    calls = plan.calls().stream().map(this::withoutNeedlessRead).toList();
    states = new GroupStates[calls.size()];
    BitSet read = new BitSet();
    for (int i = 0; i < states.length; i++) {
      AggregateCall call = calls.get(i);
      if (isPlainSum(call)) {
        summedColumns.add(storedColumn(call));
      } else if (!isPlainCount(call)) {
        states[i] = accumulatorOf(call);
        call.columns().forEach(read::set);
      }
    }
    arguments = new Evaluator[plan.arguments().size()];
    read.stream().forEach(i -> arguments[i] = ExpressionCompiler.compile(plan.arguments().get(i)));
    sums = new long[summedColumns.size()][0];
  }

  private GroupStates accumulatorOf(AggregateCall call) {
    List<Type> types = plan.arguments().stream().map(Expr::type).toList();
    return new GroupStates(new GroupingSpec(types, List.of(), List.of(call)), false, () -> {});
  }

  private AggregateCall withoutNeedlessRead(AggregateCall call) {
    return call.function().equals("count") && !call.distinct() && readsColumnWithoutNulls(call)
        ? new AggregateCall("count", List.of(), false, call.filter(), List.of(), call.type())
        : call;
  }

  private boolean readsColumnWithoutNulls(AggregateCall call) {
    return call.arguments().size() == 1
        && plan.arguments().get(call.arguments().getFirst()) instanceof Expr.Input
        && (storedColumn(call) == Scan.ROW_ID || !segment.mayHaveNulls(storedColumn(call)));
  }

  private int storedColumn(AggregateCall call) {
    Expr.Input input = (Expr.Input) plan.arguments().get(call.arguments().getFirst());
    return plan.scan().columns().get(input.index());
  }

  private static boolean isPlainCount(AggregateCall call) {
    return call.function().equals("count") && call.arguments().isEmpty() && call.filter() < 0;
  }

  /** Only a sum of numbers with at most 32 bits is a bigint. */
  private boolean isPlainSum(AggregateCall call) {
    return call.function().equals("sum")
        && call.type() == Type.BIGINT
        && call.filter() < 0
        && readsColumnWithoutNulls(call);
  }

  boolean areAllPlain() {
    return Arrays.stream(states).allMatch(state -> state == null);
  }

  /** Returns the scan's columns that the calls read which are not plain. */
  BitSet columnsOfOthers() {
    BitSet read = new BitSet();
    for (int argument = 0; argument < arguments.length; argument++) {
      if (arguments[argument] != null) {
        read.or(plan.arguments().get(argument).inputs());
      }
    }
    return read;
  }

  /** Makes room for the classes below a bound. */
  void makeRoom(int bound) {
    if (bound > counts.length) {
      counts = Arrays.copyOf(counts, 2 * bound + 64);
      for (int sum = 0; sum < sums.length; sum++) {
        sums[sum] = Arrays.copyOf(sums[sum], counts.length);
      }
    }
  }

  /**
   * Adds the plain totals of the first slots to their classes.
   *
   * @param totals {@link SlotTotals} for each summed column, or only counts if there is none
   */
  void addSlots(long[][] totals, int[] slots, int[] classes, int count) {
    for (int i = 0; i < count; i++) {
      counts[classes[i]] += SlotTotals.countOf(totals[0][slots[i]]);
    }
    for (int sum = 0; sum < sums.length; sum++) {
      long[] summed = sums[sum];
      for (int i = 0; i < count; i++) {
        summed[classes[i]] += SlotTotals.sumOf(totals[sum][slots[i]]);
      }
    }
  }

  /** Replaces the plain totals with these: the counts by class, and then each of the sums. */
  void setPlain(long[][] totals) {
    counts = totals[0];
    System.arraycopy(totals, 1, sums, 0, sums.length);
  }

  /** Adds the counts of the first slots to their classes. */
  void addCounts(int[] countOfSlot, int[] slots, int[] classes, int count) {
    for (int i = 0; i < count; i++) {
      counts[classes[i]] += countOfSlot[slots[i]];
    }
  }

  /** Counts each row in its class. */
  void addCounts(int[] classes) {
    long[] counted = counts;
    for (int each : classes) {
      counted[each]++;
    }
  }

  /** Adds each row to its class, for the plain sums. */
  void addSums(BlockRows rows, int[] classes, long[] scratch) {
    for (int sum = 0; sum < sums.length; sum++) {
      rows.readLongs(summedColumns.get(sum), scratch);
      long[] summed = sums[sum];
      for (int i = 0; i < classes.length; i++) {
        summed[classes[i]] += scratch[i];
      }
    }
  }

  /** Adds each row to its class, which is below a bound, for the other calls. */
  void addOthers(Batch points, int[] classes, int bound) {
    Vector[] values = new Vector[arguments.length];
    for (int argument = 0; argument < values.length; argument++) {
      values[argument] =
          arguments[argument] == null
              ? points.column(plan.geometry())
              : computed(argument, points, classes, bound);
    }
    Batch batch = new Batch(classes.length, List.of(values));
    for (GroupStates state : states) {
      if (state != null) {
        state.makeRoom(bound);
        state.add(batch, classes);
      }
    }
  }

  private Vector computed(int argument, Batch points, int[] classes, int bound) {
    try {
      return arguments[argument].evaluate(points);
    } catch (SqlException failure) {
      if (!Try.catches(failure.state())) {
        throw failure;
      }
      Expr failing = plan.arguments().get(argument);
      keep(evaluate(DeferredErrors.errorOf(failing), points), classes, bound);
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

  long bytes() {
    long bytes = (1L + sums.length) * Long.BYTES * counts.length;
    for (GroupStates state : states) {
      bytes += state == null ? 0 : state.bytes();
    }
    return bytes;
  }

  /** Returns the columns of some classes. */
  Batch columns(int from, int to) {
    List<Vector> columns = new ArrayList<>();
    int sum = 0;
    for (int call = 0; call < states.length; call++) {
      if (states[call] != null) {
        columns.addAll(states[call].states(from, to).columns());
      } else if (isPlainCount(calls.get(call))) {
        columns.add(new LongVector(Arrays.copyOfRange(counts, from, to)));
      } else {
        columns.addAll(statesOfSums(calls.get(call), Arrays.copyOfRange(sums[sum++], from, to)));
      }
    }
    if (plan.mayFail()) {
      columns.add(
          errors == null || errors.length <= from
              ? Vector.constant(Type.TEXT, null, to - from)
              : new ObjectVector(Arrays.copyOfRange(errors, from, to)));
    }
    return new Batch(to - from, columns);
  }

  /** A sum of one term has the state that is wanted, whatever form the accumulator gives that. */
  private List<Vector> statesOfSums(AggregateCall call, long[] totals) {
    GroupStates state = accumulatorOf(call);
    state.makeRoom(totals.length);
    Vector[] terms = new Vector[arguments.length];
    Arrays.fill(terms, new LongVector(totals));
    state.add(new Batch(totals.length, List.of(terms)), RowNumbers.range(0, totals.length));
    return state.states(0, totals.length).columns();
  }
}
