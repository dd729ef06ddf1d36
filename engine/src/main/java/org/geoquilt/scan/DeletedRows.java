package org.geoquilt.scan;

import com.google.common.collect.MapMaker;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/**
 * A delete vector, as a scan reads it. A few scattered rows of a large segment are read from a
 * list, which stays in the processor's cache, as a bit for every row does not. For one thread.
 */
public final class DeletedRows {
  /** Vectors with fewer bits are read as they are. */
  private static final int LEAST_LISTED_LENGTH = BlockRows.SIZE;

  /** A list takes at most a quarter of its vector's memory. */
  private static final int BITS_A_LISTED_ROW = 4 * Integer.SIZE;

  private static final RowList NO_LIST = new RowList(null, null);
  private static final int[] NO_ROWS = {};

  /** Tasks share a vector until its segment loses another row, so its list is made once. */
  private static final Map<BitSet, RowList> LISTS = new MapMaker().weakKeys().makeMap();

  /** The rows in ascending order, and for each block the place of its first. */
  private record RowList(int[] rows, int[] blockStarts) {
    int placeOf(int row) {
      int place = blockStarts[Math.min(row / BlockRows.SIZE, blockStarts.length - 1)];
      while (place < rows.length && rows[place] < row) {
        place++;
      }
      return place;
    }
  }

  private final BitSet bits;
  private final int end;
  private RowList list;

  /** The vector must not change any more. */
  DeletedRows(BitSet bits) {
    this.bits = bits;
    end = bits.length();
    list = end < LEAST_LISTED_LENGTH ? NO_LIST : null;
  }

  private boolean isListed() {
    list = list == null ? LISTS.computeIfAbsent(bits, DeletedRows::listOf) : list;
    return list.rows != null;
  }

  private static RowList listOf(BitSet bits) {
    if (bits.cardinality() > bits.length() / BITS_A_LISTED_ROW) {
      return NO_LIST;
    }
    int[] rows = bits.stream().toArray();
    int[] starts = new int[Math.ceilDiv(bits.length(), BlockRows.SIZE) + 1];
    for (int row : rows) {
      starts[row / BlockRows.SIZE + 1]++;
    }
    for (int block = 1; block < starts.length; block++) {
      starts[block] += starts[block - 1];
    }
    return new RowList(rows, starts);
  }

  boolean anyIn(int from, int to) {
    return from < end && (to >= end || countIn(from, to) > 0);
  }

  /** Returns how many rows of [from, to) are deleted. */
  public int countIn(int from, int to) {
    if (from >= end) {
      return 0;
    }
    return isListed() ? list.placeOf(to) - list.placeOf(from) : bits.get(from, to).cardinality();
  }

  /** Returns the deleted rows of [from, to) in ascending order. */
  public int[] rowsIn(int from, int to) {
    if (from >= end) {
      return NO_ROWS;
    } else if (isListed()) {
      return Arrays.copyOfRange(list.rows, list.placeOf(from), list.placeOf(to));
    }
    int[] rows = new int[countIn(from, to)];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = bits.nextSetBit(i == 0 ? from : rows[i - 1] + 1);
    }
    return rows;
  }

  /** Clears the deleted rows from a bitmap that begins at a multiple of 64. */
  void clearFrom(int firstRow, long[] bitmap, int words) {
    int to = (int) Math.min(end, firstRow + (long) words * Long.SIZE);
    if (firstRow < to && isListed()) {
      int[] rows = list.rows;
      for (int place = list.placeOf(firstRow); place < rows.length && rows[place] < to; place++) {
        bitmap[(rows[place] - firstRow) / Long.SIZE] &= ~(1L << rows[place]);
      }
    } else if (firstRow < to) {
      long[] dead = bits.get(firstRow, to).toLongArray();
      for (int word = 0; word < dead.length; word++) {
        bitmap[word] &= ~dead[word];
      }
    }
  }

  void clearFrom(BitSet rows) {
    rows.andNot(bits);
  }
}
