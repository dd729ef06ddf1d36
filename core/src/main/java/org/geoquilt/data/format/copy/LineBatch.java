package org.geoquilt.data.format.copy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.geoquilt.data.vector.Batch;

/** The lines of one batch, apart from their reader, so that any thread can parse them. */
final class LineBatch {
  /** A batch ends early once its text is this long, so that large shapes cannot fill the heap. */
  static final int FULL_BYTES = 1 << 19;

  private final IntArrayList ends = new IntArrayList();
  private final LongArrayList numbers = new LongArrayList();
  private final int first;
  private byte[] bytes;
  private int end;

  LineBatch(int expectedBytes) {
    this(new byte[Math.min(expectedBytes, 2 * FULL_BYTES)], 0);
  }

  private LineBatch(byte[] bytes, int first) {
    this.bytes = bytes;
    this.first = first;
    end = first;
  }

  /** Returns the reader's current line without a copy. It is valid until the reader advances. */
  static LineBatch viewOf(LineReader line) {
    LineBatch view = new LineBatch(line.bytes(), line.start());
    view.endLine(line);
    return view;
  }

  /** Copies the reader's current line. */
  void add(LineReader line) {
    if (line.length() > bytes.length - end) {
      bytes = Arrays.copyOf(bytes, Math.max(end + line.length(), 2 * bytes.length));
    }
    System.arraycopy(line.bytes(), line.start(), bytes, end, line.length());
    endLine(line);
  }

  private void endLine(LineReader line) {
    end += line.length();
    ends.add(end);
    numbers.add(line.number());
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
    return line == 0 ? first : ends.getInt(line - 1);
  }

  int end(int line) {
    return ends.getInt(line);
  }

  /** See {@link LineReader#number}. */
  long number(int line) {
    return numbers.getLong(line);
  }
}
