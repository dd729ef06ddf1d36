package org.geoquilt.metadata;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.MessageLite;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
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

  /** A longer page has a chunk of its own, so that the root stays small. */
  private static final int MOST_OBJECTS_IN_ROOT = 4;

  private final List<StoreOperation> operations = new ArrayList<>();
  private final CatalogVersion version;

  /** The first version. */
  VersionWriter() {
    ChunkedEntry<Layout, Tile> layout = store(Layout.UNPLACED, List.of());
    CatalogProto.Root root =
        storeRoot(CatalogProto.Root.newBuilder().setCommittedMicros(now()), Map.of(), layout);
    version = CatalogVersion.of(root, Namespace.EMPTY, Map.of(), layout);
  }

  VersionWriter(CatalogVersion base, Snapshot next) {
    Map<Integer, CatalogPage> pages = new HashMap<>(base.pages());
    Set<Long> dropped = new HashSet<>();
    Set<Long> kept = new HashSet<>();
    changedPages(base, next.namespace().changesSince(base.snapshot().namespace()))
        .forEach(
            (number, objects) -> {
              Optional.ofNullable(pages.remove(number))
                  .ifPresent(old -> old.chunkIds().forEach(dropped::add));
              if (!objects.isEmpty()) {
                pages.put(number, storePage(number, objects));
                pages.get(number).chunkIds().forEach(kept::add);
              }
            });
    ChunkedEntry<Layout, Tile> layout = base.layout();
    if (!layout.value().equals(next.layout())) {
      layout.chunkIds().forEach(dropped::add);
      layout = store(next.layout(), layout.chunks());
      layout.chunkIds().forEach(kept::add);
    }
    CatalogProto.Root.Builder root =
        CatalogProto.Root.newBuilder()
            .setVersion(base.number() + 1)
            .setCommittedMicros(Math.max(now(), base.root().getCommittedMicros()))
            .addAllDropped(Sets.difference(dropped, kept));
    version = CatalogVersion.of(storeRoot(root, pages, layout), next.namespace(), pages, layout);
  }

  private static long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Stores the objects that have changed, and returns what their pages are to hold. */
  private Map<Integer, List<ChunkedEntry<CatalogObject, Part>>> changedPages(
      CatalogVersion base, List<Namespace.Change> changes) {
    Map<Integer, List<ChunkedEntry<CatalogObject, Part>>> pages = new HashMap<>();
    Function<Integer, List<ChunkedEntry<CatalogObject, Part>>> copyOfPage =
        number ->
            new ArrayList<>(
                base.pages().containsKey(number) ? base.pages().get(number).objects() : List.of());
    for (ChunkedEntry<CatalogObject, Part> table : copyOfPage.apply(CatalogPage.UNDIVIDED)) {
      pages.putIfAbsent(CatalogPage.UNDIVIDED, List.of());
      pages.computeIfAbsent(CatalogPage.numberFor(table.value()), copyOfPage).add(table);
    }
    for (Namespace.Change change : changes) {
      List<ChunkedEntry<CatalogObject, Part>> page =
          pages.computeIfAbsent(CatalogPage.numberFor(change.subject()), copyOfPage);
      int at = Iterables.indexOf(page, entry -> entry.value().equals(change.before()));
      ChunkedEntry<CatalogObject, Part> old =
          at < 0 ? new ChunkedEntry<>(0, change.subject(), List.of()) : page.remove(at);
      if (change.after() != null) {
        page.add(store(change.after(), old));
      }
    }
    return pages;
  }

  private CatalogPage storePage(int number, List<ChunkedEntry<CatalogObject, Part>> objects) {
    CatalogPage page = new CatalogPage(number, List.copyOf(objects), OptionalLong.empty());
    return objects.size() <= MOST_OBJECTS_IN_ROOT
        ? page
        : new CatalogPage(number, page.objects(), OptionalLong.of(storeChunk(page.listing())));
  }

  CatalogVersion version() {
    return version;
  }

  CatalogProto.Root root() {
    return version.root();
  }

  /** All but the change of the head. */
  List<StoreOperation> operations() {
    return List.copyOf(operations);
  }

  private ChunkedEntry<CatalogObject, Part> store(
      CatalogObject object, ChunkedEntry<CatalogObject, Part> old) {
    return switch (object) {
      case Table table -> storeTable(table, old);
      case Schema schema ->
          new ChunkedEntry<>(storeChunk(ObjectMessages.definition(schema)), schema, List.of());
      case Sequence sequence ->
          new ChunkedEntry<>(storeChunk(ObjectMessages.definition(sequence)), sequence, List.of());
      case Index index ->
          throw new IllegalArgumentException(index.name() + " is stored with its table");
    };
  }

  private ChunkedEntry<CatalogObject, Part> storeTable(
      Table table, ChunkedEntry<CatalogObject, Part> old) {
    List<Chunk<Part>> runs =
        ListChunking.cut(
            table.parts(),
            old.chunks(),
            PARTS_PER_CHUNK,
            parts -> new Chunk<>(storeChunk(ChunkMessages.partRun(parts)), parts));
    Optional<Chunk<TableRule>> rules =
        storeIfLarge(table.rules(), old.rules(), RuleMessages::ruleRun);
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

  private CatalogProto.Root storeRoot(
      CatalogProto.Root.Builder root,
      Map<Integer, CatalogPage> pages,
      ChunkedEntry<Layout, Tile> layout) {
    new TreeMap<>(pages).values().forEach(page -> root.addPages(page.inRoot()));
    CatalogProto.Root stored =
        root.setAuthor(ThreadLocalRandom.current().nextLong()).setLayout(layout.id()).build();
    String path = CatalogEntries.path(CatalogEntries.VERSIONS, stored.getVersion());
    operations.add(new StoreOperation.Create(path, CatalogEntries.encode(stored), false));
    return stored;
  }
}
