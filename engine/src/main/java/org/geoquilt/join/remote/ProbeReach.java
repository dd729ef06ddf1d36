package org.geoquilt.join.remote;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * Finds the keys at which probes may have matches.
 *
 * @param extent holds all rows of the side that is probed
 */
record ProbeReach(BatchIndex probes, Box extent, DerivedDataCache cache) {
  /** Cells this much finer than a probe ask for little that it does not touch. */
  private static final int DETAIL = 1;

  private static final int GIANT_DETAIL = 3;

  /** A shape is wide if it spans more than this share of the side's extent. */
  private static final double WIDE = 0.25;

  private static final int MOST_BORDER_RANGES = 1024;

  /** The key under which a segment's {@link #border} is cached. */
  private record Border(Box extent, boolean ofGiants) {}

  /** The key under which {@link #ofGiant} is cached. */
  private record GiantKeys(int row, Box box) {}

  KeyRanges of(int[] some) {
    List<Cell> cells = new ArrayList<>();
    KeyRanges ofGiants = KeyRanges.NONE;
    for (int probe : some) {
      if (isGiant(probe)) {
        ofGiants = ofGiants.union(ofGiant(probe));
      } else {
        cells.addAll(Cell.covering(probes.reach(probe).intersection(extent), DETAIL));
      }
    }
    return KeyRanges.of(cells).union(ofGiants);
  }

  /** Whether a probe may have a match at some of the keys. */
  boolean meets(int probe, KeyRanges keys) {
    return isGiant(probe) ? keys.intersects(ofGiant(probe)) : keys.intersects(probes.reach(probe));
  }

  /**
   * Whether a probe is a giant that can have no match outside the keys, though its box leaves them.
   */
  boolean isGiantWithin(int probe, KeyRanges keys) {
    return isGiant(probe) && keys.contains(ofGiant(probe));
  }

  private KeyRanges ofGiant(int probe) {
    int row = probes.stored.rows[probe];
    Box box = probes.reach(probe);
    return cache.value(
        segment(),
        new GiantKeys(row, box.intersection(extent)),
        () -> ofGiant(row, box),
        keys -> 2L * Long.BYTES * keys.size());
  }

  /**
   * A fragment's cell is the largest that has few edges. So a giant that pokes into a cell as large
   * as a country has all of that cell in its footprint, and its box must bound it.
   */
  private KeyRanges ofGiant(int row, Box box) {
    KeyRanges around = KeyRanges.of(Cell.covering(box.intersection(extent), GIANT_DETAIL));
    return segment().footprint(row).intersection(around);
  }

  /** Whether the probe is a giant such as a coast, which reaches far too many rows to copy. */
  boolean isWideGiant(int probe) {
    return isGiant(probe) && isWide(probes.reach(probe));
  }

  /**
   * The keys beyond the probes' segment that any of its shapes reach, except the wide ones. The
   * same join will ask for these under other filters. The probes must be stored.
   *
   * @param ofGiants whether only giants count
   */
  KeyRanges border(boolean ofGiants) {
    DerivedData derived = new DerivedData(segment(), cache);
    return cache.value(
        segment(),
        new Border(extent, ofGiants),
        () -> findBorder(derived.shapesWithin(segment().coverage()), ofGiants),
        keys -> 2L * Long.BYTES * keys.size());
  }

  private KeyRanges findBorder(long[] within, boolean ofGiants) {
    Segment segment = segment();
    BitSet inner = BitSet.valueOf(within);
    List<Cell> cells = new ArrayList<>();
    for (int row = inner.nextClearBit(0); row < segment.rows(); row = inner.nextClearBit(row + 1)) {
      Checkpoint.poll();
      Box box = SegmentIndex.box(segment, row);
      if (segment.form(row) == SpatialForm.GIANT && !isWide(box)) {
        cells.addAll(ofGiant(row, box).cells());
      } else if (!ofGiants && segment.form(row) == SpatialForm.ORDINARY && !isWide(box)) {
        cells.addAll(Cell.covering(box.intersection(extent), DETAIL));
      }
    }
    return KeyRanges.of(cells).minus(segment.coverage()).coarsen(MOST_BORDER_RANGES);
  }

  private boolean isWide(Box box) {
    return box.margin() > WIDE * extent.margin();
  }

  private boolean isGiant(int probe) {
    return probes.form(probe) == SpatialForm.GIANT;
  }

  private Segment segment() {
    return probes.stored.segment;
  }
}
