package org.geoquilt.data.format.copy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.geoquilt.data.vector.Batch;

/** The lines of one batch, apart from their reader, so that any thread can parse them. */
final class LineBatch {
  /** A batch ends early once its text is this long, so that large shapes cannot fill the heap. */
  static final int FULL_BYTES = 1 << 19;

  private final IntArrayList starts;
  private final IntArrayList ends;
  private final LongArrayList numbers;
  private final int first;
  private byte[] bytes;
  private int end;

  /** Makes room for so many bytes and lines. More may be added. */
  LineBatch(int expectedBytes, int expectedLines) {
    this(new byte[Math.min(expectedBytes, 2 * FULL_BYTES)], 0, expectedLines);
  }

  private LineBatch(byte[] bytes, int first, int expectedLines) {
    this.bytes = bytes;
    this.first = first;
    end = first;
    starts = new IntArrayList(expectedLines);
    ends = new IntArrayList(expectedLines);
    numbers = new LongArrayList(expectedLines);
  }

  /** Returns the reader's current line without a copy. It is valid until the reader advances. */
  static LineBatch viewOf(LineReader line) {
    LineBatch view = new LineBatch(line.bytes(), line.start(), 1);
    view.announce(line.length(), 0, line.number());
    return view;
  }

  /** Copies the reader's current line. */
  void add(LineReader line) {
    announce(line.length(), 0, line.number());
    fill(line.bytes(), line.start(), line.start() + line.length());
  }

  /** Adds a line whose bytes {@link #fill} will bring, with so many of a line end after them. */
  void announce(int length, int separator, long number) {
    starts.add(end);
    ends.add(end + length);
    numbers.add(number);
    end += length + separator;
  }

  /** Copies the bytes of all the lines that were announced since the last call. */
  void fill(byte[] source, int from, int to) {
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    System.arraycopy(source, from, bytes, end - (to - from), to - from);
  }

  boolean isFull() {
    return size() >= Batch.TARGET_ROWS || length() >= FULL_BYTES;
  }

  int size() {
    return ends.size();
  }

  /** Returns the number of bytes in all the lines. */
  int length() {
    return end - first;
  }

  /** The caller may overwrite the lines in this array. */
  byte[] bytes() {
    return bytes;
  }

  int start(int line) {
    return starts.getInt(line);
  }

  int end(int line) {
    return ends.getInt(line);
  }

  /** See {@link LineReader#number}. */
  long number(int line) {
    return numbers.getLong(line);
  }
}
