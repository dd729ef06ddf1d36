package org.geoquilt.operator.aggregate;

import com.google.common.primitives.Ints;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.Representatives;
import org.geoquilt.operator.key.RowCoder;

/**
 * The hash table of an aggregation: the groups seen so far, in memory, with each call's running
 * value.
 */
public final class GroupTable {
  private final GroupingSpec grouping;
  private final RowCoder keys;
  private final Representatives shown;
  private final GroupStates values;

  public GroupTable(GroupingSpec grouping, boolean unordered, Runnable checkpoint) {
    this.grouping = grouping;
    keys = new RowCoder(grouping.keyTypes());
    shown = new Representatives(grouping.keyTypes());
    values = new GroupStates(grouping, unordered, checkpoint);
    values.makeRoom(size());
  }

  void addRows(Batch rows, List<Integer> keyColumns) {
    addRows(WeightedRows.of(rows), keyColumns);
  }

  void addRows(WeightedRows given, List<Integer> keyColumns) {
    Batch keyValues = given.rows().select(keyColumns);
    int[] runStarts = GroupRuns.startsIn(keyValues);
    int[] groups = groupsOf(runStarts == null ? keyValues : keyValues.take(runStarts));
    values.makeRoom(size());
    values.add(
        given,
        runStarts == null
            ? GroupRuns.of(groups)
            : new GroupRuns(
                Ints.concat(runStarts, new int[] {keyValues.size()}), groups, groups.length));
  }

  public void addStates(Batch states) {
    int[] groups = groupsOf(grouping.keysOfStates(states));
    values.makeRoom(size());
    List<Vector> columns = states.columns();
    values.merge(groups, columns.subList(grouping.keyTypes().size(), columns.size()));
  }

  private int[] groupsOf(Batch keyValues) {
    int[] groups = keys.encode(keyValues);
    shown.offer(keyValues, groups, size());
    return groups;
  }

  private Batch keysOf(int from, int to) {
    return shown.of(RowNumbers.range(from, to), keys.decode(from, to));
  }

  KeyCount keyCount(int call) {
    return (KeyCount) values.accumulator(call);
  }

  public int size() {
    return keys.size();
  }

  /** What the table holds, and as much again: its arrays double, and its states are copied out. */
  public long peakBytes() {
    return 2 * (keys.bytes() + shown.bytes() + values.bytes());
  }

  BatchSource states(int batchRows) {
    return BatchSource.inSlices(size(), batchRows, this::states);
  }

  public Batch states(int from, int to) {
    return keysOf(from, to).beside(values.states(from, to));
  }

  BatchSource results() {
    return BatchSource.inSlices(size(), Batch.TARGET_ROWS, this::results);
  }

  private Batch results(int from, int to) {
    return keysOf(from, to).beside(values.results(from, to));
  }
}
