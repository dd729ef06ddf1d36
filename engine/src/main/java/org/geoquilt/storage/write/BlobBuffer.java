package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.geoquilt.storage.format.Blobs;

/** Strings of bytes that are being collected on the heap. Rows that were not set are empty. */
final class BlobBuffer implements Blobs {
  static final MemorySegment EMPTY = MemorySegment.ofArray(new byte[0]);
  private static final int BYTES_PER_ARRAY = 24;

  private ObjectArrayList<byte[]> values = new ObjectArrayList<>();
  private long heapBytes;

  /** Sets a row later than any before. */
  void set(int row, byte[] value) {
    values.size(row);
    values.add(value);
    heapBytes += BYTES_PER_ARRAY + value.length;
  }

  /** Puts all the rows in a new order. */
  void reorder(int[] rows) {
    if (!isBlank()) {
      values.size(rows.length);
      values =
          ObjectArrayList.wrap(Arrays.stream(rows).mapToObj(values::get).toArray(byte[][]::new));
    }
  }

  long heapBytes() {
    return heapBytes;
  }

  @Override
  public boolean isBlank() {
    return values.isEmpty();
  }

  @Override
  public MemorySegment get(int row) {
    byte[] value = row < values.size() ? values.get(row) : null;
    return value == null ? EMPTY : MemorySegment.ofArray(value);
  }
}
