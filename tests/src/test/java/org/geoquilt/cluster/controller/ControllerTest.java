package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.geoquilt.node.TestCluster.await;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.node.TestCluster;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.session.SqlClient;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The controller on a real cluster, seen through the catalog and the workers' inventories. */
class ControllerTest {
  @TempDir Path scratch;
  private final TestCluster cluster = TestCluster.keepingHistoryFor(Duration.ZERO, 1, 5);
  private final Catalog catalog = cluster.node("coordinator-1").catalog();
  private final RpcClient client =
      new RpcClient(name -> catalog.members().named(name).map(Member::address), Optional.empty());
  private final ControlClient control = new ControlClient(catalog, client);
  private long table;

  @BeforeEach
  void createTable() {
    commit(
        load ->
            table = load.ddl().create("places", List.of(new Column("geom", Type.GEOMETRY))).id());
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  @Tag("slow")
  void parallelLoadsLandBalancedAndBecomeOneLayer() {
    IntStream.range(0, 4)
        .mapToObj(
            seed ->
                CompletableFuture.runAsync(() -> append(seed, 20_000), Thread.ofVirtual()::start))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(busiest(catalog.latest().layout())).isLessThan(1.1);
    LayerWatch.awaitOneLayer(cluster, "places");
    await(this::isTidy);
    await(() -> catalog.latest().layout().weight() > 70_000);
    assertThat(catalog.latest().layout().weight()).isCloseTo(80_000, withinPercentage(12));
    assertThat(catalog.latest().requireTable("places").rows()).isEqualTo(80_000);

    commit(load -> load.ddl().drop(table));
    await(
        () ->
            control.replicaReports().inventories().values().stream()
                .allMatch(disk -> disk.bytes() == 0));
  }

  @Test
  void aWorkerThatLostItsDiskAndMissedALoadIsRebuilt() {
    append(1, 20_000);
    cluster.kill("worker-2");
    cluster.wipe("worker-2");
    append(2, 50);
    cluster.start("worker-2");
    await(this::isTidy);
  }

  @Test
  @Tag("slow")
  void tilesMoveWhileSmallLoadsNeverStop() {
    append(1, 20_000);
    AtomicBoolean stop = new AtomicBoolean();
    List<CompletableFuture<Long>> writers =
        IntStream.range(0, 2)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> appendUntil(stop), Thread.ofVirtual()::start))
            .toList();
    try {
      cluster.start("worker-6");
      await(() -> catalog.refreshLayout().workers().contains("worker-6"));
      control.drain("worker-1", () -> {});
    } finally {
      stop.set(true);
    }
    long rows = 20_000 + writers.stream().mapToLong(CompletableFuture::join).sum();
    assertThat(catalog.refreshLayout().workers()).hasSize(5).doesNotContain("worker-1");
    await(() -> catalog.latest().listedParts().size() <= ChangeLog.ABRIDGED_PARTS && isTidy());
    assertThat(catalog.latest().requireTable("places").rows()).isEqualTo(rows);
    assertThat(control.replicaReports().inventories().get("worker-1").bytes()).isZero();

