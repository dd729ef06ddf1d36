package org.geoquilt.cluster.health;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.tiling.routing.ReplicaLoad;

/**
 * Passive health checks, with probes on demand: how the workers have lately treated this node. The
 * catalog takes many seconds to notice a death, and never notices a worker that is slow, or cut off
 * from this node alone. So a worker is asked for a sign of life when it has been quiet while
 * somebody waits for it, or is being avoided. A busy cluster sends no such requests, and nor does
 * an idle one. Its costs grow with the workers that this node deals with, not with the cluster.
 *
 * <p>A fault is found once. A gateway names the workers that it cannot reach in every task, and a
 * worker names those that it cannot reach in every answer. Thread-safe.
 */
public final class PeerMonitor {
  private static final long HEALTH_LIFETIME_NANOS = Duration.ofMillis(20).toNanos();

  /** How long another node's word counts. It says so again with each task. */
  private static final long HEARSAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** The handicap of a worker that is to be chosen only if there is no other. */
  private static final double SHUNNED = 1000;

  /**
   * A worker with this handicap may get no tasks, so only probes can show that it has recovered.
   */
  private static final double DOUBTFUL_TRANSIT = 1.5;

  /** A busy worker is asked this often, or so that all workers' probes are this far apart. */
  private static final long BUSY_QUIET_NANOS = Duration.ofMillis(200).toNanos();

  private static final long PROBE_SPACING_NANOS = Duration.ofMillis(2).toNanos();

  private record CachedHealth(ClusterHealth health, Set<String> unreached, long made) {}

  private final RpcClient rpc;
  private final ClusterDirectory directory;
  private final Supplier<WorkerLoad> assumed;
  private final Map<String, PeerState> peers = new ConcurrentHashMap<>();
  private final Map<String, Long> lastDenounced = new ConcurrentHashMap<>();
  private volatile CachedHealth latest;
  private volatile int liveCount;

  /** The last parameter gives the load to assume for a worker of which there is no news. */
  public PeerMonitor(RpcClient rpc, ClusterDirectory directory, Supplier<WorkerLoad> assumed) {
    this.assumed = assumed;
    this.rpc = rpc;
    this.directory = directory;
  }

  public void heardFrom(String worker, WorkerLoad load) {
    long now = System.nanoTime();
    peer(worker).queue.answered(now);
    invalidateIf(peer(worker).endedTask(load, now));
  }

  /** A task is on its way, and adds so much to the worker's backlog until it has {@link #ended}. */
  public void sent(String worker, double expectedMillis) {
    PeerLoad queue = peer(worker).queue;
    queue.sent(expectedMillis);
    queue.await(System.nanoTime());
  }

  public void ended(String worker, double expectedMillis) {
    peer(worker).queue.ended(expectedMillis, System.nanoTime());
  }

  /** Hears that the worker has called some keys missing. */
  public void lackedRows(String worker) {
    peer(worker).queue.lackedRows(System.nanoTime());
  }

  /** Whether it did so too recently for a repair to have brought the rows. */
  public boolean hasJustLackedRows(String worker) {
    return peer(worker).queue.hasJustLackedRows(System.nanoTime());
  }

  /** Returns how many of the worker's cores are likely to be free. */
  public int idleCores(String worker) {
    return peer(worker).queue.idleCores(System.nanoTime());
  }

  /** Hears the CPU time of a task whose kind has been measured on the worker's mirrors. */
  public void took(String worker, double cpuMillis, double expectedMillis) {
    peer(worker).queue.took(cpuMillis, expectedMillis, System.nanoTime());
  }

  /**
   * Says how each worker stands, for one choice among replicas. A worker that has not answered yet
   * counts as cold, so a node keeps to the peers that it knows, unless it explores the others.
   */
  public Function<String, ReplicaLoad> loads(boolean explore) {
    ClusterHealth health = health();
    long now = System.nanoTime();
    return worker -> {
      PeerState peer = peer(worker);
      double transit = peer.transitHandicap();
      if (explore && (!peer.isKnown() || transit > DOUBTFUL_TRANSIT)) {
        watch(worker);
      }
      double slowness =
          health.isolated().contains(worker)
              ? SHUNNED
              : peer.load(now).map(WorkerLoad::slowness).orElse(1.0);
      // The clock stands in for the measured pace of a cold worker, which has done few tasks.
      double pace = peer.queue.pace(now);
      long coldNanos = peer.coldNanos(now);
      pace = coldNanos > 0 ? Math.max(pace, SlowStart.handicap(coldNanos)) : pace;
      return new ReplicaLoad(
          peer.queue.backlogMillis(now),
          slowness * transit * pace,
          peer.queue.crowd(now),
          peer.queue.recentMillis(now));
    };
  }

