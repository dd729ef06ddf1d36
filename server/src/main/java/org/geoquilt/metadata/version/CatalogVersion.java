package org.geoquilt.metadata.version;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Streams;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Revision;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * A snapshot, with how it is stored.
 *
 * @param pages by number; an empty page is left out
 */
public record CatalogVersion(
    CatalogProto.Root root,
    Snapshot snapshot,
    Map<Integer, CatalogPage> pages,
    ChunkedEntry<Layout, Tile> layout,
    Optional<ChunkedEntry<History, Revision>> history) {
  static CatalogVersion of(
      CatalogProto.Root root,
      Namespace namespace,
      Map<Integer, CatalogPage> pages,
      ChunkedEntry<Layout, Tile> layout,
      Optional<ChunkedEntry<History, Revision>> history) {
    Instant time = Instant.EPOCH.plus(root.getCommittedMicros(), ChronoUnit.MICROS);
    Snapshot snapshot =
        new Snapshot(
            root.getVersion(),
            time,
            namespace.settled(),
            layout.value(),
            history.map(ChunkedEntry::value).orElse(History.NONE),
            root.hasRightsSince() ? root.getRightsSince() : root.getVersion(),
            root.getTimeline());
    return new CatalogVersion(root, snapshot, Map.copyOf(pages), layout, history);
  }

  long number() {
    return snapshot.version();
  }

  public Set<Long> chunkIds() {
    return Streams.concat(
            layout.chunkIds(),
            history.stream().flatMap(ChunkedEntry::chunkIds),
            pages.values().stream().flatMap(CatalogPage::chunkIds))
        .collect(toSet());
  }
}
