package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.AggregateCall;

/**
 * Computes {@link AggregateCall#COUNT_OF_KEYS}. A group's state is the number of its values that no
 * other task can see, and the set of the others.
 */
final class KeyCount implements Accumulator {
  /** Fewer values cost less to send than the border costs to read. */
  static final int LEAST_VALUES = 1024;

  private final MergedDistinctCount shared;
  private long[] interior = {};

  KeyCount(Type type) {
    shared = new MergedDistinctCount(type);
  }

  /**
   * Replaces the values that are not on the border by their number. It is for a task that has added
   * all its rows here, and none to any other accumulator.
   */
  void countInterior(Supplier<BatchSource> border) {
    if (shared.size() < LEAST_VALUES) {
      return;
    }
    LongOpenHashSet onBorder =
        new LongOpenHashSet(LEAST_VALUES, LongOpenHashSet.VERY_FAST_LOAD_FACTOR);
    try (BatchSource rows = border.get()) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        onBorder.addAll(LongArrayList.wrap(((LongVector) batch.column(0).flat()).values()));
      }
    }
    for (int group = 0; group < interior.length; group++) {
      interior[group] += shared.retain(group, onBorder::contains);
    }
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BIGINT, Type.BYTEA);
  }

  @Override
  public void grow(int capacity) {
    shared.grow(capacity);
    interior = Arrays.copyOf(interior, capacity);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    shared.add(groups, arguments);
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    long[] counts = ((LongVector) states.getFirst().flat()).values();
    for (int row = 0; row < groups.length; row++) {
      interior[groups[row]] += counts[row];
    }
    shared.merge(groups, List.of(states.getLast()));
  }

  @Override
  public List<Vector> states(int from, int to) {
    return List.of(
        new LongVector(Arrays.copyOfRange(interior, from, to)), shared.states(from, to).getFirst());
  }

  @Override
  public Vector results(int from, int to) {
    long[] counts = ((LongVector) shared.results(from, to)).values();
    Arrays.setAll(counts, i -> counts[i] + interior[from + i]);
    return new LongVector(counts);
  }

  @Override
  public long bytes() {
    return shared.bytes() + (long) Long.BYTES * interior.length;
  }
}
