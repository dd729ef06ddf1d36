package org.geoquilt.cluster.write.quorum;

import java.util.List;
import org.geoquilt.catalog.Part;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.write.WriteReceipt;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.storage.write.Spool;

/** A part that no version names yet, as the catalog will list it, and where its rows are. */
public sealed interface StagedPart {
  Part part();

  /** In the gateway's own sorted runs. */
  record Sorted(Part part, PartSorter sorter) implements StagedPart {}

  /** In the spools of the workers that made them. */
  record Spooled(Part part, PartIdentity identity, List<WriteReceipt.Rows> shares)
      implements StagedPart {
    /** Those that may have a row that is present at these keys. */
    List<Spool> spoolsFor(KeyRanges keys) {
      return shares.stream()
          .filter(share -> share.facts().footprint().intersects(keys))
          .map(WriteReceipt.Rows::spool)
          .toList();
    }
  }

  /** Only in segments, which a quorum had synced when its statement ended. */
  record Stored(Part part) implements StagedPart {}
}
