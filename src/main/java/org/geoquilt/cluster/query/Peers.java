package org.geoquilt.cluster.query;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.geoquilt.cluster.rpc.Nothing;
import org.geoquilt.cluster.rpc.RpcClient;
import org.geoquilt.cluster.rpc.RpcException;
import org.geoquilt.data.SqlException;

/**
 * How the workers have lately treated this node. The catalog takes many seconds to notice a death,
 * and never notices a worker that is slow, or cut off from this node alone. So a worker is asked
 * for a sign of life when it has been quiet while somebody waits for it, or is being avoided. A
 * busy cluster sends no such requests, and nor does an idle one. Its costs grow with the workers
 * that this node deals with, not with the cluster. Thread-safe.
 */
final class Peers {
  private static final long OUTLOOK_NANOS = Duration.ofMillis(100).toNanos();

  private record Dated(Outlook outlook, long made) {}

  private final RpcClient rpc;
  private final Directory directory;
  private final Supplier<Pressure> assumed;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private volatile Dated latest;

  /** The last parameter gives the pressure to assume for a worker of which there is no news. */
  Peers(RpcClient rpc, Directory directory, Supplier<Pressure> assumed) {
    this.assumed = assumed;
    this.rpc = rpc;
    this.directory = directory;
  }

  void heardFrom(String worker, Pressure pressure) {
    outdateIf(peer(worker).endedTask(pressure, System.nanoTime()));
  }

  void couldNotReach(String worker) {
    outdateIf(peer(worker).failed(System.nanoTime()));
  }

  private void outdateIf(boolean changed) {
    if (changed) {
      latest = null;
    }
  }

  /** Asks the worker for a sign of life, in the background, unless it has just given one. */
  void watch(String worker) {
    Peer peer = peer(worker);
    if (peer.beginAsking(System.nanoTime())) {
      Thread.startVirtualThread(() -> ask(worker, peer));
    }
  }

  private void ask(String worker, Peer peer) {
    try {
      WorkerStatus status = rpc.call(worker, WorkerStatus.ASK, new Nothing(), Patience.MOST);
      outdateIf(peer.answered(status.pressure(), System.nanoTime()));
    } catch (RpcException | SqlException _) {
      couldNotReach(worker);
    } finally {
      peer.endAsking();
    }
  }

  Outlook outlook() {
    Dated dated = latest;
    long now = System.nanoTime();
    if (dated == null || now - dated.made > OUTLOOK_NANOS) {
      dated = new Dated(survey(directory.liveWorkers()), now);
      latest = dated;
    }
    return dated.outlook;
  }

  private Outlook survey(Set<String> live) {
    long now = System.nanoTime();
    long patience = Patience.nanos(peers.values().stream().flatMapToLong(peer -> peer.delay(now)));
    Set<String> suspects = new HashSet<>();
    Map<String, Pressure> news = new HashMap<>();
    peers.forEach(
        (worker, peer) -> {
          if (live.contains(worker) && peer.isSuspect(now, patience)) {
            suspects.add(worker);
          } else if (live.contains(worker)) {
            peer.pressure(now).ifPresent(pressure -> news.put(worker, pressure));
          }
        });
    Set<String> usable = suspects.isEmpty() ? live : Sets.difference(live, suspects);
    Outlook outlook = Outlook.of(usable, news, assumed.get());
    suspects.forEach(this::watch);
    outlook.lagging().forEach(this::watch);
    return outlook;
  }

  private Peer peer(String worker) {
    return peers.computeIfAbsent(worker, _ -> new Peer(System.nanoTime()));
  }
}
