package org.geoquilt.metadata.version;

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
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Revision;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.ListChunking.Chunk;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.storage.layer.Change;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Copy-on-write: works out the entries that store a version, sharing every chunk it can with the
 * one before. They are created in one transaction, unless some must be {@link EarlyChunks}.
 */
public final class VersionWriter {
  /** About 16 KiB. */
  private static final int TILES_PER_CHUNK = 512;

  /** Few, because every load rewrites the last chunk. */
  private static final int CHANGES_PER_CHUNK = 12;

  /** Larger rules or statistics have a chunk of their own, so that not every load writes them. */
  private static final int MOST_INLINE_BYTES = 4 << 10;

  /** A longer page has a chunk of its own, so that the root stays small. */
  private static final int MOST_OBJECTS_IN_ROOT = 4;

  /** So many chunks cover a few seconds of a feed into two tables. */
  private static final int MOST_RECENT = 12;

  private final List<StoreOperation> operations = new ArrayList<>();
  private final List<Long> written = new ArrayList<>();
  private final CatalogVersion version;

  /** The first version. */
  public VersionWriter() {
    ChunkedEntry<Layout, Tile> layout = store(Layout.UNPLACED, List.of());
    CatalogProto.Root root =
        storeRoot(CatalogProto.Root.newBuilder().setCommittedMicros(now()), Map.of(), layout);
    version = CatalogVersion.of(root, Namespace.EMPTY, Map.of(), layout, Optional.empty());
  }

  VersionWriter(CatalogVersion base, CatalogChange decided) {
    // Only a leap asks for a greater number.
    long number = Math.max(base.number() + 1, decided.next().version());
    Snapshot next = committed(base, decided.next(), number);
    Map<Integer, CatalogPage> pages = new HashMap<>(base.pages());
    Set<Long> dropped = new HashSet<>();
    Set<Long> kept = new HashSet<>();
    List<Namespace.Change> changes = next.namespace().changesSince(base.snapshot().namespace());
    changedPages(base, changes)
        .forEach(
            (page, objects) -> {
              Optional.ofNullable(pages.remove(page))
                  .ifPresent(old -> old.chunkIds().forEach(dropped::add));
              if (!objects.isEmpty()) {
                pages.put(page, storePage(page, objects));
                pages.get(page).chunkIds().forEach(kept::add);
              }
            });
    List<Long> recent = new ArrayList<>(written);
    ChunkedEntry<Layout, Tile> layout = base.layout();
    if (!layout.value().equals(next.layout())) {
      layout.chunkIds().forEach(dropped::add);
      layout = store(next.layout(), layout.chunks());
      layout.chunkIds().forEach(kept::add);
    }
    Optional<ChunkedEntry<History, Revision>> history = base.history();
    History recorded =
        next.history()
            .recording(number, base.snapshot().namespace(), next.namespace())
            .withAlteredDrops(number, decided.alteredDrops());
    if (!recorded.equals(base.snapshot().history())) {
      history.stream().flatMap(ChunkedEntry::chunkIds).forEach(dropped::add);
      history =
          Optional.of(
              HistoryMessages.store(
                  recorded, history.map(ChunkedEntry::chunks).orElse(List.of()), this::storeChunk));
      history.get().chunkIds().forEach(kept::add);
    }
    CatalogProto.Root.Builder root =
        CatalogProto.Root.newBuilder()
            .setVersion(number)
            .setTimeline(base.root().getTimeline())
            .setRightsSince(base.snapshot().rightsSince())
            .setDefinedAt(
                changes.stream().allMatch(VersionWriter::isOfRows)
                    ? base.root().getDefinedAt()
                    : number)
            .setCommittedMicros(now())
            .addAllDropped(Sets.difference(dropped, kept));
    history.ifPresent(stored -> root.setHistory(stored.id()));
    recent.addAll(base.root().getRecentList());
    recent.removeAll(Sets.difference(dropped, kept));
    root.addAllRecent(Iterables.limit(recent, MOST_RECENT));
    version =
        CatalogVersion.of(storeRoot(root, pages, layout), next.namespace(), pages, layout, history);
  }

