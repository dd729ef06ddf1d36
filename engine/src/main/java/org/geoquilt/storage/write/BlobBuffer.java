package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
 * are dictionary encoded while few of them differ. Short strings lie end to end in pages, so that
 * they are no objects.
 */
final class BlobBuffer implements Blobs {
  static final MemorySegment EMPTY = MemorySegment.ofArray(new byte[0]);

  /** A place in a page, and the length of a short string, each fit in so many bits. */
  private static final int PAGE_BITS = 16;

  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  /** A longer string is not copied, and is a page by itself. */
  private static final int MAX_SHORT_BYTES = 1 << 10;

  /** This length stands for that of the whole page. */
  private static final int WHOLE_PAGE = PAGE_MASK;

  private static final int BYTES_PER_TEXT = 80;
  private static final int MOST_TEXTS = 4096;

  private final ObjectArrayList<byte[]> pages = ObjectArrayList.of(new byte[0]);

  /** Each is a page, a place in it and a length. The first is the empty string. */
  private final LongArrayList entries = LongArrayList.of(0);

  private int openPage;
  private int usedOfOpenPage;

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

  /** Gives a row later than any before the value of an earlier one. */
  void repeat(int row, int earlier) {
    point(row, entryOfRow.getInt(earlier));
  }

  /** Sets a row to a short string, whose array the caller may use again. */
  void setCopy(int row, byte[] value) {
    point(row, addShort(value));
  }

  private int add(byte[] value) {
    if (value.length <= MAX_SHORT_BYTES) {
      return addShort(value);
    }
    return addEntry(addPage(value), 0, WHOLE_PAGE);
  }

  private int addShort(byte[] value) {
    int size = pages.get(openPage).length;
    if (usedOfOpenPage + value.length > size) {
      openPage = addPage(new byte[Math.min(PAGE_MASK, 2 * (size + value.length))]);
      usedOfOpenPage = 0;
    }
    System.arraycopy(value, 0, pages.get(openPage), usedOfOpenPage, value.length);
    usedOfOpenPage += value.length;
    return addEntry(openPage, usedOfOpenPage - value.length, value.length);
  }

  private int addPage(byte[] page) {
    pages.add(page);
    entryBytes += page.length;
    return pages.size() - 1;
  }

  private int addEntry(long page, int start, int length) {
    entries.add((page << PAGE_BITS | start) << PAGE_BITS | length);
    entryBytes += Long.BYTES;
    return entries.size() - 1;
  }

  private byte[] pageOf(long entry) {
    return pages.get((int) (entry >>> (2 * PAGE_BITS)));
  }

  private static int startOf(long entry) {
    return (int) (entry >>> PAGE_BITS) & PAGE_MASK;
  }

  private int lengthOf(long entry) {
    int length = (int) entry & PAGE_MASK;
    return length == WHOLE_PAGE ? pageOf(entry).length : length;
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
    long entry = entries.getLong(entryOf(row));
    return entry == 0
        ? EMPTY
        : MemorySegment.ofArray(pageOf(entry)).asSlice(startOf(entry), lengthOf(entry));
  }

  @Override
  public void copyLengths(int from, int to, long[] lengths, int at) {
    for (int row = from; row < to; row++) {
      lengths[at + row - from] = lengthOf(entries.getLong(entryOf(row)));
    }
  }

  @Override
  public byte[] concatenate(int from, int to, int length) {
    byte[] bytes = new byte[length];
    for (int row = from, at = 0; row < to; row++) {
      long entry = entries.getLong(entryOf(row));
      System.arraycopy(pageOf(entry), startOf(entry), bytes, at, lengthOf(entry));
      at += lengthOf(entry);
    }
    return bytes;
  }

  @Override
  public Numbers codes() {
    return new NumberPacking.Computed(0, entries.size() - 1, this::entryOf);
  }
}
