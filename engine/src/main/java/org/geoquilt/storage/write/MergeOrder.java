package org.geoquilt.storage.write;

import java.util.function.IntToLongFunction;
import org.geoquilt.storage.format.Numbers;

/**
 * For each row of a {@link RowReferences}, its {@linkplain RowReferences#entry entry}. They are
 * fetched a chunk at a time, since every field is written in one pass over them. For one thread.
 */
final class MergeOrder {
  /** Writes the entries [from, to) to an array, from this place on. */
  interface Entries {
    void copy(int from, int to, long[] entries, int at);
  }

  /** Stands for rows that are not known to be consecutive in one source. */
  static final long MIXED = -1;

  private static final int CHUNK = 256;

  final int rows;
  final Entries entries;
  private final IntToLongFunction firstIfConsecutive;
  private final long[] chunk;
  private int chunkFrom;
  private int chunkTo;

  MergeOrder(int rows, Entries entries) {
    this(rows, entries, _ -> MIXED);
  }

  /** The function is {@link #firstIfConsecutive} for each {@link Numbers#CHUNK} of rows. */
  MergeOrder(int rows, Entries entries, IntToLongFunction firstIfConsecutive) {
    this.firstIfConsecutive = firstIfConsecutive;
    this.rows = rows;
    this.entries = entries;
    chunk = new long[Math.min(rows, CHUNK)];
  }

  /** All the rows of one source, as they are. */
  static MergeOrder identity(int rows) {
    return new MergeOrder(
        rows,
        (from, to, entries, at) -> {
          for (int row = from; row < to; row++) {
            entries[at + row - from] = RowReferences.entry(0, row);
          }
        },
        chunk -> RowReferences.entry(0, chunk * Numbers.CHUNK));
  }

  /**
   * Returns the first entry of the rows [from, to) if they are consecutive in one source, or MIXED.
   */
  long firstIfConsecutive(int from, int to) {
    boolean inOneChunk = from < to && from / Numbers.CHUNK == (to - 1) / Numbers.CHUNK;
    long first = inOneChunk ? firstIfConsecutive.applyAsLong(from / Numbers.CHUNK) : MIXED;
    return first == MIXED ? MIXED : first + from % Numbers.CHUNK;
  }

  long get(int row) {
    if (row < chunkFrom || row >= chunkTo) {
      chunkFrom = row;
      chunkTo = row + Math.min(chunk.length, rows - row);
      entries.copy(chunkFrom, chunkTo, chunk, 0);
    }
    return chunk[row - chunkFrom];
  }
}
