package org.geoquilt.operator.aggregate;

import java.util.List;
import java.util.function.IntFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Vector;

/**
 * An algebraic aggregate: one that is computed from others over the same rows, as a mean is from a
 * sum.
 */
final class DerivedAccumulator implements Accumulator {
  private final Type type;
  private final IntFunction<Object> resultOfGroup;
  private final List<Accumulator> parts;

  DerivedAccumulator(Type type, IntFunction<Object> resultOfGroup, Accumulator... parts) {
    this.type = type;
    this.resultOfGroup = resultOfGroup;
    this.parts = List.of(parts);
  }

  @Override
  public List<Type> stateTypes() {
    return parts.stream().flatMap(part -> part.stateTypes().stream()).toList();
  }

  @Override
  public void grow(int capacity) {
    parts.forEach(part -> part.grow(capacity));
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    parts.forEach(part -> part.add(groups, arguments));
  }

  @Override
  public void addRuns(GroupRuns runs, List<Vector> arguments) {
    parts.forEach(part -> part.addRuns(runs, arguments));
  }

  @Override
  public void addWeighted(int[] groups, List<Vector> arguments, long[] weights) {
    parts.forEach(part -> part.addWeighted(groups, arguments, weights));
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    mergeEach(parts, groups, states);
  }

  /** Gives each accumulator its own columns of states that lie side by side. */
  static void mergeEach(List<Accumulator> accumulators, int[] groups, List<Vector> states) {
    int first = 0;
    for (Accumulator accumulator : accumulators) {
      int end = first + accumulator.stateTypes().size();
      accumulator.merge(groups, states.subList(first, end));
      first = end;
    }
  }

  @Override
  public List<Vector> states(int from, int to) {
    return parts.stream().flatMap(part -> part.states(from, to).stream()).toList();
  }

  @Override
  public Vector results(int from, int to) {
    return Accumulator.tabulate(type, from, to, resultOfGroup);
  }

  @Override
  public long bytes() {
    return parts.stream().mapToLong(Accumulator::bytes).sum();
  }
}
