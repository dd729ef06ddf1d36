package org.geoquilt.bench.peak;

import java.util.Map;
import java.util.Set;

/**
 * What one snapshot held of some writes.
 *
 * @param writes those that were looked for
 * @param digests of the rows that were found; a key without rows is absent
 * @param begun the snapshot was taken after this time, in seconds of the run
 * @param ended and before this one
 */
record Observation(
    Set<Write> writes, Map<DigestKey, RowDigest> digests, double begun, double ended) {
  /** What a digest is of. */
  enum Part {
    /** One sighting, by its id. */
    ROW,
    /** The sightings of a load of the feed, by its number. */
    FEED_SIGHTINGS,
    /** The burn of a load of the feed, by its number. */
    FEED_BURN,
    /** A late load, by its number. */
    LATE_ROWS
  }

  /** Names a digest. */
  record DigestKey(Part part, long number) {}

  RowDigest digest(Part part, long number) {
    return digests.getOrDefault(new DigestKey(part, number), RowDigest.EMPTY);
  }
}
