package org.geoquilt.storage.write;

import java.util.function.IntFunction;
import org.geoquilt.storage.format.Numbers;

/**
 * For each row of a {@link RowReferences}, its {@linkplain RowReferences#entry entry}. They are
 * fetched a chunk at a time, since every field is written in one pass over them. For one thread.
 */
final class MergeOrder {
  final int rows;
  private final IntFunction<MergeChunk> chunks;
  private MergeChunk last;
  private int lastNumber = -1;

  /** The function gives the chunk of each {@link Numbers#CHUNK} rows, by its number. */
  MergeOrder(int rows, IntFunction<MergeChunk> chunks) {
    this.rows = rows;
    this.chunks = chunks;
  }

  /** All the rows of one source, as they are. */
  static MergeOrder identity(int rows) {
    return new MergeOrder(
        rows,
        chunk ->
            MergeChunk.consecutive(
                RowReferences.entry(0, chunk * Numbers.CHUNK), sizeOf(chunk, rows)));
  }

  /** These rows of one source. */
  static MergeOrder of(int[] rows) {
    return new MergeOrder(
        rows.length,
        chunk -> {
          long[] entries = new long[sizeOf(chunk, rows.length)];
          for (int row = 0; row < entries.length; row++) {
            entries[row] = RowReferences.entry(0, rows[chunk * Numbers.CHUNK + row]);
          }
          return MergeChunk.of(entries, entries.length);
        });
  }

  static int sizeOf(int chunk, int rows) {
    return Math.min(Numbers.CHUNK, rows - chunk * Numbers.CHUNK);
  }

  /** Returns the chunk that is just the rows [from, to), or null if there is none. */
  MergeChunk chunkOf(int from, int to) {
    boolean isWhole =
        from < to && from % Numbers.CHUNK == 0 && to - from == sizeOf(from / Numbers.CHUNK, rows);
    return isWhole ? chunk(from / Numbers.CHUNK) : null;
  }

  private MergeChunk chunk(int number) {
    if (number != lastNumber) {
      last = chunks.apply(number);
      lastNumber = number;
    }
    return last;
  }

  long get(int row) {
    return chunk(row / Numbers.CHUNK).entry(row % Numbers.CHUNK);
  }
}
