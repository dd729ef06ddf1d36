package org.geoquilt.cluster.write.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.replication.RemoteReplicas;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.cluster.replication.SegmentService;
import org.geoquilt.cluster.replication.WarmUpListener;
import org.geoquilt.cluster.worker.BackgroundBudget;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.cluster.write.quorum.ReplicaRequest;
import org.geoquilt.cluster.write.quorum.RpcTransport;
import org.geoquilt.cluster.write.quorum.Transport;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads through real sockets onto real files, with the catalog in memory. */
class LoadTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("id", Type.BIGINT), new Column("geom", Type.GEOMETRY));
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.GEOMETRY);
  private static final List<String> NAMES = List.of("w0", "w1", "w2", "w3");

  /** These fill a sort buffer twice, and a third in part. */
  private static final int ROWS_OF_TWO_PARTS = 1_800_000;

  private record Worker(SegmentStore store, RpcServer server, SegmentService service) {
    void stop() {
      server.close();
      service.close();
      store.close();
    }
  }

  @TempDir Path directory;
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog catalog = new Catalog(ensemble.connect());
  private final RpcClient client =
      new RpcClient(name -> catalog.members().named(name).map(Member::address), Optional.empty());
  private final Map<String, Worker> workers = new HashMap<>();
  private long table;

  @BeforeEach
  void startWorkersAndCreateTable() {
    NAMES.forEach(this::start);
    List<Tile> tiles = new ArrayList<>();
    for (Cell cell : Cell.ROOT.children()) {
      List<String> replicas = new ArrayList<>(NAMES);
      replicas.remove(tiles.size());
      tiles.add(new Tile(cell, 1, replicas));
    }
    try (Lease lease = catalog.openWrite()) {
      catalog.update(lease, head -> new CatalogChange(head.withLayout(new Layout(tiles))));
    }
    commit(load -> table = load.ddl().create("places", COLUMNS).id());
  }

  private void start(String name) {
    SegmentStore store = SegmentStore.open(Volume.of(directory.resolve(name)), catalog.cluster());
    store.layers().follow(catalog.history());
    RpcServer server =
        new RpcServer(
            name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty());
    workers.put(
        name,
        new Worker(
            store,
            server,
            new SegmentService(
                store,
                server,
                new PeerRoutes(client, List::of),
                new BackgroundBudget(() -> false, 1),
                WarmUpListener.NONE)));
    String address = "localhost:" + server.port();
    catalog
        .members()
        .join(new Registration(name, Member.Role.WORKER, address, name, store.incarnation()));
  }

  @AfterEach
  void stopWorkers() {
    client.close();
    workers.values().forEach(Worker::stop);
  }

  @Test
  void everyReplicaGetsItsRowsAndNoOthers() {
    assertThat(commit(load -> load.append(table, points(0, 50_000))).rows()).isEqualTo(50_000);
    assertThat(idsIn(catalog.latest())).isEqualTo(range(0, 50_000));
    catalog
        .latest()
        .layout()
        .rangesByWorker()
        .forEach(
            (name, keys) ->
                assertThat(workers.get(name).store.inventory(0).coverage().values())
                    .allMatch(keys::contains));
  }

  @Test
  void oneWorkerMayBeDownAndCopiesWhatItMissedFromItsPeers() {
    workers.remove("w1").stop();
    commit(load -> load.append(table, points(0, 1000)));
    start("w1");
    PartRef part = parts().getFirst();
    KeyRanges wanted =
        catalog.latest().layout().rangesByWorker().get("w1").intersection(part.footprint());
    Replicas replicas = new RemoteReplicas(new PeerRoutes(client, List::of));
    replicas.copy(
        "w1",
        List.of(new Replicas.Copy(part.id(), wanted, List.of("gone", "w0", "w2"))),
        Long.MAX_VALUE);
    Inventory copied = replicas.inventory("w1", 0);
    assertThat(copied.lacking(part.id(), wanted).isEmpty()).isTrue();
    workers.remove("w0").stop();
    workers.remove("w2").stop();
    assertThat(idsIn(catalog.latest())).isEqualTo(range(0, 1000));
  }

  @Test
  void aLoadReadsItsOwnWritesAndAnAbortTakesThemBack() throws InterruptedException {
    try (Load load = begin()) {
      load.append(table, points(0, 100));
      assertThat(idsIn(load.snapshot())).isEqualTo(range(0, 100));
      assertThat(idsIn(catalog.latest())).isEmpty();
    }
    for (Worker worker : workers.values()) {
      while (worker.store.inventory(0).bytes() > 0) {
        Thread.sleep(5);
      }
    }
  }

  @Test
  void receiptsCountOnlyWhileTheirWorkersAnswer() {
    place("w0", "w1", "w2");
    try (Load saved = begin();
        Load refused = begin()) {
      for (Load load : List.of(saved, refused)) {
        load.append(table, points(0, 100));
        load.snapshot();
      }
      workers.remove("w0").stop();
      saved.commit(null);
      workers.remove("w1").stop();
      assertThatThrownBy(() -> refused.commit(null)).hasMessageContaining("two replicas");
    }
    assertThat(parts()).hasSize(1);
  }

  @Test
  @Tag("slow")
  void receiptsFromDisksThatHaveFailedDoNotCount() {
    place("w0", "w1", "w2");
    try (Load load = begin()) {
      load.append(table, points(0, 100));
      load.snapshot();
      for (String name : List.of("w0", "w1")) {
        catalog.members().reportSickness(name, Optional.of("the disk of " + name + " hangs"));
      }
      assertThatThrownBy(() -> load.commit(null)).hasMessageContaining("two replicas");
    }
  }

  @Test
  @Tag("slow")
  void anAppendNeedsTwoReplicasOfItsRows() {
    place("w0", "w1", "w2");
    for (String source : List.of("first", "second")) {
      commit(load -> load.append(load.ddl().create(source, COLUMNS).id(), points(0, 100)));
    }
    Snapshot seen = catalog.latest();
    workers.remove("w0").stop();
    append("first", seen);
    workers.remove("w1").stop();
    assertThatThrownBy(() -> append("second", seen)).hasMessageContaining("two replicas");
    workers.remove("w2").stop();
    assertThatThrownBy(() -> append("second", seen)).hasMessageContaining("no reachable replica");
    assertThatThrownBy(() -> append("first", seen)).hasMessageContaining("already");
    assertThat(parts()).hasSize(1);
  }

  private void append(String source, Snapshot seen) {
    try (Load load =
        new LoadFactory(catalog, client, new ControlClient(catalog, client), Volume.of(directory))
            .begin(seen, source)) {
      load.ddl().append(seen.requireTable(source), seen.requireTable("places"));
      load.commit(source);
    }
  }

  @Test
  void keysAreSearchedWhereTheRowsAreThoughTilesMove() {
    place("w0", "w1");
    List<String> searched = new ArrayList<>();
    try (Load load =
        new Load(
            catalog,
            catalog.latest(),
            null,
            new ControlClient(catalog, client),
            new Overtaken(new RpcTransport(client), () -> place("w2", "w3"), new HashSet<>()),
            new SortSpace(Volume.of(directory)),
            new LoneCommitter())) {
      long keyed =
          load.ddl()
              .create(
                  RelationIdentity.inPublic(load.ddl().newOid(), "keyed"),
                  COLUMNS,
                  List.of(new TableRule.Key("id", List.of("id"), true)))
              .id();
      load.noteChosenKeys(keyed);
      load.append(keyed, points(0, 100));
      load.commit(
          LoadRequest.UNLABELLED,
          (_, snapshot, _, _) -> {
            Table found = snapshot.table(keyed).orElseThrow();
            for (String name : snapshot.layout().workers()) {

              assertThat(workers.get(name).store.held(List.of(found.log())))
                  .isEqualTo(KeyRanges.ALL);
              searched.add(name);
            }
          });
    }
    assertThat(searched).containsExactlyInAnyOrder("w2", "w3");
  }

  /** A leader that was cut off may have logged the commit, and a recovery may go on from it. */
  @Test
  void theRowsOfACommitThatWasLostOnItsWayAreLeftToGarbageCollection() {
    MemoryEnsemble.Client store = ensemble.connect();
    Catalog own = new Catalog(store);
    Overtaken transport = new Overtaken(new RpcTransport(client), () -> {}, new HashSet<>());
    SortSpace space = new SortSpace(Volume.of(directory));
    try (Load load =
        new Load(
            own,
            own.latest(),
            null,
            new ControlClient(own, client),
            transport,
            space,
            new LoneCommitter())) {
      load.append(table, points(0, 100));
      load.snapshot();
      store.setFaults(
          () -> {
            store.setFaults(() -> MemoryEnsemble.Fault.NONE);
            store.expire();
            return MemoryEnsemble.Fault.LOSE_REQUEST;
          });
      assertThatThrownBy(() -> load.commit(null)).hasMessageContaining("the write was aborted");
    }
    assertThat(transport.retracted).isEmpty();
  }

  /** Its clock stands still, so a load learns of what happens meanwhile as late as it can. */
  private record Overtaken(Transport real, Runnable meanwhile, Set<Long> retracted)
      implements Transport {
    @Override
    public void start(ReplicaRequest request) {
      meanwhile.run();
      real.start(request);
    }

    @Override
    public List<ReplicaRequest.Report> await(Duration limit) {
      return real.await(limit);
    }

    @Override
    public boolean hasProgressed() {
      return real.hasProgressed();
    }

    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public void retract(String worker, Set<Long> parts) {
      retracted.addAll(parts);
      real.retract(worker, parts);
    }

    @Override
    public void close() {
      real.close();
    }
  }

  private void place(String... replicas) {
    Layout layout = new Layout(List.of(new Tile(Cell.ROOT, 1, List.of(replicas))));
    try (Lease lease = catalog.openWrite()) {
      catalog.update(lease, head -> new CatalogChange(head.withLayout(layout)));
    }
  }

  @Test
  void aLabelLoadsOnce() {
    try (Load first = begin();
        Load second = begin()) {
      first.append(table, points(0, 10));
      second.append(table, points(0, 10));
      long version = first.commit("monday").version();
      assertThatThrownBy(() -> second.commit("monday"))
          .hasMessageContaining("already committed: version " + version + ", 10 rows");
    }
    assertThat(idsIn(catalog.latest())).isEqualTo(range(0, 10));
  }

  @Test
  void deletionsConflictWithEachOtherButNotWithAppends() {
    commit(load -> load.append(table, points(0, 10)));
    long firstRowId = parts().getFirst().id() << 28;
    Batch firstRow =
        new Batch(1, List.of(Vector.of(Type.BIGINT, firstRowId), points(0, 1).column(1)));
    try (Load deleting = begin();
        Load truncating = begin()) {
      deleting.delete(table, firstRow);
      truncating.truncate(table);
      commit(load -> load.append(table, points(10, 20)));
      deleting.commit(null);
      assertThatThrownBy(() -> truncating.commit(null))
          .isInstanceOfSatisfying(
              SqlException.class,
              e -> assertThat(e.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    }
    assertThat(idsIn(catalog.latest())).isEqualTo(range(1, 20));
  }

  @Test
  void replacingATableSparesWhatWasAppendedMeanwhile() {
    commit(load -> load.append(table, points(0, 10)));
    try (Load replacing = begin()) {
      replacing.append(table, points(100, 110));
      replacing.truncate(table);
      replacing.append(table, points(20, 30));
      commit(load -> load.append(table, points(10, 20)));
      replacing.commit(null);
    }
    assertThat(idsIn(catalog.latest())).isEqualTo(range(10, 30));
  }

  @Test
  void aDroppedNameIsFreeInTheSameLoad() {
    commit(
        load -> {
          assertThatThrownBy(() -> load.ddl().create("places", COLUMNS))
              .hasMessageContaining("exists");
          load.append(table, points(0, 5));
          load.ddl().drop(table);
          table = load.ddl().create("places", COLUMNS).id();
          load.append(table, points(5, 9));
        });
    assertThat(catalog.latest().tables()).hasSize(1);
    assertThat(idsIn(catalog.latest())).isEqualTo(range(5, 9));
  }

  @Test
  void testPartsThatWereSentAheadCountOnlyWhereTheyStillAre() throws InterruptedException {
    try (Load load = beginSendingAhead()) {
      appendInBulk(load, 0, ROWS_OF_TWO_PARTS);
      for (Worker worker : workers.values()) {
        while (worker.store.inventory(0).coverage().size() < 2) {
          Thread.sleep(5);
        }
      }
      assertThat(idsIn(catalog.latest())).isEmpty();
      workers.remove("w0").stop();
      directory = directory.resolve("new disks");
      start("w0");
      workers.remove("w1").stop();
      load.commit(null);
    }
    workers.remove("w2").stop();
    assertThat(parts()).hasSize(3);
    assertIdsAreInOrderOfLoading(ROWS_OF_TWO_PARTS);
  }

  @Test
  void testARollbackTakesBackPartsThatWereSentAhead() {
    try (Load load = beginSendingAhead()) {
      load.savepoint();
      appendInBulk(load, 0, 5000);
      Runnable rollback = load.savepoint();
      appendInBulk(load, 5000, ROWS_OF_TWO_PARTS);
      rollback.run();
      appendInBulk(load, 5000, 6000);
      load.commit(null);
    }
    assertIdsAreInOrderOfLoading(6000);
  }

  private void appendInBulk(Load load, int from, int to) {
    for (int first = from; first < to; first += Batch.TARGET_ROWS) {
      long[] ids = LongStream.range(first, Math.min(to, first + Batch.TARGET_ROWS)).toArray();
      double[] x = LongStream.of(ids).mapToDouble(id -> id % 1009 / 10.0 - 50).toArray();
      double[] y = LongStream.of(ids).mapToDouble(id -> id % 997 / 10.0 - 50).toArray();
      ComputedPoints points = new ComputedPoints(new PointColumn(x, y, 0));
      load.append(table, new Batch(ids.length, List.of(new LongVector(ids), points)));
    }
  }

  private void assertIdsAreInOrderOfLoading(int rows) {
    long[] rowIds = new long[rows];
    ChangeLog log = catalog.latest().table(table).orElseThrow().log();
    for (Worker worker : workers.values()) {
      try (var refs = worker.store.newRefs()) {
        forEachRow(
            refs.view(log).rows(),
            (segment, row) ->
                rowIds[Math.toIntExact((Long) segment.read(0, new int[] {row}).get(0))] =
                    segment.rowId(row));
      }
    }
    assertThat(catalog.latest().table(table).orElseThrow().rows()).isEqualTo(rows);
    assertThat(IntStream.range(0, rows).filter(id -> rowIds[id] <= (id == 0 ? 0 : rowIds[id - 1])))
        .isEmpty();
  }

  private Load beginSendingAhead() {
    LoadPreparation eager =
        new LoadPreparation() {
          @Override
          public void prepare(long load, double weight, Supplier<Sample> rows) {}

          @Override
          public boolean isWorthSendingAhead(long rows) {
            return true;
          }

          @Override
          public void yieldToCutover() {}

          @Override
          public void awaitMerging(List<Part> added, Snapshot base, Duration loadTook) {}
        };
    return new LoadFactory(catalog, client, eager, Volume.of(directory))
        .begin(catalog.latest(), null);
  }

  private Load begin() {
    LoadPreparation control = new ControlClient(catalog, client);
    return new LoadFactory(catalog, client, control, Volume.of(directory))
        .begin(catalog.latest(), null);
  }

  private LoadRecord commit(Consumer<Load> writes) {
    try (Load load = begin()) {
      writes.accept(load);
      return load.commit(null);
    }
  }

  private List<PartRef> parts() {
    return catalog.latest().table(table).orElseThrow().log().listedParts().toList();
  }

  private static Batch points(int from, int to) {
    List<Object[]> rows = new ArrayList<>();
    for (long id = from; id < to; id++) {
      rows.add(new Object[] {id, Geometries.point(Math.sin((double) id), Math.cos(3.0 * id), 0)});
    }
    return Batch.ofRows(TYPES, rows);
  }

  private static List<Long> range(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }

  /** Reads each key from the first running worker that holds it. */
  private List<Long> idsIn(Snapshot snapshot) {
    ChangeLog log = snapshot.table(table).orElseThrow().log();
    Map<Long, Long> byRowId = new HashMap<>();
    KeyRanges unread = KeyRanges.ALL;
    for (Worker worker : workers.values()) {
      try (var refs = worker.store.newRefs()) {
        TableSegments view = refs.view(log);
        forEachRow(
            view.rows(),
            (segment, row) ->
                byRowId.put(segment.rowId(row), (Long) segment.read(0, new int[] {row}).get(0)));
        forEachRow(view.tombstones(), (segment, row) -> byRowId.remove(segment.rowId(row)));
        unread = unread.minus(view.held());
      }
    }
    assertThat(unread).isEqualTo(KeyRanges.NONE);
    return byRowId.values().stream().sorted().toList();
  }

  private static void forEachRow(
      List<TableSegments.Split> splits, BiConsumer<Segment, Integer> action) {
    for (TableSegments.Split split : splits) {
      IntStream.range(0, split.segment().rows())
          .filter(row -> split.ranges().contains(split.segment().homeKey(row)))
          .forEach(row -> action.accept(split.segment(), row));
    }
  }
}
