package org.geoquilt.cluster.replication;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pull-based replication: one order to copy parts from peers. Several threads work on it, since a
 * small part is all round trips and syncs. A peer that is out of reach is waited for once, and not
 * for every part.
 */
final class SegmentFetch {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFetch.class);
  private static final Duration PROBE_LIMIT = Duration.ofSeconds(10);

  private final SegmentStore store;
  private final PeerRoutes peers;
  private final Queue<Replicas.Copy> waiting;
  private final RateLimiter pace;
  private final Map<String, Supplier<Boolean>> reachable = new ConcurrentHashMap<>();

  private final boolean throttled;
  private volatile boolean cancelled;

  SegmentFetch(SegmentStore store, PeerRoutes peers, SegmentProtocol.Fetch order) {
    this.store = store;
    this.peers = peers;
    waiting = new ConcurrentLinkedQueue<>(order.copies());
    throttled = order.bytesPerSecond() < Long.MAX_VALUE;
    pace = RateLimiter.create((double) order.bytesPerSecond());
  }

  /** Copies parts until none is waiting. Only a full disk is an error. */
  void work() {
    for (Replicas.Copy copy = waiting.poll(); copy != null; copy = waiting.poll()) {
      copy(copy);
    }
  }

  private void copy(Replicas.Copy copy) {
    for (String peer : copy.peers()) {
      KeyRanges lacking = lacking(copy);
      if (isAbandoned()) {
        return;
      } else if (!lacking.isEmpty() && isReachable(peer)) {
        fetch(peer, new SegmentProtocol.Share(copy.part(), lacking));
      }
    }
    if (!lacking(copy).isEmpty()) {
      List<PeerShelf> shelves =
          copy.peers().stream()
              .map(peer -> new PeerShelf(peers, peer, () -> isReachable(peer)))
              .toList();
      store.salvage().recover(copy.part(), copy.ranges(), shelves);
    }
  }

  private KeyRanges lacking(Replicas.Copy copy) {
    return store.inventoryOf(copy.part()).lacking(copy.part(), copy.ranges());
  }

  /**
   * The parts that have been begun are finished, unless they are throttled: those could keep their
   * threads from repairs for hours.
   */
  void cancel() {
    cancelled = true;
    waiting.clear();
  }

  private boolean isAbandoned() {
    return cancelled && throttled;
  }

  private boolean isReachable(String peer) {
    return reachable.computeIfAbsent(peer, _ -> Suppliers.memoize(() -> probe(peer))).get();
  }

  /** It finds a way to the peer, and gives up on a silent one sooner than a stream would. */
  private boolean probe(String peer) {
    try {
      peers.ask(peer, SegmentProtocol.PROBE, new SegmentProtocol.Parts(List.of()), PROBE_LIMIT);
      return true;
    } catch (RpcException | SqlException e) {
      LOG.info("cannot copy from {}: {}", peer, e.getMessage());
      return false;
    }
  }

  private void fetch(String peer, SegmentProtocol.Share share) {
    try (var call = peers.open(peer, SegmentProtocol.EXPORT, share)) {
      store.add(share.part(), SegmentProtocol.receiving(() -> paced(call.next())));
    } catch (RpcException | SqlException e) {
      if (e instanceof SqlException known && known.state() == SqlState.DISK_FULL) {
        throw e;
      }
      LOG.info("could not copy part {} from {}: {}", share.part(), peer, e.getMessage());
      reachable.remove(peer);
    }
  }

  private SegmentProtocol.Chunk paced(SegmentProtocol.Chunk chunk) {
    if (isAbandoned()) {
      throw new RpcException("the caller", "cancelled", null);
    }
    pace.acquire(chunk == null ? 1 : Math.max(1, chunk.bytes().length));
    return chunk;
  }
}
