package org.geoquilt.catalog;

import java.util.List;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.store.PartRef;
import org.geoquilt.storage.write.FootprintBuilder;
import org.geoquilt.storage.write.PartFacts;

/**
 * An immutable set of one table's rows: what a load added, what it deleted, or several earlier
 * parts merged. Workers hold it as segments.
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

  /** What some parts become. Tombstones are applied, unless there is nothing else. */
  public static Part merging(List<Part> sources, long id) {
    List<Part> live = sources.stream().filter(part -> !part.tombstones()).toList();
    List<Part> kept = live.isEmpty() ? sources : live;
    PartFacts all = kept.stream().map(Part::facts).reduce(PartFacts.NONE, PartFacts::merge);
    return of(
        id,
        PartRef.mergedNonce(sources.stream().map(Part::ref).toList()),
        live.isEmpty(),
        new PartFacts(all.rows() - (rows(sources) - all.rows()), all.footprint(), all.geometry()));
  }

  public static Part of(long id, long nonce, boolean tombstones, PartFacts facts) {
    KeyRanges footprint = FootprintBuilder.around(facts.footprint());
    return new Part(id, nonce, tombstones, facts.rows(), footprint, facts.geometry());
  }

  private PartFacts facts() {
    return new PartFacts(rows, footprint, geometry);
  }

  private static long rows(List<Part> parts) {
    return parts.stream().mapToLong(Part::rows).sum();
  }

  public PartRef ref() {
    return new PartRef(id, nonce, tombstones, footprint);
  }
}
