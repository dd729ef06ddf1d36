package org.geoquilt.cluster.write.load;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.cluster.simulation.Disk;
import org.geoquilt.cluster.simulation.SimulatedRow;
import org.geoquilt.cluster.simulation.SimulatedWorker;
import org.geoquilt.cluster.simulation.Timeline;
import org.geoquilt.cluster.simulation.World;
import org.geoquilt.cluster.write.committer.SimulatedCommitters;
import org.geoquilt.cluster.write.quorum.ReplicaRequest;
import org.geoquilt.cluster.write.quorum.Transport;
import org.geoquilt.cluster.write.quorum.WritePatience;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.storage.write.Spool;
import org.geoquilt.storage.write.TestSegments;

/** Takes a real {@link Load}'s requests to simulated workers, late or not at all. */
public final class SimulatedTransport implements Transport {
  public static final SortSpace ROOM =
      new SortSpace(Volume.of(Path.of(System.getProperty("java.io.tmpdir"))));

  private final World world;
  private final Timeline time;
  private final Map<Long, Disk.Share> parts = new HashMap<>();
  private final List<ReplicaRequest.Report> reports = new ArrayList<>();
  private final PriorityQueue<Long> arrivals = new PriorityQueue<>();

  private final WritePatience patience;

  public SimulatedTransport(World world, WritePatience patience) {
    this.patience = patience;
    this.world = world;
    time = world.time();
  }

  public static Load begin(
      World world,
      Catalog catalog,
      Snapshot snapshot,
      LoadPreparation control,
      SimulatedCommitters committers) {
    return new Load(
        catalog,
        snapshot,
        null,
        control,
        new SimulatedTransport(world, WritePatience.LOAD),
        ROOM,
        committers);
  }

  @Override
  public WritePatience patience() {
    return patience;
  }

  @Override
  public void start(ReplicaRequest request) {
    if (request instanceof ReplicaRequest.Ship ship) {
      parts.computeIfAbsent(ship.sorter().part(), _ -> read(ship.sorter()));
    }
    long there = world.latency();
    long back = world.latency();
    arrivals.add(time.now() + there + back);
    time.after(
        there,
        () -> {
          ReplicaRequest.Report report = run(request);
          time.after(back, () -> arrive(report));
        });
  }

  private static Disk.Share read(PartSorter sorter) {
    Segment segment = TestSegments.build(out -> sorter.writeSegment(KeyRanges.ALL, out));
    boolean tombstones = segment.tiledColumn() < 0;
    Set<SimulatedRow> rows = new HashSet<>();
    for (int row = 0; row < segment.rows(); row++) {
      long value = tombstones ? 0 : (Long) segment.read(0, new int[] {row}).get(0);
      rows.add(new SimulatedRow(segment.rowId(row), segment.homeKey(row), value));
    }
    return new Disk.Share(KeyRanges.ALL, rows);
  }

  private ReplicaRequest.Report run(ReplicaRequest request) {
    SimulatedWorker worker = world.worker(request.worker());
    try {
      travel();
      KeyRanges keys =
          switch (request) {
            case ReplicaRequest.Probe probe -> worker.held(probe.logs());
            case ReplicaRequest.Ship(_, PartSorter sorter, KeyRanges ranges) -> {
              worker.store(sorter.part(), parts.get(sorter.part()).within(ranges));
              yield ranges;
            }
            case ReplicaRequest.Assemble order -> assemble(worker, order);
            case ReplicaRequest.Copy order -> copy(worker, order);
          };
      travel();
      return new ReplicaRequest.Done(request, worker.incarnation(), keys);
    } catch (NoSuchElementException e) {
      return new ReplicaRequest.SpoolLost(
          (ReplicaRequest.Assemble) request, new Spool.Loss(e.getMessage(), "it is gone"));
    } catch (SqlException e) {
      return new ReplicaRequest.Failed(request, e);
    }
  }

  private KeyRanges assemble(SimulatedWorker worker, ReplicaRequest.Assemble order) {
    worker.held(List.of());
    Set<SimulatedRow> rows = new HashSet<>();
    for (Spool spool : order.spools()) {
      rows.addAll(
          world
              .worker(spool.worker())
              .spooled(spool)
              .filter(_ -> !world.loses())
              .orElseThrow(() -> new NoSuchElementException(spool.worker())));
    }
    worker.store(order.part(), new Disk.Share(KeyRanges.ALL, rows).within(order.ranges()));
    return order.ranges();
  }

  private KeyRanges copy(SimulatedWorker worker, ReplicaRequest.Copy order) {
    world.copy(
        order.worker(), List.of(new Replicas.Copy(order.part(), order.ranges(), order.peers())), 0);
    if (!worker.held(List.of(ChangeLog.ofPending(List.of(order.ref())))).contains(order.ranges())) {
      throw new SqlException(SqlState.UNAVAILABLE, "no peer had the rows");
    }
    return order.ranges();
  }

  private void travel() {
    if (world.loses()) {
      throw new SqlException(SqlState.UNAVAILABLE, "a message was lost");
    }
  }

  private void arrive(ReplicaRequest.Report report) {
    arrivals.remove();
    reports.add(report);
  }

  @Override
  public List<ReplicaRequest.Report> await(Duration limit) {
    if (reports.isEmpty()) {
      long untilNext = arrivals.isEmpty() ? Long.MAX_VALUE : arrivals.peek() - time.now();
      time.sleep(Math.clamp(untilNext, 1, limit.toMillis()));
    }
    List<ReplicaRequest.Report> arrived = List.copyOf(reports);
    reports.clear();
    return arrived;
  }

  @Override
  public boolean hasProgressed() {
    return false;
  }

  @Override
  public long nanoTime() {
    return time.nanos();
  }

  @Override
  public void retract(String worker, Set<Long> aborted) {
    time.after(
        world.latency(),
        () -> {
          try {
            travel();
            world.discard(worker, Replicas.Discard.ofAborted(aborted));
          } catch (SqlException _) {
            // Left to garbage collection.
          }
        });
  }

  /** Errands that are on their way still arrive, as they may in a real network. */
  @Override
  public void close() {}
}
