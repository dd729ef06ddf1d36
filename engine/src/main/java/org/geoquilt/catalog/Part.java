package org.geoquilt.catalog;

import java.util.List;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.store.PartRef;
import org.geoquilt.storage.write.FootprintBuilder;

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
    return new Part(
        id,
        PartRef.mergedNonce(sources.stream().map(Part::ref).toList()),
        live.isEmpty(),
        rows(kept) - (rows(sources) - rows(kept)),
        FootprintBuilder.around(
            kept.stream().map(Part::footprint).reduce(KeyRanges.NONE, KeyRanges::union)),
        kept.stream().map(Part::geometry).reduce(GeometrySummary.NONE, GeometrySummary::merge));
  }

  private static long rows(List<Part> parts) {
    return parts.stream().mapToLong(Part::rows).sum();
  }

  public PartRef ref() {
    return new PartRef(id, nonce, tombstones, footprint);
  }
}
