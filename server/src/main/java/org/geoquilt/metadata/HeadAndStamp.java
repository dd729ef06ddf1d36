package org.geoquilt.metadata;

import java.util.List;
import java.util.Optional;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;

/**
 * What every statement needs of the catalog, read in one round trip: the head, and the stamp of the
 * {@link UserStore}. The read is repeated only when this client has since learned of a later
 * transaction. So it is as fresh as the client's last write or catch-up.
 */
final class HeadAndStamp {
  private static final List<String> PATHS = List.of(CatalogEntries.HEAD, UserStore.STAMP);

  private record Result(
      Optional<MetadataStore.Position> before, CatalogProto.Root head, Optional<String> stamp) {}

  private final MetadataStore store;
  private final VersionReader versions;
  private volatile Result last;

  HeadAndStamp(MetadataStore store, VersionReader versions) {
    this.store = store;
    this.versions = versions;
  }

  /** Returns the head. It is for one thread at a time, so that the stamp never goes back. */
  CatalogProto.Root readHead() {
    Optional<MetadataStore.Position> now = store.position();
    if (last == null || now.isEmpty() || !now.equals(last.before)) {
      long seen = versions.highestSeen();
      List<Optional<MetadataStore.Entry>> read = store.readAll(PATHS);
      MetadataStore.Entry head = read.getFirst().orElseThrow(VersionReader::noCatalog);
      var root = CatalogEntries.decode(CatalogEntries.HEAD, head, CatalogProto.Root.parser());
      last =
          new Result(
              now,
              VersionReader.notBefore(seen, root).value(),
              read.getLast().map(UserStore::stampIn));
    }
    return last.head;
  }

  /** Returns the stamp that was read with the last head. Any thread may ask. */
  Optional<String> stamp() {
    return Optional.ofNullable(last).flatMap(Result::stamp);
  }
}
