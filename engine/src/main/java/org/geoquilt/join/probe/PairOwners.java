package org.geoquilt.join.probe;

import java.util.BitSet;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.index.ReferencePoint;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * Tells which pairs of stored shapes have their {@link ReferencePoint}s among some keys. That point
 * lies in both boxes, so only a pair whose boxes both cross the keys' border needs to be read.
 */
final class PairOwners {
  /** Reading so many probes' boxes costs less than placing a large segment's among new keys. */
  private static final int FEW_BOXES = 512;

  private final StoredColumn probes;
  private final Segment side;
  private final KeyRanges keys;
  private final BitSet giantProbes;
  private final BitSet giantRows;
  private final Rows ofSide;
  private Rows ofProbes;
  private int boxesRead;

  /** Of the last probe that was read, since a probe's pairs mostly come together. */
  private int lastProbe = -1;

  private Box lastBox;

  private record Rows(long[] within, long[] meeting) {
    Rows(DerivedData derived, KeyRanges keys) {
      this(derived.shapesWithin(keys), derived.rowsMeeting(keys));
    }
  }

  /** For the side's own keys. A feed brings many small segments, each with other keys. */
  PairOwners(StoredColumn probes, SegmentScan side) {
    this(probes, side, side.ranges, false);
  }

  /** For keys that many tasks ask about. */
  PairOwners(StoredColumn probes, SegmentScan side, KeyRanges keys) {
    this(probes, side, keys, true);
  }

  private PairOwners(StoredColumn probes, SegmentScan side, KeyRanges keys, boolean keysRecur) {
    this.probes = probes;
    this.side = side.segment;
    this.keys = keys;
    giantProbes = probes.table.derived(probes.segment).giants();
    DerivedData shapes = this.side.onlyPoints() ? null : side.table.derived(this.side);
    giantRows = shapes == null ? null : shapes.giants();
    ofSide = shapes == null ? null : new Rows(shapes, keys);
    ofProbes = keysRecur ? new Rows(probes.table.derived(probes.segment), keys) : null;
  }

  static boolean has(long[] bits, int row) {
    return row / Long.SIZE < bits.length && (bits[row / Long.SIZE] >>> row & 1) != 0;
  }

  /** Whether both are ordinary shapes. They must intersect. */
  boolean hasReferencePoint(int probe, int row) {
    return ofSide != null && !giantProbes.get(probes.rows[probe]) && !giantRows.get(row);
  }

  boolean ownsReferencePoint(int probe, int row) {
    int own = probes.rows[probe];
    if (has(ofSide.within, row) || (ofProbes != null && has(ofProbes.within, own))) {
      return true;
    } else if (!has(ofSide.meeting, row) || (ofProbes != null && !has(ofProbes.meeting, own))) {
      return false;
    } else if (probe != lastProbe) {
      if (ofProbes == null && ++boxesRead == FEW_BOXES) {
        ofProbes = new Rows(probes.table.derived(probes.segment), keys);
      }
      lastProbe = probe;
      lastBox = SegmentIndex.box(probes.segment, own);
    }
    return keys.contains(ReferencePoint.keyOf(lastBox, SegmentIndex.box(side, row)));
  }
}
