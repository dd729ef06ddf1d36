package org.geoquilt.metadata;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.metadata.ListChunking.Chunk;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Copy-on-write: works out the entries that store a version, sharing every chunk it can with the
 * one before. They are created in one transaction, unless some must be {@link EarlyChunks}.
 */
final class VersionWriter {
  /** About 16 KiB. */
  private static final int TILES_PER_CHUNK = 512;

  /** Few, because every load rewrites the last chunk. */
  private static final int PARTS_PER_CHUNK = 32;

  /** Larger rules or statistics have a chunk of their own, so that not every load writes them. */
  private static final int MOST_INLINE_BYTES = 4 << 10;

  private final List<StoreOperation> operations = new ArrayList<>();
  private final CatalogVersion version;
  private final CatalogProto.Root root;

  /** The first version. */
  VersionWriter() {
    version = CatalogVersion.of(0, List.of(), store(Layout.UNPLACED, List.of()));
    root = storeRoot(Set.of());
  }

  VersionWriter(CatalogVersion base, Snapshot next) {
    Map<Long, ChunkedEntry<Table, Part>> before = new HashMap<>();
    base.tables().forEach(table -> before.put(table.value().id(), table));
    List<ChunkedEntry<Table, Part>> tables = new ArrayList<>();
    for (Table table : next.tables()) {
      ChunkedEntry<Table, Part> old = before.get(table.id());
      boolean same = old != null && old.value().equals(table);
      tables.add(
          same ? old : store(table, old == null ? new ChunkedEntry<>(0, table, List.of()) : old));
    }
    ChunkedEntry<Layout, Tile> layout = base.layout();
    if (!layout.value().equals(next.layout())) {
      layout = store(next.layout(), layout.chunks());
    }
    version = CatalogVersion.of(base.number() + 1, tables, layout);
    root = storeRoot(base.chunkIds());
  }

  CatalogVersion version() {
    return version;
  }

  CatalogProto.Root root() {
    return root;
  }

  /** All but the change of the head. */
  List<StoreOperation> operations() {
    return List.copyOf(operations);
  }

  private ChunkedEntry<Table, Part> store(Table table, ChunkedEntry<Table, Part> old) {
    List<Chunk<Part>> runs =
        ListChunking.cut(
            table.parts(),
            old.chunks(),
            PARTS_PER_CHUNK,
            parts -> new Chunk<>(storeChunk(ChunkMessages.partRun(parts)), parts));
    Optional<Chunk<TableRule>> rules =
        storeIfLarge(table.rules(), old.rules(), ChunkMessages::ruleRun);
    Optional<Chunk<TableStatistics>> statistics =
        storeIfLarge(
            List.of(table.statistics()),
            old.statistics(),
            one -> ChunkMessages.message(one.getFirst()));
    CatalogProto.TableIndex.Builder index =
        ChunkMessages.tableIndex(table, idsOf(runs)).toBuilder();
    rules.ifPresent(apart -> index.clearRules().addRulesBuilder().setRun(apart.id()));
    statistics.ifPresent(apart -> index.clearStatistics().setStatisticsChunk(apart.id()));
    return new ChunkedEntry<>(storeChunk(index.build()), table, runs, rules, statistics);
  }

  private <T> Optional<Chunk<T>> storeIfLarge(
      List<T> elements, Optional<Chunk<T>> old, Function<List<T>, MessageLite> encode) {
    if (old.isPresent() && old.get().elements().equals(elements)) {
      return old;
    }
    return Optional.of(encode.apply(elements))
        .filter(message -> message.getSerializedSize() > MOST_INLINE_BYTES)
        .map(message -> new Chunk<>(storeChunk(message), elements));
  }

  private ChunkedEntry<Layout, Tile> store(Layout layout, List<Chunk<Tile>> old) {
    List<Chunk<Tile>> runs =
        ListChunking.cut(
            layout.tiles(),
            old,
            TILES_PER_CHUNK,
            tiles -> new Chunk<>(storeChunk(ChunkMessages.tileRun(tiles)), tiles));
    long id = storeChunk(CatalogProto.LayoutIndex.newBuilder().addAllTileRuns(idsOf(runs)).build());
    return new ChunkedEntry<>(id, layout, runs);
  }

  private static <T> List<Long> idsOf(List<Chunk<T>> chunks) {
    return chunks.stream().map(Chunk::id).toList();
  }

  private long storeChunk(MessageLite value) {
    long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    operations.add(
        new StoreOperation.Create(
            CatalogEntries.path(CatalogEntries.CHUNKS, id), CatalogEntries.encode(value), false));
    return id;
  }

  private CatalogProto.Root storeRoot(Set<Long> earlierChunks) {
    Set<Long> used = version.chunkIds();
    CatalogProto.Root stored =
        CatalogProto.Root.newBuilder()
            .setVersion(version.number())
            .setAuthor(ThreadLocalRandom.current().nextLong())
            .addAllTables(version.tableIds())
            .setLayout(version.layout().id())
            .addAllDropped(earlierChunks.stream().filter(id -> !used.contains(id)).toList())
            .build();
    String path = CatalogEntries.path(CatalogEntries.VERSIONS, version.number());
    operations.add(new StoreOperation.Create(path, CatalogEntries.encode(stored), false));
    return stored;
  }
}
