package org.geoquilt.operator.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Plan;

/**
 * What a grouping computes. Its <em>state rows</em> are the keys, then every call's state.
 *
 * @param rowTypes the types of the rows to aggregate, to which the keys and calls refer
 */
public record GroupingSpec(List<Type> rowTypes, List<Type> keyTypes, List<AggregateCall> calls) {
  public static GroupingSpec of(Plan input, List<Integer> keys, List<AggregateCall> calls) {
    List<Type> rowTypes = input.types();
    return new GroupingSpec(rowTypes, keys.stream().map(rowTypes::get).toList(), calls);
  }

  public List<Type> stateTypes() {
    List<Type> types = new ArrayList<>(keyTypes);
    accumulators(false, () -> {}).forEach(accumulator -> types.addAll(accumulator.stateTypes()));
    return List.copyOf(types);
  }

  /** Returns where each call's state begins in a state row, and then the number of columns. */
  public int[] firstStates() {
    int[] firsts = new int[calls.size() + 1];
    firsts[0] = keyTypes.size();
    List<Accumulator> all = accumulators(false, () -> {});
    for (int call = 0; call < calls.size(); call++) {
      firsts[call + 1] = firsts[call] + all.get(call).stateTypes().size();
    }
    return firsts;
  }

  List<Accumulator> accumulators(boolean unordered, Runnable checkpoint) {
    return calls.stream()
        .map(call -> Accumulators.of(call, rowTypes, unordered, checkpoint))
        .toList();
  }

  Batch keysOfStates(Batch states) {
    return new Batch(states.size(), states.columns().subList(0, keyTypes.size()));
  }
}
