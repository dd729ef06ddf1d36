package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Revision;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.ListChunking.Chunk;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.storage.layer.Change;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Reads versions. Chunks are immutable, so each is decoded once while it is in use: a table or a
 * layout that has not changed is the very same object in the next snapshot.
 */
public final class VersionReader {
  /** That is under 200 KB, so a coordinator can answer hundreds of workers at once. */
  private static final int TILE_RUNS_PER_REQUEST = 8;

  private static final String FORGOTTEN = "the snapshot was cleaned up while it was read";

  private final CatalogEntries entries;
  private final ChunkReader reader;
  private final ForkGuard forks;
  private final Map<Long, Object> decoded = new MapMaker().weakValues().makeMap();
  private volatile CatalogVersion newest;
  private volatile ChunkedEntry<Layout, Tile> lastLayout;

  public VersionReader(CatalogEntries entries) {
    this.entries = entries;
    forks = new ForkGuard(entries);
    reader = new ChunkReader(entries.store());
  }

  /** The head, unless it is older than a version that this process has seen. */
  public CatalogEntries.Read<CatalogProto.Root> head() {
    long seen = highestSeen();
    return notBefore(seen, readHead());
  }

  /** Returns the head, unless it is older than a version that was seen before it was read. */
  public static CatalogEntries.Read<CatalogProto.Root> notBefore(
      long seen, CatalogEntries.Read<CatalogProto.Root> head) {
    if (head.value().getVersion() < seen) {
      throw ForkGuard.wentBack("from version " + seen + " to " + head.value().getVersion());
    }
    return head;
  }

  public CatalogEntries.Read<CatalogProto.Root> readHead() {
    return entries
        .read(CatalogEntries.HEAD, CatalogProto.Root.parser())
        .orElseThrow(VersionReader::noCatalog);
  }

  public static SqlException noCatalog() {
    return new SqlException(SqlState.UNAVAILABLE, "there is no catalog yet");
  }

  public Optional<CatalogProto.Root> root(long version) {
    return entries.value(
        CatalogEntries.path(CatalogEntries.VERSIONS, version), CatalogProto.Root.parser());
  }

  /** The newest version that this node has read or written. It asks nothing. */
  public Optional<CatalogVersion> newest() {
    return Optional.ofNullable(newest);
  }

  /** The highest version that this node has read or written. */
  public long highestSeen() {
    CatalogVersion known = newest;
    return known == null ? 0 : known.number();
  }

  /** It starts from the newest version that it knows, and reads only the pages that differ. */
  public CatalogVersion load(CatalogProto.Root root) {
    CatalogVersion known = newest;
    // A number alone does not identify a version, since a recovered catalog may use it again.
    if (known != null && known.root().equals(root)) {
      return known;
    }
    forks.requireAncestor(Optional.ofNullable(known));
    // A table that is listed in a chunk of its page is read only when that page is.
    Stream<Long> tables =
        root.getPagesList().stream().flatMap(page -> page.getTablesList().stream());
    Set<Long> knownPages =
        Stream.ofNullable(known)
            .flatMap(version -> version.root().getPagesList().stream())
            .map(CatalogProto.Page::getChunk)
            .collect(Collectors.toSet());
    return reader.readingAhead(
        tables,
        root.getRecentList(),
        id -> decoded.containsKey(id) || knownPages.contains(id),
        () -> load(root, known));
  }

  private CatalogVersion load(CatalogProto.Root root, CatalogVersion known) {
    Map<Integer, CatalogPage> unshared = new HashMap<>(known == null ? Map.of() : known.pages());
    Map<Integer, CatalogPage> pages = new HashMap<>();
    Map<Long, CatalogObject> added = new HashMap<>();
    for (CatalogProto.Page listed : CatalogPage.listedIn(root)) {
      CatalogPage page = unshared.get(listed.getNumber());
      if (page != null && page.inRoot().equals(listed)) {
        unshared.remove(page.number());
      } else {
        page = page(listed);
        page.objects().forEach(object -> added.put(object.id(), object.value()));
      }
      pages.put(page.number(), page);
    }
    List<CatalogObject> removed = new ArrayList<>();
    for (CatalogPage page : unshared.values()) {
      for (ChunkedEntry<CatalogObject, Change> object : page.objects()) {
        if (added.remove(object.id()) == null) {
          removed.add(object.value());
        }
      }
    }
    Namespace before = known == null ? Namespace.EMPTY : known.snapshot().namespace();
    Namespace namespace = before.replace(removed, added.values());
    if (namespace.schema(Schema.PUBLIC.oid()).isEmpty()) {
      namespace = namespace.with(Schema.PUBLIC);
    }
    CatalogVersion version =
        CatalogVersion.of(
            root,
            namespace,
            pages,
            layout(root.getLayout()),
            root.hasHistory() ? Optional.of(history(root.getHistory())) : Optional.empty());
    remember(version);
    return version;
  }

