package org.geoquilt.operator.aggregate;

import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;

/** An aggregate whose state and result are one boxed value, made by combining two at a time. */
final class ObjectAccumulator implements Accumulator {
  private final Type type;
  private final UnaryOperator<Object> lift;
  private final BinaryOperator<Object> combine;
  private Object[] values = {};
  private long valueBytes;

  /**
   * An accumulator without groups.
   *
   * @param lift the state of a single argument, which is not NULL; null to ignore it
   */
  ObjectAccumulator(Type type, UnaryOperator<Object> lift, BinaryOperator<Object> combine) {
    this.type = type;
    this.lift = lift;
    this.combine = combine;
  }

  ObjectAccumulator(Type type, BinaryOperator<Object> combine) {
    this(type, UnaryOperator.identity(), combine);
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(type);
  }

  @Override
  public void grow(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    accumulate(groups, arguments.getFirst().flat(), lift);
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    accumulate(groups, states.getFirst().flat(), UnaryOperator.identity());
  }

  private void accumulate(int[] groups, Vector more, UnaryOperator<Object> toState) {
    for (int row = 0; row < groups.length; row++) {
      Object state = more.isNull(row) ? null : toState.apply(more.get(row));
      if (state != null) {
        combine(groups[row], state);
      }
    }
  }

  void combine(int group, Object state) {
    Object before = values[group];
    values[group] = before == null ? state : combine.apply(before, state);
    valueBytes += HeapSize.ofValue(values[group]) - HeapSize.ofValue(before);
  }

  @Override
  public List<Vector> states(int from, int to) {
    return List.of(results(from, to));
  }

  @Override
  public Vector results(int from, int to) {
    return Vector.of(type, Arrays.copyOfRange(values, from, to));
  }

  Object of(int group) {
    return values[group];
  }

  @Override
  public long bytes() {
    return (long) Integer.BYTES * values.length + valueBytes;
  }
}
