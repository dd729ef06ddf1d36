package org.geoquilt.operator.aggregate;

import java.util.List;
import java.util.function.IntFunction;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.ColumnCoder;
import org.geoquilt.operator.key.PairSet;
import org.geoquilt.operator.key.RowsByCode;

/** Another aggregate, over each group's distinct values. A group's state is those values. */
final class DistinctAccumulator implements Accumulator {
  private final Type type;
  private final Accumulator inner;
  private final ColumnCoder values;

  /** Each is a group and the code of a value. */
  private final PairSet pairs = new PairSet();

  /**
   * The same pairs under the same numbers; null if any equal value will do in place of a group's
   * own.
   */
  private final GroupValues own;

  private int capacity;

  /** How many of the pairs the inner aggregate has seen. It sees none until results are wanted. */
  private int fed;

  /** The pairs by group, and their values' codes, while states are being read. */
  private RowsByCode byGroup;

  private int[] codes;

  DistinctAccumulator(Type type, Accumulator inner) {
    this.type = type;
    this.inner = inner;
    this.values = new ColumnCoder(type);
    this.own =
        Spelling.varies(type) && !(inner instanceof CountAccumulator)
            ? new GroupValues(type)
            : null;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BYTEA);
  }

  @Override
  public void grow(int capacity) {
    this.capacity = capacity;
    byGroup = null;
    inner.grow(capacity);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    int[] added = values.encode(arguments.getFirst());
    pairs.add(groups, capacity, added, values.size());
    if (own != null) {
      own.encode(groups, capacity, arguments.getFirst());
    }
    byGroup = null;
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    PackedValues.Unpacked more = PackedValues.unpack(type, states.getFirst(), groups);
    add(more.groups(), List.of(more.values()));
  }

  @Override
  public List<Vector> states(int from, int to) {
    if (byGroup == null) {
      byGroup = RowsByCode.of(pairs.firsts(0, pairs.size()), capacity);
      codes = pairs.seconds(0, pairs.size());
    }
    IntFunction<Object> state =
        group -> {
          int[] numbers = byGroup.rowsOf(group);
          Vector distinct = valuesOf(numbers, RowNumbers.take(codes, numbers));
          return inner instanceof CountAccumulator
                  && distinct instanceof LongVector integers
                  && AccumulatorInput.notNull(integers) == null
              ? PackedValues.packSet(integers.values().clone())
              : PackedValues.pack(type, distinct);
        };
    return List.of(Accumulator.tabulate(Type.BYTEA, from, to, state));
  }

  @Override
  public Vector results(int from, int to) {
    while (fed < pairs.size()) {
      int end = Math.min(pairs.size(), fed + Batch.TARGET_ROWS);
      inner.add(
          pairs.firsts(fed, end),
          List.of(valuesOf(RowNumbers.range(fed, end), pairs.seconds(fed, end))));
      fed = end;
    }
    return inner.results(from, to);
  }

  private Vector valuesOf(int[] numbers, int[] valueCodes) {
    return own == null ? values.decode(valueCodes) : own.values(numbers);
  }

  @Override
  public long bytes() {
    return values.bytes() + pairs.bytes() + (own == null ? 0 : own.bytes()) + inner.bytes();
  }
}
