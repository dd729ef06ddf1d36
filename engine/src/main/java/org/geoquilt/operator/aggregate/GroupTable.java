package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.RowCoder;

/**
 * The hash table of an aggregation: the groups seen so far, in memory, with each call's running
 * value.
 */
final class GroupTable {
  private final GroupingSpec grouping;
  private final RowCoder keys;
  private final List<Accumulator> accumulators;
  private final List<AccumulatorInput> feeds;
  private int capacity;

  GroupTable(GroupingSpec grouping, boolean unordered, Runnable checkpoint) {
    this.grouping = grouping;
    keys = new RowCoder(grouping.keyTypes());
    accumulators = grouping.accumulators(unordered, checkpoint);
    feeds = grouping.calls().stream().map(AccumulatorInput::new).toList();
    makeRoom();
  }

  void addRows(Batch rows, List<Integer> keyColumns) {
    Batch keyValues = rows.select(keyColumns);
    int[] runStarts = GroupRuns.startsIn(keyValues);
    int[] groups = keys.encode(runStarts == null ? keyValues : keyValues.take(runStarts));
    makeRoom();
    GroupRuns runs = runStarts == null ? null : new GroupRuns(runStarts, groups, rows.size());
    for (int i = 0; i < feeds.size(); i++) {
      if (runs == null) {
        feeds.get(i).add(rows, groups, accumulators.get(i));
      } else {
        feeds.get(i).add(rows, runs, accumulators.get(i));
      }
    }
  }

  void addStates(Batch states) {
    int[] groups = keys.encode(grouping.keysOfStates(states));
    makeRoom();
    List<Vector> columns = states.columns();
    DerivedAccumulator.mergeEach(
        accumulators, groups, columns.subList(grouping.keyTypes().size(), columns.size()));
  }

  private void makeRoom() {
    if (size() > capacity) {
      capacity = HashCommon.nextPowerOfTwo(size());
      accumulators.forEach(accumulator -> accumulator.grow(capacity));
    }
  }

  int size() {
    return keys.size();
  }

  /** What the table holds, and as much again: its arrays double, and its states are copied out. */
  long peakBytes() {
    long bytes = keys.bytes();
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.bytes();
    }
    return 2 * bytes;
  }

  BatchSource states(int batchRows) {
    return BatchSource.inSlices(size(), batchRows, this::states);
  }

  private Batch states(int from, int to) {
    List<Vector> columns = new ArrayList<>(keys.decode(from, to).columns());
    accumulators.forEach(accumulator -> columns.addAll(accumulator.states(from, to)));
    return new Batch(to - from, columns);
  }

  BatchSource results() {
    return BatchSource.inSlices(size(), Batch.TARGET_ROWS, this::results);
  }

  private Batch results(int from, int to) {
    List<Vector> columns = new ArrayList<>(keys.decode(from, to).columns());
    accumulators.forEach(accumulator -> columns.add(accumulator.results(from, to)));
    return new Batch(to - from, columns);
  }
}
