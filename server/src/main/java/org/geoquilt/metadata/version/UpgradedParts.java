package org.geoquilt.metadata.version;

import java.util.List;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.storage.store.LegacyFormat;

/**
 * Keeps what format 1 knew of each part, which a change log does not. A worker of that release
 * checks its segments against it when it first starts with this one, however late that is.
 */
public final class UpgradedParts {
  private static final String PATH =
      CatalogEntries.escapedPath(CatalogEntries.NOTES, "upgraded-parts");

  private UpgradedParts() {}

  /** Given the last version of an earlier format, whose parts are all pending. */
  public static void write(CatalogEntries entries, Snapshot old) {
    List<Part> parts =
        old.tables().stream()
            .flatMap(table -> table.pending().stream())
            .filter(part -> part.nonce() == LegacyFormat.nonce(part.id()))
            .toList();
    if (!parts.isEmpty()) {
      entries.put(PATH, ChunkMessages.partRun(parts));
    }
  }

  public static List<Part> read(CatalogEntries entries) {
    return entries
        .value(PATH, CatalogProto.PartRun.parser())
        .map(ChunkMessages::parts)
        .orElse(List.of());
  }
}
