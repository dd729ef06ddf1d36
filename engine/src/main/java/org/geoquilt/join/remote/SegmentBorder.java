package org.geoquilt.join.remote;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;

/**
 * Finds the keys beyond a segment that its shapes reach, which are those that a rim should have.
 *
 * @param own those of the segment's keys that have not moved away
 * @param extent holds all rows of the side that is probed
 */
public record SegmentBorder(Segment segment, KeyRanges own, Box extent, DerivedDataCache cache) {
  /** Cells this much finer than a probe ask for little that it does not touch. */
  static final int DETAIL = 1;

  private static final int GIANT_DETAIL = 3;

  /** A shape is wide if it spans more than this share of the side's extent. */
  private static final double WIDE = 0.25;

  private static final int MOST_RANGES = 1024;

  /** The key under which {@link #keys} are cached. */
  private record Key(KeyRanges own, Box extent, boolean ofGiants) {}

  /** For a segment that has all its keys. */
  public SegmentBorder(Segment segment, Box extent, DerivedDataCache cache) {
    this(segment, segment.coverage(), extent, cache);
  }

  /**
   * Returns the keys that any shape reaches, except the wide ones. A join that has asked for some
   * of these will ask for the others under other filters.
   *
   * @param ofGiants whether only giants count
   */
  public KeyRanges keys(boolean ofGiants) {
    DerivedData derived = new DerivedData(segment, cache);
    return cache.value(
        segment,
        new Key(own, extent, ofGiants),
        () -> find(derived.shapesWithin(own), ofGiants),
        keys -> 2L * Long.BYTES * (keys.size() + own.size()));
  }

  private KeyRanges find(long[] within, boolean ofGiants) {
    BitSet inner = BitSet.valueOf(within);
    List<Cell> cells = new ArrayList<>();
    for (int row = inner.nextClearBit(0); row < segment.rows(); row = inner.nextClearBit(row + 1)) {
      Checkpoint.poll();
      Box box = SegmentIndex.box(segment, row);
      if (isWide(box) || box.isEmpty() || !own.intersects(box)) {
        continue;
      }
      if (segment.form(row) == SpatialForm.GIANT) {
        cells.addAll(ofGiant(row, box).cells());
      } else if (!ofGiants && segment.form(row) == SpatialForm.ORDINARY) {
        cells.addAll(Cell.covering(box.intersection(extent), DETAIL));
      }
    }
    return KeyRanges.of(cells).minus(own).coarsen(MOST_RANGES);
  }

  /**
   * A fragment's cell is the largest that has few edges. So a giant that pokes into a cell as large
   * as a country has all of that cell in its footprint, and its box must bound it.
   */
  KeyRanges ofGiant(int row, Box box) {
    KeyRanges around = KeyRanges.of(Cell.covering(box.intersection(extent), GIANT_DETAIL));
    return segment.footprint(row).intersection(around);
  }

  boolean isWide(Box box) {
    return box.margin() > WIDE * extent.margin();
  }
}
