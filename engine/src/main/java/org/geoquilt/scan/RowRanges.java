package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.Segment;

/** Ascending, disjoint ranges of a segment's rows that are yet to be read. */
public final class RowRanges {
  /** The first row and the end of each. */
  private final IntArrayList bounds = new IntArrayList();

  private int position;

  /** Returns the rows of a segment whose homes are in some ranges. */
  public static RowRanges atHome(Segment segment, KeyRanges homes) {
    RowRanges rows = new RowRanges();
    int next = 0;
    long nextKey = Long.MIN_VALUE;
    for (int range = 0; range < homes.size() && next < segment.rows(); range++) {
      // A small segment has no row in most ranges, and needs no search for those.
      if (nextKey < homes.endKey(range)) {
        int from =
            nextKey < homes.firstKey(range) ? segment.firstRowFrom(homes.firstKey(range)) : next;
        next = segment.firstRowFrom(homes.endKey(range));
        nextKey = next < segment.rows() ? segment.homeKey(next) : nextKey;
        rows.add(from, next);
      }
    }
    return rows;
  }

  /** Adds rows that follow all the others. */
  public void add(int from, int to) {
    if (from < to && !bounds.isEmpty() && bounds.topInt() == from) {
      bounds.set(bounds.size() - 1, to);
    } else if (from < to) {
      bounds.add(from);
      bounds.add(to);
    }
  }

  /** Adds rows that follow all the others. */
  public void addAll(RowRanges later) {
    for (int i = later.position; i < later.bounds.size(); i += 2) {
      add(later.bounds.getInt(i), later.bounds.getInt(i + 1));
    }
  }

  /** Returns those of these rows that are not among the others. */
  public RowRanges minus(RowRanges others) {
    RowRanges kept = new RowRanges();
    int other = others.position;
    for (int i = position; i < bounds.size(); i += 2) {
      int from = bounds.getInt(i);
      int to = bounds.getInt(i + 1);
      for (; other < others.bounds.size() && others.bounds.getInt(other) < to; other += 2) {
        kept.add(from, others.bounds.getInt(other));
        from = Math.max(from, others.bounds.getInt(other + 1));
        if (from >= to) {
          break;
        }
      }
      kept.add(from, to);
    }
    return kept;
  }

  public RowRanges intersection(RowRanges others) {
    return minus(minus(others));
  }

  public boolean contains(int row) {
    int place = Arrays.binarySearch(bounds.elements(), position, bounds.size(), row);
    return (place < 0 ? ~place : place + 1) % 2 == 1;
  }

  /** Returns the row after the last. */
  public int end() {
    return bounds.topInt();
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
