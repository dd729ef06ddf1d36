package org.geoquilt.metadata;

import com.google.common.collect.Lists;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.VersionReader;

/**
 * Reads the older versions for a {@link Retention}. Several jobs of the controller ask for nearly
 * the same ones every few seconds, so the last answer is kept while there is memory for it.
 * Thread-safe.
 */
final class RetainedVersions {
  /** A root has up to some tens of kilobytes. */
  private static final int ROOTS_PER_REQUEST = 32;

  /** A number alone does not identify a version, since a recovered catalog may use it again. */
  private record Key(long version, long author) {}

  private final CatalogEntries entries;
  private final VersionReader versions;
  private volatile SoftReference<Map<Key, Snapshot>> last = new SoftReference<>(null);

  RetainedVersions(CatalogEntries entries, VersionReader versions) {
    this.entries = entries;
    this.versions = versions;
  }

  /** Returns the parts of the versions that are still kept, from the oldest to the latest. */
  List<Snapshot> from(long oldest, Snapshot latest) {
    List<String> paths =
        entries.numbers(CatalogEntries.VERSIONS).stream()
            .filter(version -> version >= oldest && version < latest.version())
            .map(version -> CatalogEntries.path(CatalogEntries.VERSIONS, version))
            .toList();
    Map<Key, Snapshot> known = Objects.requireNonNullElse(last.get(), Map.of());
    Map<Key, Snapshot> found = new HashMap<>();
    List<Snapshot> snapshots = new ArrayList<>();
    for (List<String> some : Lists.partition(paths, ROOTS_PER_REQUEST)) {
      for (CatalogProto.Root root : entries.values(some, CatalogProto.Root.parser())) {
        Key key = new Key(root.getVersion(), root.getAuthor());
        Optional.ofNullable(known.get(key))
            .or(() -> versions.read(root).map(each -> Retention.partsOf(each.snapshot(), latest)))
            .ifPresent(
                parts -> {
                  found.put(key, parts);
                  snapshots.add(parts);
                });
      }
    }
    last = new SoftReference<>(found);
    snapshots.add(latest);
    return snapshots;
  }
}
