package org.geoquilt.session.state;

import java.util.function.Consumer;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;

/** Exports one transaction's snapshot, or imports another's, as a parallel dump does. */
public final class SnapshotSharing {
  private final Transaction transaction;
  private final Catalog catalog;
  private final TransactionSnapshots snapshots;

  SnapshotSharing(Transaction transaction, Catalog catalog, TransactionSnapshots snapshots) {
    this.transaction = transaction;
    this.catalog = catalog;
    this.snapshots = snapshots;
  }

  /** Returns a name by which others, at any gateway, can share its snapshot while it is open. */
  public String exportSnapshot() {
    return new SnapshotName(snapshots.export(), transaction.started())
        .text(catalog.users().known().secret());
  }

  /**
   * Takes over an exported snapshot, and with it the time that {@code now()} gives. The check may
   * throw to refuse it.
   */
  public void importSnapshot(String name, Consumer<Snapshot> check) {
    if (snapshots.pinned().isPresent()) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, "SET TRANSACTION SNAPSHOT must be called before any query");
    } else if (!transaction.isRepeatable()) {
      throw SqlException.unsupported("importing a snapshot at any level but REPEATABLE READ");
    }
    transaction.access().confirm();
    SnapshotName exported = SnapshotName.parse(name, catalog.users().known().secret());
    try (SnapshotPin imported =
        catalog.pin(exported.version()).orElseThrow(() -> SnapshotName.invalid(name))) {
      check.accept(imported.snapshot());
      snapshots.adopt(imported.share());
    }
    transaction.setStarted(exported.started());
  }
}
