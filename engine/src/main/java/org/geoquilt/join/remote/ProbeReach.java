package org.geoquilt.join.remote;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;

/**
 * Finds the keys at which probes may have matches.
 *
 * @param extent holds all rows of the side that is probed
 */
record ProbeReach(BatchIndex probes, Box extent, DerivedDataCache cache) {
  /** The key under which {@link #ofGiant} is cached. */
  private record GiantKeys(int row, Box box) {}

  KeyRanges of(int[] some) {
    List<Cell> cells = new ArrayList<>();
    KeyRanges ofGiants = KeyRanges.NONE;
    for (int probe : some) {
      if (isGiant(probe)) {
        ofGiants = ofGiants.union(ofGiant(probe));
      } else {
        cells.addAll(Cell.covering(probes.reach(probe).intersection(extent), SegmentBorder.DETAIL));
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
        () -> border().ofGiant(row, box),
        keys -> 2L * Long.BYTES * keys.size());
  }

  /** Whether the probe is a giant such as a coast, which reaches far too many rows to copy. */
  boolean isWideGiant(int probe) {
    return isGiant(probe) && border().isWide(probes.reach(probe));
  }

  /** The probes must be stored. */
  SegmentBorder border() {
    return new SegmentBorder(segment(), extent, cache);
  }

  private boolean isGiant(int probe) {
    return probes.form(probe) == SpatialForm.GIANT;
  }

  private Segment segment() {
    return probes.stored.segment;
  }
}
