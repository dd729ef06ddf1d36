package org.geoquilt.operator.aggregate;

import com.google.common.primitives.Ints;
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
  private final GroupStates values;

  GroupTable(GroupingSpec grouping, boolean unordered, Runnable checkpoint) {
    this.grouping = grouping;
    keys = new RowCoder(grouping.keyTypes());
    values = new GroupStates(grouping, unordered, checkpoint);
    values.makeRoom(size());
  }

  void addRows(Batch rows, List<Integer> keyColumns) {
    Batch keyValues = rows.select(keyColumns);
    int[] runStarts = GroupRuns.startsIn(keyValues);
    int[] groups = keys.encode(runStarts == null ? keyValues : keyValues.take(runStarts));
    values.makeRoom(size());
    if (runStarts == null) {
      values.add(rows, groups);
    } else {
      values.add(
          rows,
          new GroupRuns(Ints.concat(runStarts, new int[] {rows.size()}), groups, groups.length));
    }
  }

  void addStates(Batch states) {
    int[] groups = keys.encode(grouping.keysOfStates(states));
    values.makeRoom(size());
    List<Vector> columns = states.columns();
    values.merge(groups, columns.subList(grouping.keyTypes().size(), columns.size()));
  }

  int size() {
    return keys.size();
  }

  /** What the table holds, and as much again: its arrays double, and its states are copied out. */
  long peakBytes() {
    return 2 * (keys.bytes() + values.bytes());
  }

  BatchSource states(int batchRows) {
    return BatchSource.inSlices(size(), batchRows, this::states);
  }

  private Batch states(int from, int to) {
    return keys.decode(from, to).beside(values.states(from, to));
  }

  BatchSource results() {
    return BatchSource.inSlices(size(), Batch.TARGET_ROWS, this::results);
  }

  private Batch results(int from, int to) {
    return keys.decode(from, to).beside(values.results(from, to));
  }
}
