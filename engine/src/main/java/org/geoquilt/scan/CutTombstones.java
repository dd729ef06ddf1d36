package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.geoquilt.operator.memory.DerivedDataCache;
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

  static DeletedRows deleted(
      Segment segment, List<TableSegments.Split> tombstones, DerivedDataCache cache) {
    DeletedRows deleted = DeletedRows.NONE;
    for (TableSegments.Split split : tombstones) {
      Segment names = split.segment();
      TombstoneMatches matches =
          cache.value(
              segment,
              new Matches(cache.identity(names)),
              () -> TombstoneMatches.of(segment, names),
              TombstoneMatches::heapBytes);
      IntArrayList rows = new IntArrayList();
      for (int i = 0; i < matches.rows().length; i++) {
        if (!split.hidden().get(matches.tombstones()[i])) {
          rows.add(matches.rows()[i]);
        }
      }
      deleted = deleted.plus(rows.toIntArray());
    }
    return deleted;
  }
}
