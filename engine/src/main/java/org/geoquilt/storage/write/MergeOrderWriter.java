package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.Arena;
import java.util.Arrays;
import org.geoquilt.storage.format.Numbers;

/**
 * Spills the entries of a {@link MergeOrder} as a merge chooses them, a {@link MergeChunk} at a
 * time. So copying a large segment, or merging a few rows into one, writes next to no scratch, and
 * rows that come from a few sources by turns take two bytes each.
 */
final class MergeOrderWriter {
  private final SpillStream words;

  /** For each chunk, and one past the last, the number of words before it. */
  private final IntArrayList firstWords = IntArrayList.of(0);

  private final IntArrayList spans = new IntArrayList();
  private long[] entries = new long[Long.SIZE];
  private int pending;
  private int rows;

  MergeOrderWriter(SpillStream words) {
    this.words = words;
  }

  int rows() {
    return rows;
  }

  void add(long entry) {
    if (pending == entries.length) {
      makeRoom();
    }
    entries[pending++] = entry;
    rows = Math.incrementExact(rows);
  }

  private void makeRoom() {
    if (pending < Numbers.CHUNK) {
      entries = Arrays.copyOf(entries, Numbers.CHUNK);
    } else {
      writeChunk();
    }
  }

  private void writeChunk() {
    MergeChunk chunk = MergeChunk.of(entries, pending);
    for (long word : chunk.words()) {
      words.writeLong(word);
    }
    firstWords.add(firstWords.topInt() + chunk.words().length);
    spans.add(chunk.spans());
    pending = 0;
  }

  MergeOrder finish(Arena arena) {
    if (pending > 0) {
      writeChunk();
    }
    words.finish();
    SpillStream.Reader reader = words.reader(arena, 1);
    return new MergeOrder(
        rows,
        chunk -> {
          long[] own = new long[firstWords.getInt(chunk + 1) - firstWords.getInt(chunk)];
          reader.copyLongs(firstWords.getInt(chunk), firstWords.getInt(chunk + 1), own, 0);
          return new MergeChunk(MergeOrder.sizeOf(chunk, rows), spans.getInt(chunk), own);
        });
  }
}
