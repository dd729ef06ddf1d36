package org.geoquilt.cluster.query;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.geoquilt.cluster.rpc.Nothing;
import org.geoquilt.cluster.rpc.RpcClient;
import org.geoquilt.cluster.rpc.RpcException;
import org.geoquilt.data.SqlException;

/**
 * How the workers have lately treated this node. The catalog takes many seconds to notice a death,
 * and never notices a worker that is slow, or cut off from this node alone. So a worker is asked
 * for a sign of life when it has been quiet while somebody waits for it, or is being avoided. A
 * busy cluster sends no such requests, and nor does an idle one. Thread-safe.
 */
final class Peers {
  private static final long QUIET_NANOS = Duration.ofMillis(300).toNanos();
  private static final long OUTLOOK_NANOS = Duration.ofMillis(100).toNanos();

  /** A worker that gives no sign of life for this long is suspect. */
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(1);

  /** What a worker said longer ago than this no longer counts. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final class Peer {
    final AtomicBoolean beingAsked = new AtomicBoolean();
    volatile long lastContact = System.nanoTime();
    volatile Pressure pressure;
    volatile boolean suspect;
  }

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
    Peer peer = peer(worker);
    peer.pressure = pressure;
    note(peer, false);
  }

  void couldNotReach(String worker) {
    note(peer(worker), true);
  }

  private void note(Peer peer, boolean suspect) {
    peer.lastContact = System.nanoTime();
    if (peer.suspect != suspect) {
      peer.suspect = suspect;
      latest = null;
    }
  }

  /** Asks the worker for a sign of life, in the background, unless it has just given one. */
  void watch(String worker) {
    Peer peer = peer(worker);
    if (System.nanoTime() - peer.lastContact > QUIET_NANOS
        && peer.beingAsked.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> ask(worker, peer));
    }
  }

  private void ask(String worker, Peer peer) {
    try {
      heardFrom(worker, rpc.call(worker, WorkerStatus.ASK, new Nothing(), ANSWER_LIMIT).pressure());
    } catch (RpcException | SqlException _) {
      couldNotReach(worker);
    } finally {
      peer.beingAsked.set(false);
    }
  }

  Outlook outlook() {
    Dated dated = latest;
    long now = System.nanoTime();
    if (dated == null || now - dated.made > OUTLOOK_NANOS) {
      dated = new Dated(survey(directory.liveWorkers(), now), now);
      latest = dated;
    }
    return dated.outlook;
  }

  private Outlook survey(Set<String> live, long now) {
    Pressure unknown = assumed.get();
    Map<String, Pressure> pressures = HashMap.newHashMap(live.size());
    for (String worker : live) {
      Peer peer = peer(worker);
      if (peer.suspect) {
        watch(worker);
      } else {
        Pressure last = peer.pressure;
        pressures.put(
            worker, last == null || now - peer.lastContact > MEMORY_NANOS ? unknown : last);
      }
    }
    Outlook outlook = Outlook.of(pressures);
    outlook.lagging().forEach(this::watch);
    return outlook;
  }

  private Peer peer(String worker) {
    return peers.computeIfAbsent(worker, _ -> new Peer());
  }
}
