package org.geoquilt.cluster.replication;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.cluster.replication.SegmentProtocol.Yielding;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.Change;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.Rewrite;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pull-based replication: one order to copy rows from peers. Several threads work on it, since a
 * small table is all round trips and syncs. A peer that is out of reach is waited for once, and not
 * for every table.
 */
final class SegmentFetch {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFetch.class);
  private static final Duration PROBE_LIMIT = Duration.ofSeconds(10);

  private final SegmentStore store;
  private final PeerRoutes peers;
  private final Queue<Replicas.Copy> waiting;
  private final RateLimiter pace;
  private final LongAdder fetchedBytes;
  private final Map<String, Supplier<Boolean>> reachable = new ConcurrentHashMap<>();

  private final boolean throttled;
  private volatile boolean cancelled;

  SegmentFetch(
      SegmentStore store, PeerRoutes peers, SegmentProtocol.Fetch order, LongAdder fetchedBytes) {
    this.fetchedBytes = fetchedBytes;
    this.store = store;
    this.peers = peers;
    waiting = new ConcurrentLinkedQueue<>(order.copies());
    throttled = order.bytesPerSecond() < Long.MAX_VALUE;
    pace = RateLimiter.create((double) order.bytesPerSecond());
  }

  /** Makes copies until none is waiting. Only a full disk is an error. */
  void work() {
    for (Replicas.Copy copy = waiting.poll(); copy != null; copy = waiting.poll()) {
      copy(copy);
    }
  }

  private void copy(Replicas.Copy copy) {
    ChangeLog log = copy.log();
    Yielding yielding =
        throttled ? Yielding.UNLESS_OVERLOADED : copy.canWait() ? Yielding.ALWAYS : Yielding.NEVER;
    fetchFromEach(
        copy,
        (peer, keys) -> {
          fetchPending(peer, log, keys);
          fillGaps(peer, log, keys, false, yielding);
        });
    if (!isAbandoned() && !lacking(copy).isEmpty()) {
      List<PeerShelf> shelves =
          copy.peers().stream()
              .map(peer -> new PeerShelf(peers, peer, () -> isReachable(peer)))
              .toList();
      store.salvage().recover(copy.log(), copy.ranges(), shelves);
      // Prefixes and single parts are the last resort, since any peer that is behind has some.
      fetchFromEach(copy, (peer, keys) -> fillGaps(peer, log, keys, true, yielding));
      fetchFromEach(copy, (peer, keys) -> fetchListed(peer, log, keys, yielding));
    }
  }

  /** Fetches from one peer after another, at the keys that are still lacking. */
  private void fetchFromEach(Replicas.Copy copy, BiConsumer<String, KeyRanges> fetch) {
    for (String peer : copy.peers()) {
      KeyRanges lacking = lacking(copy);
      if (isAbandoned()) {
        return;
      } else if (!lacking.isEmpty() && isReachable(peer)) {
        attempt(peer, copy.log(), () -> fetch.accept(peer, lacking));
      }
    }
  }

  private KeyRanges lacking(Replicas.Copy copy) {
    KeyRanges committed =
        copy.ranges().minus(store.layers().snapshot(copy.log().withPending(List.of())).held());
    return copy.log().pending().stream()
        .map(part -> lacking(part, copy.ranges()))
        .reduce(committed, KeyRanges::union);
  }

  private KeyRanges lacking(PartRef part, KeyRanges keys) {
    return store.inventoryOf(part.id()).lacking(part.id(), keys.intersection(part.footprint()));
  }

  /**
   * The copies that have been begun are finished, unless they are throttled: those could keep their
   * threads from repairs for hours.
   */
  void cancel() {
    cancelled = true;
    waiting.clear();
  }

  boolean isThrottled() {
    return throttled;
  }

  boolean isAbandoned() {
    return cancelled && throttled;
  }

  private boolean isReachable(String peer) {
    return reachable.computeIfAbsent(peer, _ -> Suppliers.memoize(() -> probe(peer))).get();
  }

  /** It finds a way to the peer, and gives up on a silent one sooner than a stream would. */
  private boolean probe(String peer) {
    try {
      peers.ask(peer, SegmentProtocol.PROBE, new SegmentProtocol.Logs(List.of()), PROBE_LIMIT);
      return true;
    } catch (RpcException | SqlException e) {
      LOG.info("cannot copy from {}: {}", peer, e.getMessage());
      return false;
    }
  }

  private void attempt(String peer, ChangeLog log, Runnable fetch) {
    try {
      fetch.run();
    } catch (RpcException | SqlException e) {
      if (e instanceof SqlException known && known.state() == SqlState.DISK_FULL) {
        throw e;
      }
      LOG.info("could not copy table {} from {}: {}", log.storage(), peer, e.getMessage());
      reachable.remove(peer);
    }
  }

  private void fetchPending(String peer, ChangeLog log, KeyRanges keys) {
    log.pending()
        .forEach(part -> fetchPart(peer, part, keys, content -> store.add(part.id(), content)));
  }

  /** Unites a change whose parts lie on different workers, as the one that an upgrade makes may. */
  private void fetchListed(String peer, ChangeLog log, KeyRanges keys, Yielding yielding) {
    for (LayerMap.Gap gap : store.layers().gaps(log, keys)) {
      for (Change change : log.changes()) {
        if (gap.from() < change.version() && change.version() <= gap.through()) {
          change
              .parts()
              .forEach(
                  part -> fetchPart(peer, part, gap.keys(), content -> store.add(part, content)));
          change
              .attached()
              .forEach(
                  source -> {
                    fillGaps(peer, source, gap.keys(), false, yielding);
                    fetchListed(peer, source, gap.keys(), yielding);
                  });
        }
      }
    }
  }

  private void fetchPart(
      String peer, PartRef part, KeyRanges keys, Consumer<SegmentStore.Content> receiver) {
    KeyRanges wanted = lacking(part, keys);
    if (wanted.isEmpty()) {
      return;
    }
    try (var call =
        peers.open(peer, SegmentProtocol.EXPORT, new SegmentProtocol.Share(part.id(), wanted))) {
      receiver.accept(
          SegmentProtocol.receiving(() -> paced(call.next(), SegmentProtocol.Chunk::bytes)));
    }
  }

  private void fillGaps(
      String peer, ChangeLog log, KeyRanges keys, boolean takesPrefix, Yielding yielding) {
    store.layers().gaps(log, keys).forEach(gap -> fill(peer, log, gap, takesPrefix, yielding));
  }

  /** A peer may need several layers to give all that it has of one gap. */
  private void fill(
      String peer, ChangeLog log, LayerMap.Gap gap, boolean takesPrefix, Yielding yielding) {
    KeyRanges given;
    try (var call =
        peers.open(
            peer,
            SegmentProtocol.EXPORT_LAYER,
            LayerTransfer.request(store, log, gap, Rewrite.Output.values())
                .withYielding(yielding)
                .takingPrefixIf(takesPrefix))) {
      given =
          LayerTransfer.receive(
              store, log, () -> paced(call.next(), SegmentProtocol.LayerChunk::bytes));
    }
    if (!given.isEmpty() && !given.contains(gap.keys())) {
      fill(
          peer,
          log,
          new LayerMap.Gap(gap.keys().minus(given), gap.from(), gap.through()),
          takesPrefix,
          yielding);
    }
  }

  private <C> C paced(C chunk, Function<C, byte[]> bytes) {
    if (isAbandoned()) {
      throw new RpcException("the caller", "cancelled", null);
    }
    int length = chunk == null ? 0 : bytes.apply(chunk).length;
    fetchedBytes.add(length);
    pace.acquire(Math.max(1, length));
    return chunk;
  }
}
