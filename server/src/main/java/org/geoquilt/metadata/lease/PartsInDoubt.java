package org.geoquilt.metadata.lease;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Collection;
import java.util.List;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;

/**
 * The parts that only a history which a forced recovery gave up may have committed. They may hold
 * the last copy of its rows, so they are not collected. A part leaves their number once this
 * history is known to have committed it, or an administrator has given up the lost commits.
 */
public final class PartsInDoubt {
  private static final String PATH =
      CatalogEntries.escapedPath(CatalogEntries.NOTES, "surviving-parts");

  /** This entry counts the forced recoveries whose lost commits nobody wants back. */
  private static final String FORGOTTEN =
      CatalogEntries.escapedPath(CatalogEntries.NOTES, "forgotten-recoveries");

  private final CatalogEntries entries;

  public PartsInDoubt(CatalogEntries entries) {
    this.entries = entries;
  }

  public RangeSet<Long> ids() {
    CatalogProto.Identity identity = identity();
    long forgotten = identity.getRecoveries() == 0 ? 0 : entries.number(FORGOTTEN).orElse(0L);
    RangeSet<Long> ids = TreeRangeSet.create(ForcedRecoveries.skippedIds(identity, forgotten));
    if (!ids.isEmpty()) {
      survivors().getIdsList().forEach(id -> ids.remove(Range.closedOpen(id, id + 1)));
    }
    return ids;
  }

  /**
   * Records that this history has committed these parts. Of two calls at once, one may be lost,
   * which only keeps its parts.
   */
  public void resolve(Collection<Long> committed) {
    List<Long> resolved =
        committed.isEmpty() ? List.of() : committed.stream().filter(ids()::contains).toList();
    if (!resolved.isEmpty()) {
      entries.put(PATH, survivors().toBuilder().addAllIds(resolved).build());
    }
  }

  /** Gives up the parts of all forced recoveries so far. A later one keeps its own again. */
  public void forget() {
    entries.put(FORGOTTEN, CatalogEntries.scalar(identity().getRecoveries()));
  }

  private CatalogProto.Identity identity() {
    return entries.value(CatalogEntries.TOP, CatalogProto.Identity.parser()).orElseThrow();
  }

  private CatalogProto.PartIds survivors() {
    return entries
        .value(PATH, CatalogProto.PartIds.parser())
        .orElse(CatalogProto.PartIds.getDefaultInstance());
  }
}
