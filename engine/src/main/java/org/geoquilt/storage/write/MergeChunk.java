package org.geoquilt.storage.write;

import java.util.Arrays;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.Numbers;

/**
 * Where up to {@link Numbers#CHUNK} rows of a new segment come from. A <em>span</em> is some
 * consecutive rows of one source. Each field is gathered by reading the spans one after another,
 * and then picking the rows from what was read. Without picks, the spans are the rows in order.
 */
final class MergeChunk {
  /**
   * A span is its first {@linkplain RowReferences#entry entry}, and from this bit on its length.
   */
  private static final int LENGTH_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(Numbers.CHUNK);

  private static final long ENTRY_MASK = (1L << LENGTH_SHIFT) - 1;
  private static final int PICKS_A_WORD = Long.SIZE / Character.SIZE;

  /** A span may pass over fewer unwanted rows than this at a time. */
  private static final int WIDEST_STEP = 4;

  final int rows;
  private final int spans;

  /** The spans, and then the picks if there are any. */
  private final long[] words;

  /** For each span, and one past the last, how many rows those before it have. */
  private final int[] starts;

  MergeChunk(int rows, int spans, long[] words) {
    this.rows = rows;
    this.spans = spans;
    this.words = words;
    starts = new int[spans + 1];
    for (int span = 0; span < spans; span++) {
      starts[span + 1] = starts[span] + 1 + (int) (words[span] >>> LENGTH_SHIFT);
    }
  }

  /** Returns the chunk of so many consecutive rows of one source. */
  static MergeChunk consecutive(long first, int rows) {
    return new MergeChunk(rows, 1, new long[] {(rows - 1L) << LENGTH_SHIFT | first});
  }

  /**
   * Returns the chunk of the first entries, which must be some, in the smaller of its two forms.
   */
  static MergeChunk of(long[] entries, int rows) {
    int runs = 1;
    long union = entries[0];
    for (int row = 1; row < rows; row++) {
      runs += Long.signum(entries[row] - entries[row - 1] - 1) & 1;
      union |= entries[row];
    }
    if (union >>> LENGTH_SHIFT != 0) {
      throw new IllegalArgumentException("a merge has too many sources");
    }
    MergeChunk picked = runs > rows / PICKS_A_WORD ? withPicks(entries, rows, union) : null;
    return picked != null && picked.words.length < runs ? picked : ofRuns(entries, rows, runs);
  }

  private static MergeChunk ofRuns(long[] entries, int rows, int runs) {
    long[] words = new long[runs];
    for (int row = 0, run = -1; row < rows; row++) {
      if (row > 0 && entries[row] == entries[row - 1] + 1) {
        words[run] += 1L << LENGTH_SHIFT;
      } else {
        words[++run] = entries[row];
      }
    }
    return new MergeChunk(rows, runs, words);
  }

  private static MergeChunk withPicks(long[] entries, int rows, long union) {
    // For each source, one more than the number of its latest span.
    int[] open = new int[sourceOf(union) + 1];
    long[] firsts = new long[rows];
    int[] lengths = new int[rows];
    int[] spanOfRow = new int[rows];
    int spans = 0;
    for (int row = 0; row < rows; row++) {
      int span = open[sourceOf(entries[row])] - 1;
      long offset = span < 0 ? -1 : entries[row] - firsts[span];
      if (offset < 0
          || offset < lengths[span]
          || offset >= Math.min(lengths[span] + WIDEST_STEP, Numbers.CHUNK)) {
        span = spans++;
        open[sourceOf(entries[row])] = spans;
        firsts[span] = entries[row];
        offset = 0;
      }
      lengths[span] = (int) offset + 1;
      spanOfRow[row] = span;
    }
    long[] words = new long[spans + Math.ceilDiv(rows, PICKS_A_WORD)];
    for (int span = 0; span < spans; span++) {
      words[span] = (lengths[span] - 1L) << LENGTH_SHIFT | firsts[span];
    }
    MergeChunk chunk = new MergeChunk(rows, spans, words);
    for (int row = 0; row < rows; row++) {
      long pick = chunk.starts[spanOfRow[row]] + entries[row] - firsts[spanOfRow[row]];
      words[spans + row / PICKS_A_WORD] |= pick << (Character.SIZE * row);
    }
    return chunk;
  }

  int spans() {
    return spans;
  }

  /** With the numbers of rows and spans, these describe it. */
  long[] words() {
    return words;
  }

  private boolean hasPicks() {
    return words.length > spans;
  }

  private int pick(int row) {
    return (char) (words[spans + (row >>> 2)] >>> (Character.SIZE * row));
  }

  private static int sourceOf(long span) {
    return (int) ((span & ENTRY_MASK) >>> Integer.SIZE);
  }

  long entry(int row) {
    int place = hasPicks() ? pick(row) : row;
    int found = Arrays.binarySearch(starts, place);
    int span = found < 0 ? ~found - 1 : found;
    return (words[span] & ENTRY_MASK) + place - starts[span];
  }

  /** Writes the rows' numbers to an array, from this place on. */
  void gather(Numbers[] bySource, long[] values, int at) {
    if (!hasPicks()) {
      readSpans(bySource, values, at);
      return;
    }
    long[] read = new long[starts[spans]];
    readSpans(bySource, read, 0);
    for (int row = 0; row < rows; row++) {
      values[at + row] = read[pick(row)];
    }
  }

  private void readSpans(Numbers[] bySource, long[] values, int at) {
    for (int span = 0; span < spans; span++) {
      Numbers source = bySource[sourceOf(words[span])];
      int first = (int) words[span];
      int length = starts[span + 1] - starts[span];
      if (length == 1) {
        values[at + starts[span]] = source.get(first);
      } else {
        source.copy(first, first + length, values, at + starts[span]);
      }
    }
  }

  /**
   * Returns the rows' strings end to end, given the sum of their lengths. It returns null if a span
   * has unwanted rows, whose strings may be long.
   */
  byte[] concatenate(Blobs[] bySource, int length) {
    if (starts[spans] != rows) {
      return null;
    }
    long[] lengths = new long[rows];
    int[] offsets = new int[rows + 1];
    byte[] read = spans == 1 ? null : new byte[length];
    for (int span = 0; span < spans; span++) {
      Blobs source = bySource[sourceOf(words[span])];
      int first = (int) words[span];
      int end = first + starts[span + 1] - starts[span];
      if (read == null) {
        return source.concatenate(first, end, length);
      }
      source.copyLengths(first, end, lengths, starts[span]);
      for (int place = starts[span]; place < starts[span + 1]; place++) {
        offsets[place + 1] = offsets[place] + (int) lengths[place];
      }
      int size = offsets[starts[span + 1]] - offsets[starts[span]];
      System.arraycopy(source.concatenate(first, end, size), 0, read, offsets[starts[span]], size);
    }
    if (!hasPicks()) {
      return read;
    }
    byte[] bytes = new byte[length];
    for (int row = 0, at = 0; row < rows; at += (int) lengths[pick(row++)]) {
      System.arraycopy(read, offsets[pick(row)], bytes, at, (int) lengths[pick(row)]);
    }
    return bytes;
  }
}
