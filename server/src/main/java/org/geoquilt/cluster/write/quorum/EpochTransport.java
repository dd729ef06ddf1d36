package org.geoquilt.cluster.write.quorum;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Iterables;
import com.google.common.collect.Queues;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.geoquilt.cluster.replication.SegmentProtocol;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.storage.layer.ChangeLog;

/**
 * Runs an epoch's requests with one call to each worker: the segments of all its parts and the
 * probe travel together. A call outlasts its epoch, so a replica that is slow still gets its share.
 */
public final class EpochTransport implements Transport {
  /** A worker that takes longer is left to repair. */
  private static final Duration CALL_LIMIT = Duration.ofSeconds(10);

  /** A worker that has so many bytes of calls open is sent no more segments. */
  private static final long MAX_OPEN_BYTES = 8 << 20;

  private static final int WORKERS_WORTH_ALL_CORES = 48;

  private final RpcClient client;

  /** For each worker, the bytes of the open calls of this epoch and earlier ones. */
  private final Map<String, Long> openBytes;

  private final Set<String> lagging;
  private final CallTimes times = new CallTimes();
  private final FetchProgress fetches = new FetchProgress();
  private final Map<String, List<ReplicaRequest>> unsent = new LinkedHashMap<>();
  private final BlockingQueue<List<ReplicaRequest.Report>> reports = new LinkedBlockingQueue<>();

  private final Map<ReplicaRequest.Segment, SegmentProtocol.Chunk> segments = new HashMap<>();

  /** The probes of one round all have the same list, which is encoded once. */
  private final IdentityHashMap<List<ChangeLog>, Map<Long, byte[]>> encodedLogs =
      new IdentityHashMap<>();

  /** The map is shared by all of a committer's epochs, and must be thread-safe. */
  public EpochTransport(RpcClient client, Map<String, Long> openBytes) {
    this.client = client;
    this.openBytes = openBytes;
    lagging = Set.copyOf(openBytes.keySet());
  }

  @Override
  public void start(ReplicaRequest request) {
    unsent.computeIfAbsent(request.worker(), _ -> new ArrayList<>()).add(request);
  }

  @Override
  public List<ReplicaRequest.Report> await(Duration limit) {
    long began = System.nanoTime();
    cutSegments();
    unsent.forEach(this::send);
    times.noteSent(unsent.size(), began);
    unsent.clear();
    encodedLogs.clear();
    List<List<ReplicaRequest.Report>> arrived = new ArrayList<>();
    Queues.drainUninterruptibly(reports, arrived, 1, limit);
    reports.drainTo(arrived);
    return arrived.stream().flatMap(List::stream).toList();
  }

  /** In a large cluster, all the gateway's cores cut the workers' segments. */
  private void cutSegments() {
    if (unsent.size() >= WORKERS_WORTH_ALL_CORES) {
      Map<ReplicaRequest.Segment, ReplicaRequest.Ship> distinct = new HashMap<>();
      for (ReplicaRequest request : Iterables.concat(unsent.values())) {
        if (request instanceof ReplicaRequest.Ship ship) {
          distinct.put(ship.segment(), ship);
        }
      }
      distinct.keySet().removeAll(segments.keySet());
      segments.putAll(
          List.copyOf(distinct.values()).parallelStream()
              .collect(toMap(ReplicaRequest.Ship::segment, EpochTransport::cut)));
    }
  }

  private void send(String worker, List<ReplicaRequest> requests) {
    List<SegmentProtocol.Chunk> files = new ArrayList<>();
    List<ChangeLog> probed = List.of();
    for (ReplicaRequest request : requests) {
      switch (request) {
        case ReplicaRequest.Ship ship ->
            files.add(segments.computeIfAbsent(ship.segment(), _ -> cut(ship)));
        case ReplicaRequest.Probe probe -> probed = probe.logs();
        case ReplicaRequest.Assemble _, ReplicaRequest.Copy _ ->
            throw new IllegalArgumentException("an epoch has all its rows at the gateway");
      }
    }
    if (!files.isEmpty() && openBytes.getOrDefault(worker, 0L) > MAX_OPEN_BYTES) {
      reports.add(failures(requests, new SqlException(SqlState.UNAVAILABLE, "it is far behind")));
      return;
    }
    long bytes = files.stream().mapToLong(file -> file.bytes().length).sum();
    var append =
        new SegmentProtocol.Append(
            files, encodedLogs.computeIfAbsent(probed, SegmentProtocol.Append::encode));
    countOpen(worker, bytes);
    Thread.startVirtualThread(
        () -> {
          List<ReplicaRequest.Report> outcome = call(worker, append, requests);
          countOpen(worker, -bytes);
          reports.add(outcome);
        });
  }

  private void countOpen(String worker, long bytes) {
    if (bytes != 0) {
      openBytes.merge(worker, bytes, (old, more) -> old + more == 0 ? null : old + more);
    }
  }

  private static SegmentProtocol.Chunk cut(ReplicaRequest.Ship ship) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ship.sorter().writeSegment(ship.ranges(), out);
    return new SegmentProtocol.Chunk(ship.part(), out.toByteArray());
  }

  private List<ReplicaRequest.Report> call(
      String worker, SegmentProtocol.Append append, List<ReplicaRequest> requests) {
    try {
      SegmentProtocol.Held held = client.call(worker, SegmentProtocol.APPEND, append, CALL_LIMIT);
      fetches.note(worker, held);
      times.noteReply(worker, held.nanos());
      return requests.stream()
          .<ReplicaRequest.Report>map(
              request ->
                  new ReplicaRequest.Done(
                      request,
                      held.incarnation(),
                      request instanceof ReplicaRequest.Ship ship ? ship.ranges() : held.keys()))
          .toList();
    } catch (RuntimeException | Error failure) {
      return failures(requests, failure);
    }
  }

  private static List<ReplicaRequest.Report> failures(
      List<ReplicaRequest> requests, Throwable cause) {
    return requests.stream()
        .<ReplicaRequest.Report>map(
            request ->
                new ReplicaRequest.Failed(
                    request, SegmentProtocol.explain(request.worker(), cause)))
        .toList();
  }

  @Override
  public boolean hasProgressed() {
    return false;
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
  public WritePatience patience() {
    return WritePatience.EPOCH;
  }

  @Override
  public boolean isLagging(String worker) {
    return lagging.contains(worker);
  }

  @Override
  public void describeCalls(EpochEvent event) {
    times.describe(event);
  }

  @Override
  public void retract(String worker, Set<Long> parts) {
    try (Transport plain = new RpcTransport(client)) {
      plain.retract(worker, parts);
    }
  }

  @Override
  public void close() {
    unsent.clear();
  }
}
