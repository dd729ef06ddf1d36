package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/** Ascending, disjoint ranges of a segment's rows that are yet to be read. */
public final class RowRanges {
  /** The first row and the end of each. */
  private final IntArrayList bounds = new IntArrayList();

  private int position;

  /** Adds rows that follow all the others. */
  void add(int from, int to) {
    if (from < to && !bounds.isEmpty() && bounds.topInt() == from) {
      bounds.set(bounds.size() - 1, to);
    } else if (from < to) {
      bounds.add(from);
      bounds.add(to);
    }
  }

  /** A bit for each group of so many consecutive rows that has any of these. */
  public BitSet groups(int groupRows) {
    BitSet groups = new BitSet();
    for (int i = position; i < bounds.size(); i += 2) {
      groups.set(bounds.getInt(i) / groupRows, Math.ceilDiv(bounds.getInt(i + 1), groupRows));
    }
    return groups;
  }

  /** Those of these rows that are in the groups. */
  public RowRanges within(BitSet groups, int groupRows) {
    RowRanges kept = new RowRanges();
    for (int i = position; i < bounds.size(); i += 2) {
      int from = bounds.getInt(i);
      int to = bounds.getInt(i + 1);
      int group = groups.nextSetBit(from / groupRows);
      while (group >= 0 && group <= (to - 1) / groupRows) {
        int end = groups.nextClearBit(group);
        kept.add(Math.max(from, group * groupRows), (int) Math.min(to, (long) end * groupRows));
        group = groups.nextSetBit(end);
      }
    }
    return kept;
  }

  /** Returns the first row and the end of each range. */
  public IntList bounds() {
    return new IntArrayList(bounds.subList(position, bounds.size()));
  }

  public int rows() {
    int rows = 0;
    for (int i = position; i < bounds.size(); i += 2) {
      rows += bounds.getInt(i + 1) - bounds.getInt(i);
    }
    return rows;
  }

  public boolean isEmpty() {
    return position == bounds.size();
  }

  public int first() {
    return bounds.getInt(position);
  }

  /** The end of the first range. */
  public int firstEnd() {
    return bounds.getInt(position + 1);
  }

  /** Takes away the rows before one that is in the first range, or is its end. */
  public void dropBefore(int row) {
    bounds.set(position, row);
    position += row == firstEnd() ? 2 : 0;
  }
}
