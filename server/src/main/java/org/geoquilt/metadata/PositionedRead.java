package org.geoquilt.metadata;

import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.metadata.zookeeper.MetadataStore;

/**
 * A cached read of the metadata store, which is repeated only when this client has since learned of
 * a later transaction. So it is as fresh as the client's last write or catch-up. Thread-safe.
 */
final class PositionedRead<T> {

  private record Result<T>(MetadataStore.Position before, T value) {}

  private final MetadataStore store;
  private volatile Result<T> last;

  PositionedRead(MetadataStore store) {
    this.store = store;
  }

  T get(Supplier<T> read) {
    Optional<MetadataStore.Position> now = store.position();
    Result<T> known = last;
    if (known != null && now.equals(Optional.of(known.before))) {
      return known.value;
    }
    T value = read.get();
    now.ifPresent(before -> last = new Result<>(before, value));
    return value;
  }
}
