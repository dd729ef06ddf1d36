package org.geoquilt.join.remote;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * Finds the keys at which probes may have matches.
 *
 * @param extent holds all rows of the side that is probed
 */
record ProbeReach(BatchIndex probes, Box extent) {
  /** Cells this much finer than a probe ask for little that it does not touch. */
  private static final int DETAIL = 1;

  private static final int GIANT_DETAIL = 3;

  /** A shape is wide if it spans more than this share of the side's extent. */
  private static final double WIDE = 0.25;

  private static final int MOST_BORDER_RANGES = 1024;

  /** The key under which a segment's {@link #border} is cached. */
  private record Border(Box extent) {}

  KeyRanges of(int[] some) {
    List<Cell> cells = new ArrayList<>();
    for (int probe : some) {
      cells.addAll(
          isGiant(probe)
              ? ofGiant(probes.stored.rows[probe], probes.reach(probe)).cells()
              : Cell.covering(probes.reach(probe).intersection(extent), DETAIL));
    }
    return KeyRanges.of(cells);
  }

  /** Whether a probe may have a match at some of the keys. */
  boolean meets(int probe, KeyRanges keys) {
    return keys.intersects(probes.reach(probe))
        && (!isGiant(probe) || keys.intersects(segment().footprint(probes.stored.rows[probe])));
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
   */
  KeyRanges border() {
    DerivedData derived = probes.stored.table.derived(segment());
    return derived
        .cache()
        .value(
            segment(),
            new Border(extent),
            () -> findBorder(derived.shapesWithin(segment().coverage())),
            keys -> 2L * Long.BYTES * keys.size());
  }

  private KeyRanges findBorder(long[] within) {
    Segment segment = segment();
    BitSet inner = BitSet.valueOf(within);
    List<Cell> cells = new ArrayList<>();
    for (int row = inner.nextClearBit(0); row < segment.rows(); row = inner.nextClearBit(row + 1)) {
      Checkpoint.poll();
      Box box = SegmentIndex.box(segment, row);
      if (segment.form(row) == SpatialForm.GIANT && !isWide(box)) {
        cells.addAll(ofGiant(row, box).cells());
      } else if (segment.form(row) == SpatialForm.ORDINARY && !isWide(box)) {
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
