package org.geoquilt.cluster.replication;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.rpc.OutgoingCall;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.SortedRuns;
import org.geoquilt.storage.write.Spool;

/**
 * The reduce side of a parallel write: one replica fetches its share of each writer's spool, as a
 * sorted run, and merges those into the segment that it syncs. Rows made from stored points come
 * from this worker and the few that share its tiles.
 */
final class SegmentAssembly {
  private static final Duration PROBE_LIMIT = Duration.ofSeconds(8);

  /** The writer is to blame, or the way to it, and not this worker's disk. */
  private static final class LostSpoolException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final String worker;

    LostSpoolException(Spool spool, RuntimeException cause) {
      super(SegmentProtocol.explain(spool.worker(), cause).getMessage(), cause);
      worker = spool.worker();
    }
  }

  private final SegmentStore store;
  private final PeerRoutes peers;
  private final SegmentProtocol.Assembly order;
  private final Runnable throttle;
  private final Set<String> reached = new HashSet<>();
  private volatile boolean cancelled;

  SegmentAssembly(
      SegmentStore store, PeerRoutes peers, SegmentProtocol.Assembly order, Runnable throttle) {
    this.store = store;
    this.peers = peers;
    this.order = order;
    this.throttle = throttle;
  }

  SegmentProtocol.Assembled run() {
    long part = order.part().id();
    // Or all replicas would ask the same writer at once.
    List<Spool> spools = new ArrayList<>(order.spools());
    Collections.shuffle(spools);
    try (SortedRuns runs = new SortedRuns(order.part(), order.ranges(), store.spools().scratch())) {
      for (Spool spool : spools) {
        pause();
        runs.add(out -> fetch(spool, out), this::pause);
      }
      runs.finish(this::pause);
      store.add(part, out -> runs.merge(order.ranges(), out, this::pause));
      return new SegmentProtocol.Assembled(store.inventoryOf(part), Optional.empty());
    } catch (LostSpoolException e) {
      return new SegmentProtocol.Assembled(
          store.inventoryOf(part), Optional.of(new Spool.Loss(e.worker, e.getMessage())));
    }
  }

  private void fetch(Spool spool, OutputStream out) throws IOException {
    if (store.spools().find(spool).isPresent()) {
      try {
        store.spools().export(spool, order.part(), order.ranges(), out, this::pause);
      } catch (SqlException e) {
        throw e.state() == SqlState.DATA_CORRUPTED ? new LostSpoolException(spool, e) : e;
      }
      return;
    }
    try (var call = fromWriter(spool, () -> open(spool))) {
      SegmentProtocol.receiving(
              () -> {
                pause();
                return fromWriter(spool, call::next);
              })
          .writeTo(out);
    }
  }

  /** The probe finds a way to the writer, and gives up on a silent one sooner than a stream. */
  private OutgoingCall<?, SegmentProtocol.Chunk> open(Spool spool) {
    if (reached.add(spool.worker())) {
      peers.ask(
          spool.worker(), SegmentProtocol.PROBE, new SegmentProtocol.Logs(List.of()), PROBE_LIMIT);
    }
    return peers.open(
        spool.worker(),
        SegmentProtocol.EXPORT_SPOOL,
        new SegmentProtocol.SpoolShare(spool, order.part(), order.ranges()));
  }

  private static <T> T fromWriter(Spool spool, Supplier<T> call) {
    try {
      return call.get();
    } catch (RpcException | SqlException e) {
      throw new LostSpoolException(spool, e);
    }
  }

  private void pause() {
    if (cancelled) {
      throw new RpcException("the caller", "cancelled", null);
    }
    throttle.run();
  }

  /** Any thread may call this. */
  void cancel() {
    cancelled = true;
  }
}
