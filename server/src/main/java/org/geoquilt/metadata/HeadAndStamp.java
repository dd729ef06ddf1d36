package org.geoquilt.metadata;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.MetadataStore;

/**
 * What every statement needs of the catalog, read in one round trip: the head, and the stamp of the
 * {@link UserStore}. Thread-safe.
 */
final class HeadAndStamp {
  private static final List<String> PATHS = List.of(CatalogEntries.HEAD, UserStore.STAMP);

  /**
   * A reading that shows all that had ended when its caller arrived.
   *
   * @param arrival the caller's place among all
   */
  private record Result(long arrival, MetadataStore.Reading reading) {}

  private final MetadataStore store;
  private final VersionReader versions;
  private final AtomicLong arrivals = new AtomicLong();

  /** The latest arrival's result is kept, since it shows all that any earlier caller must see. */
  private final AtomicReference<Result> last = new AtomicReference<>();

  HeadAndStamp(MetadataStore store, VersionReader versions) {
    this.store = store;
    this.versions = versions;
  }

  /** Returns a head that shows every commit that ended before this call, if that needs no write. */
  Optional<CatalogProto.Root> tryReadLatest() {
    long arrival = arrivals.incrementAndGet();
    long seen = versions.highestSeen();
    return store
        .tryReadLatest(PATHS, Optional.ofNullable(last.get()).map(Result::reading))
        .map(reading -> note(arrival, seen, reading));
  }

  /** Does the same by a transaction, after which reads see all that came before. */
  CatalogProto.Root readAfter(Runnable transaction) {
    long arrival = arrivals.incrementAndGet();
    transaction.run();
    long seen = versions.highestSeen();
    return note(arrival, seen, new MetadataStore.Reading(store.position(), store.readAll(PATHS)));
  }

  private CatalogProto.Root note(long arrival, long seen, MetadataStore.Reading reading) {
    MetadataStore.Entry entry = reading.entries().getFirst().orElseThrow(VersionReader::noCatalog);
    var head = CatalogEntries.decode(CatalogEntries.HEAD, entry, CatalogProto.Root.parser());
    VersionReader.notBefore(seen, head);
    last.updateAndGet(
        old -> old != null && old.arrival > arrival ? old : new Result(arrival, reading));
    return head.value();
  }

  /** Returns a stamp that shows every change that ended before any finished read began. */
  Optional<String> stamp() {
    return Optional.ofNullable(last.get())
        .flatMap(result -> result.reading.entries().getLast())
        .map(UserStore::stampIn);
  }
}
