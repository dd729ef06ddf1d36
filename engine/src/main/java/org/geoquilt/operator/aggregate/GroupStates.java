package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;

/** Every call's running value, for groups that somebody else tells apart and numbers from 0. */
public final class GroupStates {
  private final List<Accumulator> accumulators;
  private final List<AccumulatorInput> feeds;
  private int capacity;

  /** For the parameters, see {@link Accumulators#of}. */
  public GroupStates(GroupingSpec grouping, boolean unordered, Runnable checkpoint) {
    accumulators = grouping.accumulators(unordered, checkpoint);
    feeds = grouping.calls().stream().map(AccumulatorInput::new).toList();
  }

  Accumulator accumulator(int call) {
    return accumulators.get(call);
  }

  public void makeRoom(int groups) {
    if (groups > capacity) {
      capacity = HashCommon.nextPowerOfTwo(groups);
      accumulators.forEach(accumulator -> accumulator.grow(capacity));
    }
  }

  public void add(Batch rows, int[] groups) {
    add(WeightedRows.of(rows), GroupRuns.of(groups));
  }

  void add(WeightedRows given, GroupRuns groups) {
    for (int call = 0; call < feeds.size(); call++) {
      Accumulator accumulator = accumulators.get(call);
      Batch states = given.states().get(call);
      if (states != null) {
        accumulator.merge(groups.groupOfRow(), states.columns());
      } else if (given.areAddedTo(call) && given.weights() != null) {
        feeds
            .get(call)
            .addWeighted(given.rows(), groups.groupOfRow(), given.weights(), accumulator);
      } else if (given.areAddedTo(call)) {
        feeds.get(call).add(given.rows(), groups, accumulator);
      }
    }
  }

  void merge(int[] groups, List<Vector> states) {
    DerivedAccumulator.mergeEach(accumulators, groups, states);
  }

  /** The calls' columns, side by side. */
  public Batch states(int from, int to) {
    List<Vector> columns = new ArrayList<>();
    accumulators.forEach(accumulator -> columns.addAll(accumulator.states(from, to)));
    return new Batch(to - from, columns);
  }

  Batch results(int from, int to) {
    List<Vector> columns = new ArrayList<>();
    accumulators.forEach(accumulator -> columns.add(accumulator.results(from, to)));
    return new Batch(to - from, columns);
  }

  public long bytes() {
    long bytes = 0;
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.bytes();
    }
    return bytes;
  }
}
