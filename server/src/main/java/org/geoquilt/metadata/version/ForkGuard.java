package org.geoquilt.metadata.version;

import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;

/**
 * Keeps a node that has read commits which were then lost from reading on, even if others have
 * already given their numbers to new versions. The servers take clients for a moment before a
 * forced recovery is recorded, and a load of that node must not commit meanwhile. Thread-safe.
 */
final class ForkGuard {
  /** The store cannot go back within one session and one leader's term. */
  private record Era(long session, long term) {}

  private final CatalogEntries entries;
  private volatile Era checked;

  ForkGuard(CatalogEntries entries) {
    this.entries = entries;
  }

  /** Fails with 58000 if the store has another version under the number of this known one. */
  void requireAncestor(Optional<CatalogVersion> known) {
    Optional<Era> era = entries.store().position().map(ForkGuard::eraOf);
    if (era.equals(Optional.ofNullable(checked))) {
      return;
    }
    if (known.filter(this::isReplaced).isPresent()) {
      throw wentBack("to before version " + known.get().number());
    }
    era.ifPresent(now -> checked = now);
  }

  private static Era eraOf(MetadataStore.Position position) {
    return new Era(position.session(), position.transaction() >>> Integer.SIZE);
  }

  private boolean isReplaced(CatalogVersion known) {
    String path = CatalogEntries.path(CatalogEntries.VERSIONS, known.number());
    return entries
        .value(path, CatalogProto.Root.parser())
        .filter(stored -> stored.getAuthor() != known.root().getAuthor())
        .isPresent();
  }

  static SqlException wentBack(String how) {
    return new SqlException(
        SqlState.UNAVAILABLE,
        "the catalog went back " + how,
        "Restore the coordinators' newest directories.",
        null);
  }
}
