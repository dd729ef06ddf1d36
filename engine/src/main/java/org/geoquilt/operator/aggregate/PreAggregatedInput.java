package org.geoquilt.operator.aggregate;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.PreAggregate;

/**
 * An aggregate over rows that each stand for many: see {@link PreAggregate#MERGING} and {@link
 * PreAggregate#REPEATING}.
 */
record PreAggregatedInput(Accumulator inner, boolean merges) implements Accumulator {
  @Override
  public void add(int[] groups, List<Vector> arguments) {
    List<Vector> rest = arguments.subList(1, arguments.size());
    if (merges) {
      inner.merge(groups, rest);
    } else {
      inner.addWeighted(groups, rest, ((LongVector) arguments.getFirst()).values());
    }
  }

  @Override
  public List<Type> stateTypes() {
    return inner.stateTypes();
  }

  @Override
  public void grow(int capacity) {
    inner.grow(capacity);
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    inner.merge(groups, states);
  }

  @Override
  public List<Vector> states(int from, int to) {
    return inner.states(from, to);
  }

  @Override
  public Vector results(int from, int to) {
    return inner.results(from, to);
  }

  @Override
  public long bytes() {
    return inner.bytes();
  }
}
