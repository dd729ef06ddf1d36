package org.geoquilt.data.format.columns;

import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Collects the values of a {@link BlockColumn.Bytes}, up to a number that is known in advance. */
public final class BytesBuilder {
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
    int start = offsets[size];
    long end = (long) start + to - from;
    if (end > data.length) {
      if (end > ColumnBlock.MAX_BYTES) {
        throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a column would exceed 1 GiB");
      }
      data = Arrays.copyOf(data, Math.clamp(2L * data.length, (int) end, ColumnBlock.MAX_BYTES));
    }
    System.arraycopy(source, from, data, start, to - from);
    offsets[++size] = (int) end;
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
