package org.geoquilt.metadata;

import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * A snapshot, with how it is stored.
 *
 * @param pages by number; an empty page is left out
 */
record CatalogVersion(
    CatalogProto.Root root,
    Snapshot snapshot,
    Map<Integer, CatalogPage> pages,
    ChunkedEntry<Layout, Tile> layout) {
  static CatalogVersion of(
      CatalogProto.Root root,
      Namespace namespace,
      Map<Integer, CatalogPage> pages,
      ChunkedEntry<Layout, Tile> layout) {
    Instant time = Instant.EPOCH.plus(root.getCommittedMicros(), ChronoUnit.MICROS);
    Snapshot snapshot = new Snapshot(root.getVersion(), time, namespace.settled(), layout.value());
    return new CatalogVersion(root, snapshot, Map.copyOf(pages), layout);
  }

  long number() {
    return snapshot.version();
  }

  Set<Long> chunkIds() {
    return Stream.concat(layout.chunkIds(), pages.values().stream().flatMap(CatalogPage::chunkIds))
        .collect(toSet());
  }
}
