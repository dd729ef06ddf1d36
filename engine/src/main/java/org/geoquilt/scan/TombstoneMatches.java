package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.Segment;

/**
 * The join of a segment with a segment of tombstones: {@code tombstones[i]} names {@code rows[i]}.
 * Both ascend, since both segments are in the order of home keys and row ids.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record TombstoneMatches(int[] tombstones, int[] rows) {
  private static final TombstoneMatches NONE = new TombstoneMatches(new int[0], new int[0]);

  /** Reading so many row ids costs about as much as one search for a row. */
  private static final int IDS_A_SEARCH = 64;

  /**
   * Searches one segment for the rows of the other. Later loads have greater row ids, so the bounds
   * of a segment's ids rule out nearly all tombstones of other segments without a search.
   */
  static TombstoneMatches of(Segment segment, Segment names) {
    if (segment.rows() == 0
        || names.leastRowId() > segment.greatestRowId()
        || names.greatestRowId() < segment.leastRowId()) {
      return NONE;
    }
    int from = names.firstRowFrom(segment.homeKey(0));
    int to = names.firstRowFrom(segment.homeKey(segment.rows() - 1) + 1);
    IntArrayList tombstones = new IntArrayList();
    IntArrayList rows = new IntArrayList();
    if (to - from <= (long) IDS_A_SEARCH * segment.rows()) {
      search(names, from, to, segment, tombstones, rows);
    } else {
      search(segment, 0, segment.rows(), names, rows, tombstones);
    }
    return new TombstoneMatches(tombstones.toIntArray(), rows.toIntArray());
  }

  /** Lists each of the probes [from, to) that the searched segment has, and its number there. */
  private static void search(
      Segment probes, int from, int to, Segment searched, IntArrayList hits, IntArrayList found) {
    long least = searched.leastRowId();
    long greatest = searched.greatestRowId();
    BitSet foreign = probes.foreignRows();
    for (int probe = from; probe < to; probe++) {
      Checkpoint.poll();
      long id = probes.rowId(probe);
      if (id >= least && id <= greatest && !foreign.get(probe)) {
        int row = SegmentIndex.find(searched, probes.homeKey(probe), id);
        if (row >= 0) {
          hits.add(probe);
          found.add(row);
        }
      }
    }
  }

  long heapBytes() {
    return 2L * Integer.BYTES * rows.length;
  }
}
