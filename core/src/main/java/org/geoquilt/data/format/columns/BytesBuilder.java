package org.geoquilt.data.format.columns;

import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;

/** Collects the values of a {@link BlockColumn.Bytes}, up to a number that is known in advance. */
public final class BytesBuilder {
  private static final int ROWS_FOR_EACH_ENTRY = 8;

  private final int[] offsets;
  private byte[] data = new byte[64];
  private boolean[] nulls;
  private int size;

  public BytesBuilder(int mostValues) {
    offsets = new int[mostValues + 1];
  }

  public int size() {
    return size;
  }

  /** Returns the length of all the values together. */
  int bytes() {
    return offsets[size];
  }

  boolean has(int value, byte[] source, int from, int to) {
    return Arrays.equals(data, offsets[value], offsets[value + 1], source, from, to);
  }

  /** Makes room for values that are so long together. */
  void expect(int bytes) {
    HeapGuard.require(bytes);
    data = Arrays.copyOf(data, Math.max(data.length, bytes));
  }

  /** Adds a value, or NULL for null. */
  public void add(byte[] value) {
    if (value != null) {
      add(value, 0, value.length);
      return;
    }
    nulls = nulls == null ? new boolean[offsets.length - 1] : nulls;
    nulls[size] = true;
    add(data, 0, 0);
  }

  public void add(byte[] source, int from, int to) {
    offsets[size + 1] = offsets[size];
    size++;
    extend(source, from, to);
  }

  /** Appends to the value that was added last. */
  public void extend(byte[] source, int from, int to) {
    int start = offsets[size];
    long end = (long) start + to - from;
    if (end > data.length) {
      if (end > ColumnBlock.MAX_BYTES) {
        throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a column would exceed 1 GiB");
      }
      data = Arrays.copyOf(data, Math.clamp(2L * data.length, (int) end, ColumnBlock.MAX_BYTES));
    }
    System.arraycopy(source, from, data, start, to - from);
    offsets[size] = (int) end;
  }

  /** Returns the values as a dictionary if few of them differ, and otherwise as they are. */
  public BlockColumn buildCompact() {
    int mostEntries = size / ROWS_FOR_EACH_ENTRY;
    BlockColumn.Bytes all = build();
    DistinctBytes entries = new DistinctBytes(mostEntries + 1);
    int[] ids = new int[size];
    for (int row = 0; row < size; row++) {
      ids[row] = all.isNull(row) ? -1 : entries.numberOf(all, row);
      if (entries.size() > mostEntries) {
        return all;
      }
    }
    return new BlockColumn.Dictionary(ids, entries.build());
  }

  public BlockColumn.Bytes build() {
    return size == offsets.length - 1
        ? new BlockColumn.Bytes(offsets, data, nulls)
        : new BlockColumn.Bytes(
            Arrays.copyOf(offsets, size + 1),
            data,
            nulls == null ? null : Arrays.copyOf(nulls, size));
  }
}
