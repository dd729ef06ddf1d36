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
  private final StoredColumn probes;
  private final Segment side;
  private final KeyRanges keys;
  private final Rows ofProbes;
  private final Rows ofSide;

  /** Of the last probe that was read, since a probe's pairs mostly come together. */
  private int lastProbe = -1;

  private Box lastBox;

  private record Rows(BitSet giants, long[] within, long[] meeting) {
    Rows(DerivedData derived, KeyRanges keys) {
      this(derived.giants(), derived.shapesWithin(keys), derived.rowsMeeting(keys));
    }
  }

  PairOwners(StoredColumn probes, SegmentScan side, KeyRanges keys) {
    this.probes = probes;
    this.side = side.segment;
    this.keys = keys;
    ofProbes = new Rows(probes.table.derived(probes.segment), keys);
    ofSide = this.side.onlyPoints() ? null : new Rows(side.table.derived(this.side), keys);
  }

  static boolean has(long[] bits, int row) {
    return row / Long.SIZE < bits.length && (bits[row / Long.SIZE] >>> row & 1) != 0;
  }

  /** Whether both are ordinary shapes. They must intersect. */
  boolean hasReferencePoint(int probe, int row) {
    return ofSide != null && !ofProbes.giants.get(probes.rows[probe]) && !ofSide.giants.get(row);
  }

  boolean ownsReferencePoint(int probe, int row) {
    int own = probes.rows[probe];
    if (has(ofProbes.within, own) || has(ofSide.within, row)) {
      return true;
    } else if (!has(ofProbes.meeting, own) || !has(ofSide.meeting, row)) {
      return false;
    } else if (probe != lastProbe) {
      lastProbe = probe;
      lastBox = SegmentIndex.box(probes.segment, own);
    }
    return keys.contains(ReferencePoint.keyOf(lastBox, SegmentIndex.box(side, row)));
  }
}
