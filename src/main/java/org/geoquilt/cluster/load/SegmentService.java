package org.geoquilt.cluster.load;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.cluster.rpc.IncomingCall;
import org.geoquilt.cluster.rpc.Nothing;
import org.geoquilt.cluster.rpc.Relay;
import org.geoquilt.cluster.rpc.Routes;
import org.geoquilt.cluster.rpc.RpcClient;
import org.geoquilt.cluster.rpc.RpcException;
import org.geoquilt.cluster.rpc.RpcMethod;
import org.geoquilt.cluster.rpc.RpcServer;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.Inventory;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's store, served to gateways, peers and the controller.
 *
 * <p>Work on files runs on platform threads, so that it never keeps a carrier from the calls of
 * queries. Each kind of work has its own: a copy waits for a peer's export, so if they shared
 * threads, two workers that copy from each other could wait forever. Nor does a repair queue behind
 * a rewrite that nobody waits for.
 */
public final class SegmentService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentService.class);
  private static final int RECEIVING_THREADS = 16;
  private static final int REWRITING_THREADS = 2;

  /** A move, a repair, and a merged part that follows its tiles. */
  private static final int FETCHING_THREADS = 3;

  private static final Duration PROBE_LIMIT = Duration.ofSeconds(5);

  /** A throttled move keeps one waiting for long, and a repair must not queue behind that. */
  private static final int EXPORTING_THREADS = 8;

  /** Blocks of 64 KiB: 16 MiB a second, or about 0.2% of a core. */
  private static final double SCRUBBED_BLOCKS_PER_SECOND = 256;

  private static final Duration PAUSE_BETWEEN_SCRUBS = Duration.ofSeconds(30);

  /** What is done with a merged segment before the controller hears of it. It must not fail. */
  public interface AfterMerging {
    void run(List<Part> sources, Part merged, Runnable pause);
  }

  private final Store store;
  private final AfterMerging afterMerging;
  private final Routes peers;
  private final BooleanSupplier coresAreBusy;
  private final ExecutorService receivers = threads("receive-", RECEIVING_THREADS);
  private final ExecutorService exporters = threads("export-", EXPORTING_THREADS);
  private final ExecutorService rewriters = threads("rewrite-", REWRITING_THREADS);
  private final ExecutorService fetchers = threads("fetch-", FETCHING_THREADS);
  private final Thread scrubber = Thread.ofVirtual().name("scrub").unstarted(this::scrub);

  /** Starts to serve the store, and to scrub it in the background. */
  public SegmentService(
      Store store,
      RpcServer server,
      Routes peers,
      BooleanSupplier coresAreBusy,
      AfterMerging afterMerging) {
    this.afterMerging = afterMerging;
    this.store = store;
    this.coresAreBusy = coresAreBusy;
    this.peers = peers;
    server.serve(SegmentProtocol.RECEIVE, call -> on(receivers, () -> receive(call)));
    server.serve(SegmentProtocol.EXPORT, (share, call) -> on(exporters, () -> export(share, call)));
    server.serve(SegmentProtocol.PROBE, this::probe);
    server.serve(SegmentProtocol.LIST, asOf -> store.inventory(asOf.version()));
    server.serve(SegmentProtocol.COPY, fetch -> on(fetchers, () -> copy(fetch)));
    server.serve(SegmentProtocol.MERGE, merge -> on(rewriters, () -> merge(merge)));
    server.serve(SegmentProtocol.DISCARD, discard -> on(rewriters, () -> discard(discard)));
    scrubber.start();
  }

  /** Passes on the calls of those who have no link to another worker. */
  public static void relay(RpcServer server, RpcClient client) {
    Stream.<RpcMethod<?, ?>>of(
            SegmentProtocol.EXPORT,
            SegmentProtocol.PROBE,
            SegmentProtocol.LIST,
            SegmentProtocol.COPY,
            SegmentProtocol.MERGE,
            SegmentProtocol.DISCARD)
        .forEach(method -> Relay.offer(server, client, method));
  }

  /** Its queue has at most one entry for each open call, and its threads end when idle. */
  private static ExecutorService threads(String name, int count) {
    ThreadFactory factory = Thread.ofPlatform().name(name, 0).daemon().factory();
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            count, count, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static <T> T on(ExecutorService threads, Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, threads).join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(e.getCause());
      throw e;
    }
  }

  private Inventory receive(IncomingCall<SegmentProtocol.Chunk, Inventory> call) {
    long part = call.next().part();
    store.add(part, SegmentProtocol.receiving(call::next));
    return store.inventoryOf(part);
  }

  private Nothing export(
      SegmentProtocol.Share share,
      IncomingCall<SegmentProtocol.Share, SegmentProtocol.Chunk> call) {
    store.export(share.part(), share.ranges(), SegmentProtocol.sending(share.part(), call::send));
    return new Nothing();
  }

  private SegmentProtocol.Held probe(SegmentProtocol.Parts parts) {
    return new SegmentProtocol.Held(store.incarnation(), store.held(parts.parts()));
  }

  private Inventory copy(SegmentProtocol.Fetch fetch) {
    Replicas.Copy copy = fetch.copy();
    RateLimiter pace = RateLimiter.create((double) fetch.bytesPerSecond());
    for (String peer : copy.peers()) {
      KeyRanges lacking = store.inventoryOf(copy.part()).lacking(copy.part(), copy.ranges());
      if (lacking.isEmpty()) {
        break;
      }
      try {
        fetchFrom(peer, new SegmentProtocol.Share(copy.part(), lacking), pace);
      } catch (RpcException | SqlException e) {
        if (e instanceof SqlException known && known.state() == SqlState.DISK_FULL) {
          throw e;
        }
        LOG.info("could not copy part {} from {}: {}", copy.part(), peer, e.getMessage());
      }
    }
    return store.inventoryOf(copy.part());
  }

  /** The probe finds a way to the peer, and gives up on a silent one sooner than a stream would. */
  private void fetchFrom(String peer, SegmentProtocol.Share share, RateLimiter pace) {
    peers.ask(peer, SegmentProtocol.PROBE, new SegmentProtocol.Parts(List.of()), PROBE_LIMIT);
    try (var call = peers.open(peer, SegmentProtocol.EXPORT, share)) {
      store.add(share.part(), SegmentProtocol.receiving(() -> paced(call.next(), pace)));
    }
  }

  private static SegmentProtocol.Chunk paced(SegmentProtocol.Chunk chunk, RateLimiter pace) {
    pace.acquire(chunk == null ? 1 : Math.max(1, chunk.bytes().length));
    return chunk;
  }

  private Inventory merge(Replicas.Merge merge) {
    List<PartRef> parts = merge.parts().stream().map(Part::ref).toList();
    GivingWay pause = new GivingWay(coresAreBusy);
    store.merge(parts, merge.into(), merge.ranges(), pause);
    afterMerging.run(merge.parts(), Part.merging(merge.parts(), merge.into()), pause);
    return store.inventoryOf(merge.into());
  }

  /** Deletes before it trims, since trimming needs room. */
  private Nothing discard(Replicas.Discard discard) {
    GivingWay pause = new GivingWay(coresAreBusy);
    discard.deleted().forEach(part -> store.trim(part, KeyRanges.NONE, discard.version(), pause));
    discard.trimmed().forEach(part -> store.trim(part, discard.kept(), discard.version(), pause));
    return new Nothing();
  }

  private void scrub() {
    RateLimiter pace = RateLimiter.create(SCRUBBED_BLOCKS_PER_SECOND);
    try {
      while (true) {
        Thread.sleep(PAUSE_BETWEEN_SCRUBS);
        try {
          store.scrub(pace::acquire);
        } catch (OutOfMemoryError e) {
          LOG.warn("the scrub will start again", e);
        }
      }
    } catch (InterruptedException _) {
      LOG.debug("the scrub has stopped");
    }
  }

  @Override
  public void close() {
    scrubber.interrupt();
    List.of(receivers, exporters, rewriters, fetchers).forEach(ExecutorService::shutdownNow);
  }
}
