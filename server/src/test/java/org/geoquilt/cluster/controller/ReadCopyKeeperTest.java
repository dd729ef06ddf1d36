package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.health.WorkReport;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.WorkProfile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How copies enter and leave the layout. Disks are maps, and the test runs the background jobs. */
class ReadCopyKeeperTest implements Replicas {
  private static final Map<String, String> HOSTS = Clouds.hosts(24, 3);
  private static final Duration POLL = Duration.ofSeconds(2);

  private record Order(String reader, String source, long bytesPerSecond) {}

  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog catalog = new Catalog(ensemble.connect());
  private final Layout placed =
      Placement.plan(Layout.UNPLACED, Sample.NONE, Clouds.square(0, 0, 10, 1e7), HOSTS, 0);
  private final List<String> mirrors = placed.replicaSets().getFirst().replicas();
  private final Map<String, KeyRanges> disks = new ConcurrentHashMap<>(placed.rangesByWorker());
  private final List<Order> orders = new CopyOnWriteArrayList<>();
  private final Set<String> unableToFetch = new HashSet<>();
  private final Queue<Runnable> background = new ArrayDeque<>();
  private final Lease term = catalog.tryLead("controller").orElseThrow();
  private Set<String> hot = Set.copyOf(mirrors);
  private long nanos;
  private long part;
  private KeyRanges traced = KeyRanges.NONE;
  private final ReadCopyDemand demand = new ReadCopyDemand(() -> nanos);
  private final ReadCopyKeeper keeper =
      new ReadCopyKeeper(
          catalog, term, new WorkerFanOut(catalog.members(), this), background::add, () -> nanos);

  @BeforeEach
  void load() {
    HOSTS.forEach(
        (name, host) ->
            new Catalog(ensemble.connect())
                .members()
                .join(new Registration(name, Member.Role.WORKER, name, host, 1)));
    try (Lease write = catalog.openWrite()) {
      part = catalog.newId();
      Table table =
          new Table(0, "t", List.of(), List.of())
              .withPending(List.of(new Part(part, false, 1, KeyRanges.ALL, GeometrySummary.NONE)));
      catalog.update(write, base -> new CatalogChange(base.withTable(table).withLayout(placed)));
    }
  }

  private void pass(Duration time, double ofMirrors) {
    for (long poll = 0; poll < time.dividedBy(POLL); poll++) {
      nanos += POLL.toNanos();
      demand.hear(
          layout(),
          Maps.toMap(
              HOSTS.keySet(),
              worker -> {
                double busy = hot.contains(worker) ? ofMirrors : 0.4;
                return new WorkReport(
                    new WorkProfile(1, busy, busy, 0, 0, traceOf(worker), 1, 0), false);
              }));
      keeper.step(demand, () -> true);
    }
  }

  private Sample traceOf(String worker) {
    return disks.get(worker).intersects(traced)
        ? new Sample(new long[] {traced.firstKey(0)}, new double[] {1}, List.of())
        : Sample.NONE;
  }

  private void fetch() {
    while (!background.isEmpty()) {
      background.remove().run();
    }
    keeper.step(demand, () -> true);
  }

  private Layout layout() {
    return catalog.latest().layout();
  }

  private static List<String> readersOf(Layout layout) {
    return layout.readCopies().stream().flatMap(copy -> copy.readers().stream()).toList();
  }

  @Test
  void testReadersEnterTheLayoutWithTheirRowsAndLeaveWhenIdle() {
    pass(Duration.ofMinutes(1), 0.55);
    assertThat(layout()).isEqualTo(placed);
    Layout spared = keeper.withFetches(placed);

    fetch();

    assertThat(layout()).isEqualTo(spared);
    assertThat(layout().readCopies()).extracting(ReadCopy::replicas).containsExactly(mirrors);
    assertThat(layout().rangesByWorker()).isEqualTo(disks);
    pass(ReadCopyDemand.LEAST_IDLE.multipliedBy(2), 0.2);
    assertThat(layout()).isEqualTo(placed);
  }

  @Test
  void testMirrorsThatKeepUpExportOnceAndSlowly() {
    pass(Duration.ofMinutes(1), 0.55);
    fetch();

    Order first = orders.getFirst();
    assertThat(mirrors).contains(first.source);
    assertThat(orders.subList(1, orders.size()))
        .isNotEmpty()
        .allMatch(order -> order.source.equals(first.reader))
        .allMatch(order -> order.bytesPerSecond == 2 * first.bytesPerSecond);
  }

  /** On 96 machines every round of reports added readers, until one copy had 22. */
  @Test
  void testCopyGetsNoFurtherReadersWhileSomeAreFetching() {
    pass(Duration.ofMinutes(1), 0.55);
    fetch();
    ReadCopy copy = layout().readCopies().getFirst();
    hot = new HashSet<>(copy.readers());
    copy.readers().forEach(reader -> hot.addAll(placed.mirrorsOf(reader)));
    traced = copy.keys();

    pass(Duration.ofMinutes(5), 0.6);

    List<ReadCopy> planned = keeper.withFetches(layout()).readCopies();
    assertThat(planned).as("a reader's group lends none of its own tiles").hasSize(1);
    assertThat(planned.getFirst().readers().size() - copy.readers().size()).isBetween(1, 4);
  }

  @Test
  void testFailedOrDrainedReadersStayOut() {
    pass(Duration.ofMinutes(1), 1);
    List<String> readers = new ArrayList<>(readersOf(keeper.withFetches(placed)));
    String unable = readers.removeFirst();
    String drained = readers.removeFirst();
    unableToFetch.add(unable);
    catalog.members().setDraining(drained, true);

    fetch();

    assertThat(readersOf(layout())).isNotEmpty().isEqualTo(readers);
  }

  @Test
  void testCopyOfTilesThatHaveMovedMeanwhileIsGivenUp() {
    pass(Duration.ofMinutes(1), 0.55);
    Layout moved =
        new Layout(
            placed.tiles().stream()
                .map(tile -> tile.withReplicas(tile.replicas().subList(1, 3)))
                .toList());
    catalog.update(term, base -> new CatalogChange(base.withLayout(moved)));

    fetch();

    assertThat(layout()).isEqualTo(moved);
  }

  @Override
  public Inventory inventory(String worker, long version) {
    return new Inventory(1, 0, Map.of(part, disks.get(worker)));
  }

  @Override
  public void copy(String worker, List<Copy> copies, long bytesPerSecond) {
    orders.add(new Order(worker, copies.getFirst().peers().getFirst(), bytesPerSecond));
    if (!unableToFetch.contains(worker)) {
      disks.merge(worker, Copy.keysOf(copies), KeyRanges::union);
    }
  }

  @Override
  public void checkpoint(String worker, Checkpoints order) {
    throw new AssertionError("no log is trimmed");
  }

  @Override
  public void discard(String worker, Discard order) {
    throw new AssertionError("no garbage is collected");
  }
}