    control.drain("worker-2", () -> {});
    control.drain("worker-3", () -> {});
    assertThatThrownBy(() -> control.drain("worker-4", () -> {}))
        .hasMessageContaining("would leave 2");
    control.undrain("worker-1", () -> {});
    assertThat(catalog.refreshLayout().workers()).contains("worker-1");
  }

  /** A slow machine only takes longer, so this cannot fail for want of speed. */
  @Test
  @Tag("slow")
  void aMoveKeepsToItsThrottle() {
    append(1, 20_000);
    await(this::isTidy);
    long bytes = control.replicaReports().inventories().get("worker-1").bytes();
    control.throttle(bytes / 16);
    long started = System.nanoTime();

    control.drain("worker-1", () -> {});

    // One of the other four fetches at least a quarter, which takes 4 s; allow half for headers.
    assertThat(Duration.ofNanos(System.nanoTime() - started)).isGreaterThan(Duration.ofSeconds(2));
  }

  /** A move copies only the parts that exist by then, so older ones stay where they were. */
  @Test
  @Tag("slow")
  void aSnapshotOutlivesItsPartsAndTheMoveOfAllItsTiles() throws SQLException {
    String join = "SELECT count(*) FROM discs a JOIN discs b ON ST_Intersects(a.g, b.g)";
    String discs =
        "SELECT ST_Buffer(ST_MakePoint(8 + n % 40 * 0.1, 49 + n / 40 * 0.1), 0.3, 2) g FROM generate_series(1, 800) n";
    try (SqlClient reader = new SqlClient(cluster.connect());
        SqlClient writer = new SqlClient(cluster.connect())) {
      append(1, 20_000);
      cluster.kill("worker-1");
      writer.run("CREATE TABLE discs AS " + discs);
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM discs");
      writer.run("TRUNCATE discs; INSERT INTO discs " + discs);
      cluster.start("worker-1", "worker-6", "worker-7", "worker-8");
      IntStream.rangeClosed(1, 5).forEach(number -> control.drain("worker-" + number, () -> {}));

      assertThat(reader.run(join)).isEqualTo(writer.run(join));
    }
  }

  @Test
  void aPartThatOnlyAnOldSnapshotHasIsRepaired() {
    append(1, 20_000);
    cluster.kill("worker-1");
    append(2, 500);
    try (SnapshotPin pin = catalog.pin()) {
      commit(load -> load.truncate(table));
      cluster.start("worker-1");

      Snapshot old = pin.snapshot();
      await(
          () ->
              Arrays.stream(control.replicaReports().healthyReplicas(old.layout(), old.logs()))
                  .allMatch(healthy -> healthy == 3));
    }
  }

  @Test
  void aTransactionReadsItsOwnRowsBesidePartsThatDidNotMove() throws SQLException {
    String dots =
        "SELECT ST_MakePoint(8 + n % 40 * 0.1, 49 + n / 40 * 0.1) g FROM generate_series(1, 800) n";
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(cluster);
        SqlClient open = new SqlClient(cluster.connect());
        SqlClient other = new SqlClient(cluster.connect())) {
      other.run("CREATE TABLE dots AS " + dots);
      open.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO dots " + dots);
      other.run("TRUNCATE dots");
      cluster.start("worker-6", "worker-7", "worker-8");
      IntStream.rangeClosed(1, 5).forEach(number -> control.drain("worker-" + number, () -> {}));

      assertThat(open.run("SELECT count(*) FROM dots WHERE ST_X(g) > 0")).containsExactly("1600");
      open.run("COMMIT");
      assertThat(other.run("SELECT count(*) FROM dots WHERE ST_X(g) > 0")).containsExactly("800");
    }
  }

  private long appendUntil(AtomicBoolean stop) {
    long rows = 0;
    for (; !stop.get(); rows += 50) {
      append(rows, 50);
    }
    return rows;
  }

  /** Whether every worker holds all that the layout gives it, and nothing else. */
  private boolean isTidy() {
    Snapshot snapshot = catalog.latest();
    ReplicaReports reports = control.replicaReports();
    Map<String, KeyRanges> assigned = snapshot.layout().rangesByWorker();
    for (String worker : reports.inventories().keySet()) {
      Inventory disk = reports.inventories().get(worker);
      KeyRanges keys = assigned.getOrDefault(worker, KeyRanges.NONE);
      if (!disk.layers().usedParts().containsAll(disk.coverage().keySet())
          || !disk.layers().of(table).stream().map(Layer::keys).allMatch(keys::contains)) {
        return false;
      }
    }
    return Arrays.stream(reports.healthyReplicas(snapshot.layout(), snapshot.logs()))
        .allMatch(healthy -> healthy == 3);
  }

  private static double busiest(Layout layout) {
    Map<String, Double> loads = new HashMap<>();
    for (Tile tile : layout.tiles()) {
      tile.replicas().forEach(mirror -> loads.merge(mirror, tile.weight() / 3, Double::sum));
    }
    return loads.values().stream().reduce(0.0, Math::max) * 5 / layout.weight();
  }

  private void append(long seed, int count) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Object[]> rows = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      rows.add(
          new Object[] {
            Geometries.point(10 + random.nextGaussian(), 50 + random.nextGaussian(), 0)
          });
    }
    commit(load -> load.append(table, Batch.ofRows(List.of(Type.GEOMETRY), rows)));
  }

  private void commit(Consumer<Load> writes) {
    try (Load load =
        new LoadFactory(catalog, client, control, Volume.of(scratch))
            .begin(catalog.latest(), null)) {
      writes.accept(load);
      load.commit(null);
    }
  }
}
