package org.geoquilt.storage.write;

/**
 * For each row of a {@link RowReferences}, its {@linkplain RowReferences#entry entry}. They are
 * fetched a chunk at a time, since every field is written in one pass over them. For one thread.
 */
final class MergeOrder {
  /** Writes the entries [from, to) to an array, from this place on. */
  interface Entries {
    void copy(int from, int to, long[] entries, int at);
  }

  private static final int CHUNK = 256;

  final int rows;
  final Entries entries;
  private final long[] chunk;
  private int chunkFrom;
  private int chunkTo;

  MergeOrder(int rows, Entries entries) {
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
        });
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
