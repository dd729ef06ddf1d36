package org.geoquilt.catalog;

import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.write.FootprintBuilder;
import org.geoquilt.storage.write.PartFacts;

/**
 * An immutable set of one table's rows: what a load added, or what it deleted. Workers hold it as
 * segments.
 *
 * @param id never used again, in any table
 * @param nonce as in {@code PartIdentity}
 * @param tombstones whether it names rows of other parts that are deleted
 * @param footprint a few ranges, outside which none of its rows is present
 */
public record Part(
    long id,
    long nonce,
    boolean tombstones,
    long rows,
    KeyRanges footprint,
    GeometrySummary geometry) {
  /** One that no catalog will list, and that needs no nonce. */
  public Part(
      long id, boolean tombstones, long rows, KeyRanges footprint, GeometrySummary geometry) {
    this(id, 0, tombstones, rows, footprint, geometry);
  }

  public static Part of(long id, long nonce, boolean tombstones, PartFacts facts) {
    KeyRanges footprint = FootprintBuilder.around(facts.footprint());
    return new Part(id, nonce, tombstones, facts.rows(), footprint, facts.geometry());
  }

  /** Returns the part with a narrower footprint. None of its rows may lie at these keys. */
  public Part avoiding(KeyRanges keys) {
    return new Part(id, nonce, tombstones, rows, footprint.minus(keys), geometry);
  }

  public PartRef ref() {
    return new PartRef(id, nonce, tombstones, footprint);
  }
}