  private CatalogPage page(CatalogProto.Page listed) {
    CatalogProto.Page listing =
        listed.hasChunk() ? chunk(listed.getChunk(), CatalogProto.Page.parser()) : listed;
    return new CatalogPage(
        listed.getNumber(),
        Stream.concat(
                listing.getTablesList().stream().map(this::table),
                listing.getDefinitionsList().stream().map(this::definition))
            .toList(),
        listed.hasChunk() ? OptionalLong.of(listed.getChunk()) : OptionalLong.empty());
  }

  private ChunkedEntry<CatalogObject, Change> definition(long id) {
    return once(
        id,
        () ->
            new ChunkedEntry<>(
                id, ObjectMessages.object(chunk(id, CatalogProto.Definition.parser())), List.of()));
  }

  synchronized void remember(CatalogVersion version) {
    for (CatalogPage page : version.pages().values()) {
      if (newest == null || !page.equals(newest.pages().get(page.number()))) {
        page.objects().forEach(this::remember);
      }
    }
    remember(version.layout());
    version.history().ifPresent(this::remember);
    if (version.number() >= highestSeen()) {
      newest = version;
      lastLayout = version.layout();
    }
  }

  public synchronized void forgetNewest() {
    newest = null;
  }

  private void remember(ChunkedEntry<?, ?> stored) {
    if (decoded.putIfAbsent(stored.id(), stored) == null) {
      stored.allChunks().forEach(chunk -> decoded.putIfAbsent(chunk.id(), chunk));
    }
  }

  public Layout lastLayout() {
    ChunkedEntry<Layout, Tile> known = lastLayout;
    return known == null ? refreshLayout() : known.value();
  }

  public Layout refreshLayout() {
    ChunkedEntry<Layout, Tile> layout = layout(head().value().getLayout());
    lastLayout = layout;
    return layout.value();
  }

  public Layout layoutAt(long version) {
    return layout(root(version).orElseThrow(VersionReader::forgotten).getLayout()).value();
  }

  private ChunkedEntry<CatalogObject, Change> table(long id) {
    return once(
        id,
        () -> {
          CatalogProto.TableIndex index = chunk(id, CatalogProto.TableIndex.parser());
          List<Chunk<Part>> parts =
              index.getPartRunsList().stream()
                  .map(
                      run ->
                          new Chunk<>(
                              run, ChunkMessages.parts(chunk(run, CatalogProto.PartRun.parser()))))
                  .toList();
          List<Chunk<Change>> runs =
              new ArrayList<>(
                  runs(
                      index.getChangeRunsList(),
                      CatalogProto.ChangeRun.parser(),
                      ChangeMessages::changes));
          // These are listed so that they are deleted with the last version that uses them.
          parts.forEach(run -> runs.add(new Chunk<>(run.id(), List.of())));
          Optional<Chunk<TableRule>> rules =
              index.getRulesList().stream()
                  .filter(CatalogProto.Rule::hasRun)
                  .findAny()
                  .map(
                      rule ->
                          run(rule.getRun(), CatalogProto.RuleRun.parser(), RuleMessages::rules));
          Optional<Chunk<TableStatistics>> statistics = statistics(index);
          Table table =
              rules.isEmpty()
                  ? ChunkMessages.table(index, joined(runs), joined(parts))
                  : ChunkMessages.table(
                          index.toBuilder().clearRules().build(), joined(runs), joined(parts))
                      .withRules(rules.get().elements());
          return new ChunkedEntry<>(
              id,
              statistics.map(one -> table.withStatistics(one.elements().getFirst())).orElse(table),
              runs,
              rules,
              statistics);
        });
  }

