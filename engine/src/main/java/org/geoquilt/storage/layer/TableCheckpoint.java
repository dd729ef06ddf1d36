package org.geoquilt.storage.layer;

/**
 * The controller's order to take a table's committed changes into synced layers, so that the
 * catalog can forget them. It is safe to obey however late.
 *
 * @param log may be abridged
 */
public record TableCheckpoint(ChangeLog log, VersionHorizon horizon) {
  /** An order for a table without history, of which no older version will be read. */
  public TableCheckpoint(ChangeLog log, long horizon) {
    this(log, VersionHorizon.at(horizon));
  }

  /** Combines this order with one that arrived before it, though it may have been given later. */
  TableCheckpoint after(TableCheckpoint last) {
    boolean isNewer = log.version() >= last.log.version() && log.floor() >= last.log.floor();
    return new TableCheckpoint(
        isNewer ? log : last.log,
        horizon.oldest() >= last.horizon.oldest() ? horizon : last.horizon);
  }
}