  /** Hears how much longer a small task took than its worker had it. */
  public void noteTransit(String worker, long nanos) {
    peer(worker).noteTransit(nanos);
  }

  /** Hears of workers that another node cannot reach. They count as isolated for a while. */
  public void heardOf(Set<String> unreached) {
    unreached.forEach(worker -> lastDenounced.put(worker, System.nanoTime()));
  }

  /**
   * The workers that this node has itself found silent or dead, and those that it knows to be down
   * while they have tiles. Workers do not read the list of members, so a gateway must tell them.
   */
  public Set<String> unreached() {
    CachedHealth cached = latest;
    return peers.isEmpty() || (cached != null && cached.unreached.isEmpty())
        ? Set.of()
        : current().unreached;
  }

  public void couldNotReach(String worker) {
    invalidateIf(peer(worker).failed(System.nanoTime()));
  }

  private void invalidateIf(boolean changed) {
    if (changed) {
      latest = null;
    }
  }

  /** Asks the worker for a sign of life, in the background, unless it has just given one. */
  public void watch(String worker) {
    PeerState peer = peer(worker);
    if (peer.beginAsking(System.nanoTime())) {
      Thread.startVirtualThread(() -> ask(worker, peer));
    }
  }

  private void ask(String worker, PeerState peer) {
    try {
      WorkerStatus status =
          rpc.call(worker, WorkerStatus.ASK, new EmptyMessage(), AdaptiveTimeout.MOST);
      long mostQuiet = Math.max(BUSY_QUIET_NANOS, PROBE_SPACING_NANOS * liveCount);
      invalidateIf(peer.answered(status.load(), System.nanoTime(), mostQuiet));
    } catch (RpcException | SqlException _) {
      couldNotReach(worker);
    } finally {
      peer.endAsking();
    }
  }

  /** For how long the worker has been suspect without a break, or 0. */
  public long suspectNanos(String worker) {
    return peer(worker).suspectNanos(System.nanoTime());
  }

  public ClusterHealth health() {
    return current().health;
  }

  private CachedHealth current() {
    CachedHealth cached = latest;
    long now = System.nanoTime();
    if (cached == null || now - cached.made > HEALTH_LIFETIME_NANOS) {
      cached = assess(directory.liveWorkers());
      latest = cached;
    }
    return cached;
  }

  private CachedHealth assess(Set<String> live) {
    liveCount = live.size();
    long now = System.nanoTime();
    long timeout =
        AdaptiveTimeout.nanos(peers.values().stream().flatMapToLong(peer -> peer.delay(now)));
    Set<String> suspects = new HashSet<>();
    Map<String, WorkerLoad> news = new HashMap<>();
    peers.forEach(
        (worker, peer) -> {
          if (live.contains(worker) && peer.isSuspect(now, timeout)) {
            suspects.add(worker);
          } else if (live.contains(worker)) {
            peer.load(now).ifPresent(load -> news.put(worker, load));
          }
        });
    Set<String> usable = suspects.isEmpty() ? live : Sets.difference(live, suspects);
    ClusterHealth health = ClusterHealth.of(usable, news, assumed.get());
    suspects.forEach(this::watch);
    health.lagging().forEach(this::watch);
    health.isolated().forEach(this::watch);
    lastDenounced.values().removeIf(then -> now - then > HEARSAY_NANOS);
    Set<String> unreached = new HashSet<>(Sets.difference(peers.keySet(), live));
    unreached.removeIf(worker -> !directory.layout().workers().contains(worker));
    unreached.addAll(Sets.filter(suspects, worker -> peer(worker).isUnreached()));
    return new CachedHealth(health.isolating(lastDenounced.keySet()), Set.copyOf(unreached), now);
  }

  private PeerState peer(String worker) {
    return peers.computeIfAbsent(worker, _ -> new PeerState(System.nanoTime()));
  }
}