  private Optional<Chunk<TableStatistics>> statistics(CatalogProto.TableIndex index) {
    return index.hasStatisticsChunk()
        ? Optional.of(
            run(
                index.getStatisticsChunk(),
                CatalogProto.Statistics.parser(),
                message -> List.of(ChunkMessages.statistics(message))))
        : Optional.empty();
  }

  private ChunkedEntry<History, Revision> history(long id) {
    return once(
        id,
        () -> {
          CatalogProto.HistoryIndex index = chunk(id, CatalogProto.HistoryIndex.parser());
          List<Chunk<Revision>> runs =
              runs(
                  index.getRevisionRunsList(),
                  CatalogProto.RevisionRun.parser(),
                  HistoryMessages::revisions);
          return new ChunkedEntry<>(id, HistoryMessages.history(index, joined(runs)), runs);
        });
  }

  private ChunkedEntry<Layout, Tile> layout(long id) {
    return once(id, () -> readLayout(id));
  }

  private ChunkedEntry<Layout, Tile> readLayout(long id) {
    CatalogProto.LayoutIndex index = chunk(id, CatalogProto.LayoutIndex.parser());
    List<Chunk<Tile>> runs = new ArrayList<>();
    for (List<Long> ids : Lists.partition(index.getTileRunsList(), TILE_RUNS_PER_REQUEST)) {
      runs.addAll(tileRuns(ids));
    }
    return new ChunkedEntry<>(id, new Layout(joined(runs)), runs);
  }

  /** Reads those that are not decoded yet with one request. */
  private List<Chunk<Tile>> tileRuns(List<Long> ids) {
    List<Long> unknown = ids.stream().filter(id -> !decoded.containsKey(id)).toList();
    List<String> paths =
        Lists.transform(unknown, id -> CatalogEntries.path(CatalogEntries.CHUNKS, id));
    List<Optional<MetadataStore.Entry>> read = entries.store().readAll(paths);
    Map<Long, Chunk<Tile>> fresh = new HashMap<>();
    for (int at = 0; at < unknown.size(); at++) {
      long id = unknown.get(at);
      byte[] data = read.get(at).orElseThrow(VersionReader::forgotten).data();
      var message = EntryFormat.decode(paths.get(at), data, CatalogProto.TileRun.parser());
      fresh.put(id, once(id, () -> new Chunk<>(id, ChunkMessages.tiles(message))));
    }
    return ids.stream()
        .map(
            id ->
                fresh.computeIfAbsent(
                    id, _ -> run(id, CatalogProto.TileRun.parser(), ChunkMessages::tiles)))
        .toList();
  }

  private <R, T> List<Chunk<T>> runs(
      List<Long> ids, Parser<R> type, Function<R, List<T>> elements) {
    return ids.stream().map(id -> run(id, type, elements)).toList();
  }

  private <R, T> Chunk<T> run(long id, Parser<R> type, Function<R, List<T>> elements) {
    return once(id, () -> new Chunk<>(id, elements.apply(chunk(id, type))));
  }

  private static <T> List<T> joined(List<Chunk<T>> runs) {
    return runs.stream().flatMap(run -> run.elements().stream()).toList();
  }

  @SuppressWarnings("unchecked")
  private <T> T once(long id, Supplier<T> decode) {
    Object known = decoded.get(id);
    if (known != null) {
      return (T) known;
    }
    T fresh = decode.get();
    Object raced = decoded.putIfAbsent(id, fresh);
    return raced == null ? fresh : (T) raced;
  }

  private <T> T chunk(long id, Parser<T> type) {
    return reader.read(id, type);
  }

  public static SqlException forgotten() {
    return new SqlException(SqlState.UNAVAILABLE, FORGOTTEN, "Try again.", null);
  }

  public static boolean isForgotten(SqlException failure) {
    return FORGOTTEN.equals(failure.getMessage());
  }

  /** Nothing if it has been forgotten, be it while it was read. */
  public Optional<CatalogVersion> read(long version) {
    return root(version).flatMap(this::read);
  }

  public Optional<CatalogVersion> read(CatalogProto.Root root) {
    try {
      return Optional.of(load(root));
    } catch (SqlException e) {
      if (root(root.getVersion()).isPresent()) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
