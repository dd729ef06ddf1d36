package org.geoquilt.metadata;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/** A snapshot, with how it is stored. */
record CatalogVersion(
    Snapshot snapshot, List<ChunkedEntry<Table, Part>> tables, ChunkedEntry<Layout, Tile> layout) {
  static CatalogVersion of(
      long number, List<ChunkedEntry<Table, Part>> tables, ChunkedEntry<Layout, Tile> layout) {
    List<Table> values = tables.stream().map(ChunkedEntry::value).toList();
    return new CatalogVersion(new Snapshot(number, values, layout.value()), tables, layout);
  }

  long number() {
    return snapshot.version();
  }

  /** Its number alone does not identify it, since a recovered catalog may use that again. */
  boolean isStoredLike(CatalogVersion other) {
    return number() == other.number()
        && layout.id() == other.layout.id()
        && tableIds().equals(other.tableIds());
  }

  List<Long> tableIds() {
    return tables.stream().map(ChunkedEntry::id).toList();
  }

  Set<Long> chunkIds() {
    return Stream.concat(layout.chunkIds(), tables.stream().flatMap(ChunkedEntry::chunkIds))
        .collect(toSet());
  }
}
