package org.geoquilt.cluster.health;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.geoquilt.error.SqlException;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;

/**
 * Passive health checks, with probes on demand: how the workers have lately treated this node. The
 * catalog takes many seconds to notice a death, and never notices a worker that is slow, or cut off
 * from this node alone. So a worker is asked for a sign of life when it has been quiet while
 * somebody waits for it, or is being avoided. A busy cluster sends no such requests, and nor does
 * an idle one. Its costs grow with the workers that this node deals with, not with the cluster.
 * Thread-safe.
 */
public final class PeerMonitor {
  private static final long HEALTH_LIFETIME_NANOS = Duration.ofMillis(100).toNanos();

  private record CachedHealth(ClusterHealth health, long made) {}

  private final RpcClient rpc;
  private final ClusterDirectory directory;
  private final Supplier<WorkerLoad> assumed;
  private final Map<String, PeerState> peers = new ConcurrentHashMap<>();
  private volatile CachedHealth latest;

  /** The last parameter gives the load to assume for a worker of which there is no news. */
  public PeerMonitor(RpcClient rpc, ClusterDirectory directory, Supplier<WorkerLoad> assumed) {
    this.assumed = assumed;
    this.rpc = rpc;
    this.directory = directory;
  }

  public void heardFrom(String worker, WorkerLoad load) {
    invalidateIf(peer(worker).endedTask(load, System.nanoTime()));
  }

  /** A task is on its way, which adds so much to the worker's backlog. */
  public void sent(String worker, double shares) {
    peer(worker).sent(shares);
  }

  /** How long a task would wait at each worker, in even shares of all keys on a usual core. */
  public ToDoubleFunction<String> backlogs() {
    Map<String, Double> lagging = health().lagging();
    long now = System.nanoTime();
    return worker -> {
      PeerState peer = peers.get(worker);
      return peer == null ? 0 : (peer.backlog(now) + 1) * lagging.getOrDefault(worker, 1.0) - 1;
    };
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
      invalidateIf(peer.answered(status.load(), System.nanoTime()));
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
    CachedHealth cached = latest;
    long now = System.nanoTime();
    if (cached == null || now - cached.made > HEALTH_LIFETIME_NANOS) {
      cached = new CachedHealth(assess(directory.liveWorkers()), now);
      latest = cached;
    }
    return cached.health;
  }

  private ClusterHealth assess(Set<String> live) {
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
    health.lagging().keySet().forEach(this::watch);
    return health;
  }

  private PeerState peer(String worker) {
    return peers.computeIfAbsent(worker, _ -> new PeerState(System.nanoTime()));
  }
}