  private static boolean isOfRows(Namespace.Change change) {
    return change.before() instanceof Table before
        && change.after() instanceof Table after
        && before.identity().equals(after.identity())
        && before.rules().equals(after.rules())
        && before.columnIds().equals(after.columnIds())
        && before.id() == after.id()
        && after.acceptsRowsAs(before);
  }

  /** Makes the pending parts of each table a change of the new version. */
  private static Snapshot committed(CatalogVersion base, Snapshot decided, long version) {
    Stream<Table> tables =
        NamespaceUpgrade.isNeededFor(base.snapshot())
            ? decided.tables().stream()
            : decided.namespace().changesSince(base.snapshot().namespace()).stream()
                .map(Namespace.Change::after)
                .filter(Table.class::isInstance)
                .map(Table.class::cast);
    List<Table> changed =
        tables
            .filter(table -> !table.pending().isEmpty() || table.log().version() == version)
            .map(table -> table.committedAt(version, base.root().getTimeline()))
            .toList();
    return decided.withNamespace(decided.namespace().replace(List.of(), changed));
  }

  private static long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Stores the objects that have changed, and returns what their pages are to hold. */
  private Map<Integer, List<ChunkedEntry<CatalogObject, Change>>> changedPages(
      CatalogVersion base, List<Namespace.Change> changes) {
    Map<Integer, List<ChunkedEntry<CatalogObject, Change>>> pages = new HashMap<>();
    Function<Integer, List<ChunkedEntry<CatalogObject, Change>>> copyOfPage =
        number ->
            new ArrayList<>(
                base.pages().containsKey(number) ? base.pages().get(number).objects() : List.of());
    for (ChunkedEntry<CatalogObject, Change> table : copyOfPage.apply(CatalogPage.UNDIVIDED)) {
      pages.putIfAbsent(CatalogPage.UNDIVIDED, List.of());
      pages.computeIfAbsent(CatalogPage.numberFor(table.value()), copyOfPage).add(table);
    }
    for (Namespace.Change change : changes) {
      List<ChunkedEntry<CatalogObject, Change>> page =
          pages.computeIfAbsent(CatalogPage.numberFor(change.subject()), copyOfPage);
      int at = Iterables.indexOf(page, entry -> entry.value().equals(change.before()));
      ChunkedEntry<CatalogObject, Change> old =
          at < 0 ? new ChunkedEntry<>(0, change.subject(), List.of()) : page.remove(at);
      if (change.after() != null) {
        page.add(store(change.after(), old));
      }
    }
    return pages;
  }

  private CatalogPage storePage(int number, List<ChunkedEntry<CatalogObject, Change>> objects) {
    CatalogPage page = new CatalogPage(number, List.copyOf(objects), OptionalLong.empty());
    return objects.size() <= MOST_OBJECTS_IN_ROOT
        ? page
        : new CatalogPage(number, page.objects(), OptionalLong.of(storeChunk(page.listing())));
  }

  CatalogVersion version() {
    return version;
  }

  public CatalogProto.Root root() {
    return version.root();
  }

  /** All but the change of the head. */
  public List<StoreOperation> operations() {
    return List.copyOf(operations);
  }

  private ChunkedEntry<CatalogObject, Change> store(
      CatalogObject object, ChunkedEntry<CatalogObject, Change> old) {
    return switch (object) {
      case Table table -> storeTable(table, old);
      case Schema schema ->
          new ChunkedEntry<>(storeChunk(ObjectMessages.definition(schema)), schema, List.of());
      case Sequence sequence ->
          new ChunkedEntry<>(storeChunk(ObjectMessages.definition(sequence)), sequence, List.of());
      case UserFunction function ->
          new ChunkedEntry<>(storeChunk(ObjectMessages.definition(function)), function, List.of());
      case Index index ->
          throw new IllegalArgumentException(index.name() + " is stored with its table");
    };
  }

  private ChunkedEntry<CatalogObject, Change> storeTable(
      Table table, ChunkedEntry<CatalogObject, Change> old) {
    List<Chunk<Change>> runs =
        ListChunking.cut(
            table.log().changes(),
            old.chunks(),
            CHANGES_PER_CHUNK,
            changes -> new Chunk<>(storeChunk(ChangeMessages.run(changes)), changes));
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
    written.add(id);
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
