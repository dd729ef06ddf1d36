package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.NumberPacking;
import org.geoquilt.storage.format.Numbers;

/**
 * Strings of bytes that are being collected on the heap. Rows that were not set are empty. Texts
 * are dictionary encoded while few of them differ.
 */
final class BlobBuffer implements Blobs {
  static final MemorySegment EMPTY = MemorySegment.ofArray(new byte[0]);
  private static final int BYTES_PER_ARRAY = 24;
  private static final int BYTES_PER_TEXT = 80;
  private static final int MOST_TEXTS = 4096;

  /** The first is the empty one. */
  private final ObjectArrayList<byte[]> entries = ObjectArrayList.of(new byte[0]);

  private final Object2IntMap<String> entryOfText = new Object2IntOpenHashMap<>();
  private IntArrayList entryOfRow = new IntArrayList();
  private long entryBytes;

  /** Sets a row later than any before. */
  void set(int row, byte[] value) {
    point(row, add(value));
  }

  /** The same, with a value of some type, in its binary form. */
  void set(int row, Type type, Object value) {
    if (!(value instanceof String text) || entries.size() > MOST_TEXTS) {
      set(row, BinaryFormat.write(type, value));
      return;
    }
    int entry = entryOfText.getInt(text);
    if (entry == 0) {
      entry = add(BinaryFormat.write(type, text));
      entryOfText.put(text, entry);
      entryBytes += BYTES_PER_TEXT + text.length();
    }
    point(row, entry);
  }

  private int add(byte[] value) {
    entries.add(value);
    entryBytes += BYTES_PER_ARRAY + value.length;
    return entries.size() - 1;
  }

  private void point(int row, int entry) {
    while (entryOfRow.size() < row) {
      entryOfRow.add(0);
    }
    entryOfRow.add(entry);
  }

  /** Puts all the rows in a new order. */
  void reorder(int[] rows) {
    if (!isBlank()) {
      entryOfRow = IntArrayList.wrap(Arrays.stream(rows).map(this::entryOf).toArray());
    }
  }

  private int entryOf(int row) {
    return row < entryOfRow.size() ? entryOfRow.getInt(row) : 0;
  }

  long heapBytes() {
    return entryBytes + (long) Integer.BYTES * entryOfRow.size();
  }

  @Override
  public boolean isBlank() {
    return entryOfRow.isEmpty();
  }

  @Override
  public MemorySegment get(int row) {
    int entry = entryOf(row);
    return entry == 0 ? EMPTY : MemorySegment.ofArray(entries.get(entry));
  }

  @Override
  public Numbers codes() {
    return new NumberPacking.Computed(0, entries.size() - 1, this::entryOf);
  }
}
