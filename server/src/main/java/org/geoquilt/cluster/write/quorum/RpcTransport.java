package org.geoquilt.cluster.write.quorum;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.cluster.replication.RemoteReplicas;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.cluster.replication.SegmentProtocol;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.Inventory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a load's requests as calls. A segment is merged once for all the mirrors that hold its keys,
 * straight into their sockets.
 */
public final class RpcTransport implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(RpcTransport.class);

  /** Each takes about 4 MiB. A few workers that hang must not hold up the others. */
  private static final int MAX_SHIPMENTS_AT_ONCE = 16;

  private static final Duration PROBE_LIMIT = Duration.ofSeconds(5);
  private static final Duration RETRACT_LIMIT = Duration.ofMinutes(1);

  /** For how long one worker may hold up a merge that its mirrors share. */
  private static final Duration MIRROR_PATIENCE = Duration.ofMillis(500);

  private final RpcClient client;

  /** The shipments that were started since the last {@link #await}. */
  private final Map<ReplicaRequest.Segment, List<ReplicaRequest.Ship>> unsent =
      new LinkedHashMap<>();

  private final AtomicBoolean sent = new AtomicBoolean();
  private final FetchProgress fetches = new FetchProgress();

  /**
   * The shipments that are putting their rows in order, and have nothing to send yet; and those
   * that a worker does by itself, which end if it falls silent or its disk hangs.
   */
  private final Set<ReplicaRequest.Shipment> sorting = ConcurrentHashMap.newKeySet();

  /** At most one for each request that was started. */
  private final BlockingQueue<ReplicaRequest.Report> reports = new LinkedBlockingQueue<>();

  /** Platform threads, since merging would keep a virtual thread's carrier from queries. */
  private final ExecutorService shippers =
      Executors.newFixedThreadPool(
          MAX_SHIPMENTS_AT_ONCE, Thread.ofPlatform().name("ship-", 0).daemon().factory());

  private final ExecutorService waiters = Executors.newVirtualThreadPerTaskExecutor();

  public RpcTransport(RpcClient client) {
    this.client = client;
  }

  @Override
  public void start(ReplicaRequest request) {
    switch (request) {
      case ReplicaRequest.Ship ship ->
          unsent.computeIfAbsent(ship.segment(), _ -> new ArrayList<>()).add(ship);
      case ReplicaRequest.Assemble order -> leaveToWorker(order, () -> assemble(order));
      case ReplicaRequest.Copy order -> leaveToWorker(order, () -> copy(order));
      case ReplicaRequest.Probe probe ->
          Thread.startVirtualThread(() -> report(probe, () -> probe(probe)));
    }
  }

  private void leaveToWorker(ReplicaRequest.Shipment order, Supplier<ReplicaRequest.Report> call) {
    sorting.add(order);
    waiters.execute(
        () -> {
          report(order, call);
          sorting.remove(order);
        });
  }

  private void report(ReplicaRequest request, Supplier<ReplicaRequest.Report> work) {
    try {
      reports.add(work.get());
    } catch (RuntimeException | Error e) {
      reportFailure(request, e);
    }
  }

  private void reportFailure(ReplicaRequest request, Throwable e) {
    reports.add(new ReplicaRequest.Failed(request, SegmentProtocol.explain(request.worker(), e)));
  }

  /** The thread goes on to the next segment while these workers sync. */
  private void merge(List<ReplicaRequest.Ship> mirrors) {
    MirrorFanOut<SegmentProtocol.Chunk> chunks = new MirrorFanOut<>(MIRROR_PATIENCE);
    for (ReplicaRequest.Ship ship : mirrors) {
      var reader = chunks.addReader();
      inBackground(waiters, () -> send(ship, reader));
    }
    ReplicaRequest.Ship any = mirrors.getFirst();
    Consumer<SegmentProtocol.Chunk> put =
        chunk -> {
          sorting.remove(any);
          chunks.put(chunk);
        };
    try {
      if (chunks.awaitDemand()) {
        sorting.add(any);
        any.sorter().writeSegment(any.ranges(), SegmentProtocol.sending(any.part(), put));
        chunks.finish();
      }
    } catch (RuntimeException e) {
      chunks.fail(e);
    } catch (Error e) {
      chunks.fail(new SqlException(SqlState.INTERNAL_ERROR, e.toString(), null, e));
    } finally {
      sorting.remove(any);
    }
  }

  private void send(ReplicaRequest.Ship ship, MirrorFanOut<SegmentProtocol.Chunk>.Reader chunks) {
    try (chunks;
        var call = client.open(ship.worker(), SegmentProtocol.RECEIVE)) {
      // This waits for the connection, so that no rows are merged for a worker that is down.
      call.send(new SegmentProtocol.Chunk(ship.part(), new byte[0]));
      for (var chunk = chunks.next(); chunk != null; chunk = chunks.next()) {
        call.send(chunk);
        sent.set(true);
      }
      reports.add(done(ship, call.finish()));
    } catch (MirrorFanOut.DroppedException _) {
      inBackground(shippers, () -> merge(List.of(ship)));
    } catch (RuntimeException | Error e) {
      reportFailure(ship, e);
    }
  }

  private static void inBackground(ExecutorService threads, Runnable work) {
    try {
      threads.execute(work);
    } catch (RejectedExecutionException e) {
      LOG.debug("the load has ended", e);
    }
  }

  private static ReplicaRequest.Done done(ReplicaRequest.Shipment shipment, Inventory stored) {
    if (!stored.lacking(shipment.part(), shipment.ranges()).isEmpty()) {
      throw new SqlException(SqlState.IO_ERROR, "a segment was lost as soon as it was stored");
    }
    return new ReplicaRequest.Done(shipment, stored.incarnation(), shipment.ranges());
  }

  private ReplicaRequest.Report assemble(ReplicaRequest.Assemble order) {
    var assembly = new SegmentProtocol.Assembly(order.identity(), order.ranges(), order.spools());
    try (var call = client.open(order.worker(), SegmentProtocol.ASSEMBLE, assembly)) {
      SegmentProtocol.Assembled answer = call.next();
      return answer.lostSpool().isPresent()
          ? new ReplicaRequest.SpoolLost(order, answer.lostSpool().get())
          : done(order, answer.stored());
    }
  }

  private ReplicaRequest.Done copy(ReplicaRequest.Copy order) {
    List<Replicas.Copy> copies =
        List.of(new Replicas.Copy(order.part(), order.ranges(), order.peers()));
    new RemoteReplicas(new PeerRoutes(client, List::of))
        .copy(order.worker(), copies, Long.MAX_VALUE);
    ReplicaRequest.Done held =
        probe(
            new ReplicaRequest.Probe(
                order.worker(), List.of(ChangeLog.ofPending(List.of(order.ref())))));
    if (!held.keys().contains(order.ranges())) {
      throw new SqlException(SqlState.UNAVAILABLE, "no peer could give it the transaction's rows");
    }
    return new ReplicaRequest.Done(order, held.incarnation(), order.ranges());
  }

  private ReplicaRequest.Done probe(ReplicaRequest.Probe probe) {
    SegmentProtocol.Logs logs = new SegmentProtocol.Logs(probe.logs());
    var held = client.call(probe.worker(), SegmentProtocol.PROBE, logs, PROBE_LIMIT);
    fetches.note(probe.worker(), held);
    return new ReplicaRequest.Done(probe, held.incarnation(), held.keys());
  }

  @Override
  public List<ReplicaRequest.Report> await(Duration limit) {
    unsent.values().forEach(mirrors -> shippers.execute(() -> merge(mirrors)));
    unsent.clear();
    List<ReplicaRequest.Report> arrived = new ArrayList<>();
    try {
      ReplicaRequest.Report first = reports.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
      Optional.ofNullable(first).ifPresent(arrived::add);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "the load was cancelled", null, e);
    }
    reports.drainTo(arrived);
    return arrived;
  }

  @Override
  public boolean hasProgressed() {
    return sent.getAndSet(false) || !sorting.isEmpty();
  }

  @Override
  public boolean hasFetched(String worker) {
    return fetches.hasFetched(worker);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void retract(String worker, Set<Long> parts) {
    Thread.startVirtualThread(
        () -> {
          try {
            client.call(
                worker, SegmentProtocol.DISCARD, Replicas.Discard.ofAborted(parts), RETRACT_LIMIT);
          } catch (RpcException | SqlException e) {
            LOG.debug("leaving parts {} on {} to garbage collection", parts, worker, e);
          }
        });
  }

  @Override
  public void close() {
    shippers.shutdownNow();
    waiters.shutdownNow();
  }
}
