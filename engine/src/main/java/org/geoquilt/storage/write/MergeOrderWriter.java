package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import org.geoquilt.storage.format.Numbers;

/**
 * Spills the entries of a {@link MergeOrder} as a merge chooses them. It notes the chunks that are
 * consecutive rows of one source, since those need not be read back for each field.
 */
final class MergeOrderWriter {
  private final SpillStream entries;

  /** For each chunk, its first entry if the others follow that one, or else MIXED. */
  private final LongArrayList chunks = new LongArrayList();

  private int rows;
  private long last;

  MergeOrderWriter(SpillStream entries) {
    this.entries = entries;
  }

  int rows() {
    return rows;
  }

  void add(long entry) {
    entries.writeLong(entry);
    if (rows % Numbers.CHUNK == 0) {
      chunks.add(entry);
    } else if (entry != last + 1) {
      chunks.set(chunks.size() - 1, MergeOrder.MIXED);
    }
    last = entry;
    rows = Math.incrementExact(rows);
  }

  MergeOrder finish(Arena arena) {
    entries.finish();
    return new MergeOrder(rows, entries.reader(arena, 1)::copyLongs, chunks::getLong);
  }
}
