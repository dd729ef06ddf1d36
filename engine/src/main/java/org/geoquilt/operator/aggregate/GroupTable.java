package org.geoquilt.operator.aggregate;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.Representatives;
import org.geoquilt.operator.key.RowCoder;

/**
 * The hash table of an aggregation: the groups seen so far, in memory, with each call's running
 * value.
 */
public final class GroupTable {
  private static final int LEAST_ROWS_AN_ENTRY = 2;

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
    int[] byEntries =
        given.hasOnlyUsedKeys() ? groupsByAllEntries(keyValues) : groupsByEntries(keyValues);
    if (byEntries != null) {
      values.makeRoom(size());
      values.add(given, GroupRuns.of(byEntries));
      return;
    }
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

  private int[] groupsByAllEntries(Batch keyValues) {
    List<Vector> entries =
        keyValues.columns().stream().map(key -> ((DictionaryVector) key).dictionary()).toList();
    int[] groupOfEntry = groupsOf(new Batch(entries.getFirst().size(), entries));
    int[] ids = ((DictionaryVector) keyValues.column(0)).ids();
    int[] groups = new int[ids.length];
    for (int row = 0; row < groups.length; row++) {
      groups[row] = groupOfEntry[ids[row]];
    }
    return groups;
  }

  /**
   * If all keys point alike into few entries, as those of a join's side do, it looks each entry up
   * once and returns the rows' groups. Otherwise it returns null.
   */
  @SuppressWarnings("ReferenceEquality") // The same array, not merely an equal one.
  private int[] groupsByEntries(Batch keyValues) {
    List<Vector> entries = new ArrayList<>();
    int[] ids = null;
    for (Vector key : keyValues.columns()) {
      if (!(key instanceof DictionaryVector(Vector dictionary, int[] own))
          || (ids != null && (own != ids || dictionary.size() != entries.getFirst().size()))
          || dictionary.size() > own.length / LEAST_ROWS_AN_ENTRY) {
        return null;
      }
      entries.add(dictionary);
      ids = own;
    }
    if (entries.size() < 2) {
      return null;
    }
    // An entry that no row uses must make no group. The id of NULL has the first place.
    int[] groupOfId = new int[entries.getFirst().size() + 1];
    for (int id : ids) {
      groupOfId[id + 1] = 1;
    }
    IntArrayList used = new IntArrayList();
    for (int id = -1; id + 1 < groupOfId.length; id++) {
      if (groupOfId[id + 1] != 0) {
        used.add(id);
      }
    }
    int[] found = groupsOf(new Batch(groupOfId.length - 1, entries).take(used.toIntArray()));
    for (int i = 0; i < found.length; i++) {
      groupOfId[used.getInt(i) + 1] = found[i];
    }
    int[] groups = new int[ids.length];
    for (int row = 0; row < groups.length; row++) {
      groups[row] = groupOfId[ids[row] + 1];
    }
    return groups;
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
