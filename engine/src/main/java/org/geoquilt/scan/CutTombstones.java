package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;

/**
 * Finds the rows that a segment of tombstones names if only some of its versions count, as for a
 * snapshot that is older than the merge which made the segment.
 */
final class CutTombstones {
  /** In the cache, the matches of a segment with the tombstones that have this identity. */
  private record Matches(Object tombstones) {}

  private CutTombstones() {}

  static BitSet deleted(
      Segment segment, List<TableSegments.Split> tombstones, DerivedDataCache cache) {
    BitSet deleted = new BitSet(0);
    for (TableSegments.Split split : tombstones) {
      Segment names = split.segment();
      int[] pairs =
          cache.value(
              segment,
              new Matches(cache.identity(names)),
              () -> match(segment, names),
              all -> (long) Integer.BYTES * all.length);
      for (int at = 0; at < pairs.length; at += 2) {
        if (!split.hidden().get(pairs[at])) {
          deleted.set(pairs[at + 1]);
        }
      }
    }
    return deleted;
  }

  /** The number of each tombstone that names a row of the segment, followed by that row's. */
  private static int[] match(Segment segment, Segment names) {
    IntArrayList pairs = new IntArrayList();
    for (int tombstone = 0; tombstone < names.rows(); tombstone++) {
      Checkpoint.poll();
      int row = SegmentIndex.find(segment, names.homeKey(tombstone), names.rowId(tombstone));
      if (row >= 0) {
        pairs.add(tombstone);
        pairs.add(row);
      }
    }
    return pairs.toIntArray();
  }
}
