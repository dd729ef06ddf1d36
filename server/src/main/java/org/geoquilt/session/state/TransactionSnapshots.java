package org.geoquilt.session.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.SnapshotPin;

/**
 * The committed versions that a transaction reads: one at a time, pinned when it is first needed,
 * and exchanged for the latest when it is needed after it has been {@link #outdate outdated}.
 */
final class TransactionSnapshots implements AutoCloseable {
  private final Supplier<SnapshotPin> latest;
  private final Consumer<Snapshot> onPin;

  private final Map<Long, SnapshotPin> exported = new HashMap<>();
  private SnapshotPin pin;
  private boolean outdated;

  /** {@code onPin} is given each new snapshot, and may throw. */
  TransactionSnapshots(Supplier<SnapshotPin> latest, Consumer<Snapshot> onPin) {
    this.latest = latest;
    this.onPin = onPin;
  }

  Snapshot current() {
    if (pin == null || outdated) {
      adopt(latest.get());
    }
    return pin.snapshot();
  }

  void adopt(SnapshotPin next) {
    try (SnapshotPin _ = pin) {
      pin = next;
      outdated = false;
      onPin.accept(next.snapshot());
    }
  }

  void outdate() {
    outdated = true;
  }

  /** Nothing if none has been needed since the last {@link #release}. */
  Optional<SnapshotPin> pinned() {
    return Optional.ofNullable(pin);
  }

  /** The current one's version, which stays pinned to the end. */
  long export() {
    long version = current().version();
    exported.computeIfAbsent(version, _ -> pin.share());
    return version;
  }

  void release() {
    pinned().ifPresent(SnapshotPin::close);
    pin = null;
  }

  @Override
  public void close() {
    release();
    exported.values().forEach(SnapshotPin::close);
  }
}
