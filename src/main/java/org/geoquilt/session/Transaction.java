package org.geoquilt.session;

import java.time.Instant;
import java.util.Optional;
import org.geoquilt.catalog.Pin;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.load.Load;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/**
 * One transaction's hold on the cluster: nothing while it only reads, and from its first write a
 * pinned snapshot and a load. Under REPEATABLE READ the snapshot is pinned at its first read.
 */
final class Transaction implements AutoCloseable {
  private final Services services;
  private final Settings settings;
  private final Instant started = Instant.now();

  private Pin pin;
  private Load load;
  private boolean changesRows;

  Transaction(Services services, Settings settings) {
    this.services = services;
    this.settings = settings;
  }

  Instant started() {
    return started;
  }

  /** Whether its statements read {@link #definitions} and {@link #contents}, and not the latest. */
  boolean hasOwnSnapshot() {
    return pin != null || settings.get(Setting.ISOLATION).equalsIgnoreCase("repeatable read");
  }

  /** Its tables, for looking up names: rows that it has written may be missing. */
  Snapshot definitions() {
    Snapshot base = pinned();
    return load == null ? base : new Snapshot(base.version(), load.tables(), base.layout());
  }

  /** Its tables with all its own changes, which this sends to the workers. */
  Snapshot contents() {
    return load == null ? pinned() : load.snapshot();
  }

  /** The load, for a statement that creates or drops tables. */
  Load load(String command) {
    requireWritable(command);
    if (load == null) {
      load = services.loader().begin(pinned(), settings.loadLabel());
    }
    return load;
  }

  /** For a command that commits by itself, and so could not be rolled back with the rest. */
  void requireUnused(String command, boolean inBlock) {
    requireWritable(command);
    if (inBlock || load != null) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, command + " cannot run inside a transaction block");
    }
  }

  private void requireWritable(String command) {
    if (Setting.isOn(settings.get(Setting.READ_ONLY))) {
      throw new SqlException(
          SqlState.READ_ONLY_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  /** The load, for a statement that adds or removes rows. */
  Load loadOfRows(String command) {
    Load begun = load(command);
    changesRows = true;
    return begun;
  }

  /** Whether it is a load in the sense of {@code geoquilt.load_label}. */
  boolean changesRows() {
    return changesRows;
  }

  /** Empty if there was nothing to commit. The label may be null. */
  Optional<Load.Outcome> commit(String label, Load.KeySearch keys) {
    return load == null ? Optional.empty() : Optional.of(load.commit(label, keys));
  }

  private Snapshot pinned() {
    if (pin == null) {
      pin = services.catalog().pin();
    }
    return pin.snapshot();
  }

  /** Aborts whatever has not been committed. */
  @Override
  public void close() {
    try (Pin _ = pin;
        Load _ = load) {
      pin = null;
      load = null;
    }
  }
}
