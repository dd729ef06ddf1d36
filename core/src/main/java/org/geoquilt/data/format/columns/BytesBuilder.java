package org.geoquilt.data.format.columns;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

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
    // Open addressing: a slot has one more than the first row with some value.
    int[] slots = new int[4 * Integer.highestOneBit(mostEntries + 1)];
    int[] ids = new int[size];
    BytesBuilder entries = new BytesBuilder(mostEntries);
    for (int row = 0; row < size; row++) {
      if (nulls != null && nulls[row]) {
        ids[row] = -1;
        continue;
      }
      int slot = slotOf(row, slots);
      if (slots[slot] == 0) {
        if (entries.size == mostEntries) {
          return build();
        }
        slots[slot] = row + 1;
        ids[row] = entries.size;
        entries.add(data, offsets[row], offsets[row + 1]);
      }
      ids[row] = ids[slots[slot] - 1];
    }
    return new BlockColumn.Dictionary(ids, entries.build());
  }

  private int slotOf(int row, int[] slots) {
    int hash = 0;
    for (int at = offsets[row]; at < offsets[row + 1]; at++) {
      hash = 31 * hash + data[at];
    }
    int slot = HashCommon.mix(hash) & (slots.length - 1);
    while (slots[slot] != 0 && !isSame(row, slots[slot] - 1)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean isSame(int row, int other) {
    return Arrays.equals(
        data, offsets[row], offsets[row + 1], data, offsets[other], offsets[other + 1]);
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
