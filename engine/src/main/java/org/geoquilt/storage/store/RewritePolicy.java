package org.geoquilt.storage.store;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.Segment;

/**
 * A garbage threshold: decides whether rows that have moved away are worth a rewrite. In a large
 * cluster any move takes a tile or two from nearly every worker. If each then rewrote all that it
 * has, and lost its join indexes, a move would cost as much as a load. So a large segment keeps a
 * small surplus, until more has gone or its part is merged.
 */
final class RewritePolicy {
  /** Rewriting this much takes about half a second. */
  private static final long SMALL_BYTES = 16 << 20;

  private static final double TOLERATED = 1.0 / 16;

  private RewritePolicy() {}

  /** Those of a part's segments that should go, once what they have in the kept ranges is safe. */
  static List<StoredSegment> worthRemoving(List<StoredSegment> segments, KeyRanges kept) {
    List<StoredSegment> excess =
        segments.stream().filter(stored -> !kept.contains(stored.segment().coverage())).toList();
    long bytes = segments.stream().mapToLong(StoredSegment::bytes).sum();
    double surplus = 0;
    KeyRanges unclaimed = kept;
    for (StoredSegment stored : segments) {
      surplus += bytesBeyond(stored, unclaimed);
      unclaimed = unclaimed.minus(stored.segment().coverage());
    }
    return bytes <= SMALL_BYTES || surplus > TOLERATED * bytes
        ? excess
        : excess.stream().filter(stored -> !kept.intersects(stored.segment().coverage())).toList();
  }

  /** An estimate, by where the rows have their homes. */
  private static double bytesBeyond(StoredSegment stored, KeyRanges kept) {
    Segment segment = stored.segment();
    if (!kept.intersects(segment.coverage())) {
      return (double) stored.bytes();
    }
    KeyRanges gone = segment.coverage().minus(kept);
    double rows = 0;
    for (int range = 0; range < gone.size(); range++) {
      rows += segment.firstRowFrom(gone.endKey(range)) - segment.firstRowFrom(gone.firstKey(range));
    }
    return rows / Math.max(1, segment.rows()) * (double) stored.bytes();
  }
}
