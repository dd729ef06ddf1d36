package org.geoquilt.cluster.replication;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.cluster.worker.BackgroundBudget;
import org.geoquilt.cluster.worker.ThreadLimit;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.IncomingCall;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.Relay;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's store, served to gateways, peers and the controller.
 *
 * <p>Work on files runs on platform threads, so that it never keeps a carrier from the calls of
 * queries. Each kind of work has its own: a copy waits for a peer's export, so if they shared
 * threads, two workers that copy from each other could wait forever. Nor does a repair queue behind
 * a rewrite that nobody waits for. While the disk hangs, the calls of the controller and of peers
 * fail, as if the worker were down.
 */
public final class SegmentService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentService.class);
  private static final boolean THREADS_ARE_SCARCE = ThreadLimit.ofProcess().isSet();
  private static final int RECEIVING_THREADS = 16;
  private static final int DISCARDING_THREADS = 2;

  /** Each may hold 8 MiB of frames, and 12 MiB of small runs. */
  private static final int ASSEMBLING_THREADS = 8;

  private static final int LISTING_THREADS = 4;
  private static final int THREADS_A_FETCH = 3;

  /** For a move, a repair, and a transaction's part that follows its tiles. */
  private static final int FETCHING_THREADS = 3 * THREADS_A_FETCH;

  /** A throttled move keeps one waiting for long, and a repair must not queue behind that. */
  private static final int EXPORTING_THREADS = (THREADS_ARE_SCARCE ? 1 : 8) * THREADS_A_FETCH;

  /**
   * On virtual machines, sending a copy costs twice what making it does, in other threads and in
   * the kernel. So these rests leave the queries about two thirds of a busy core.
   */
  private static final int EXPORT_RESTS = 8;

  private static final int HURRIED_EXPORT_RESTS = 4;

  /** Blocks of 64 KiB: 16 MiB a second, or about 0.2% of a core. */
  private static final double SCRUBBED_BLOCKS_PER_SECOND = 256;

  /** Waking up costs more than a block does. */
  private static final int SCRUBBED_BLOCKS_AT_ONCE = 16;

  private static final Duration PAUSE_BETWEEN_SCRUBS = Duration.ofSeconds(30);

  private final SegmentStore store;

  private final PeerRoutes peers;
  private final WarmUpListener warmUp;
  private final BackgroundBudget budget;
  private volatile BooleanSupplier isOverloaded = () -> false;
  private final LongAdder fetchedBytes = new LongAdder();
  private final ThreadPoolExecutor receivers = threads("receive-", RECEIVING_THREADS);
  private final ExecutorService exporters = threads("export-", EXPORTING_THREADS);
  private final ExecutorService discarders = threads("discard-", DISCARDING_THREADS);
  private final ExecutorService fetchers = threads("fetch-", FETCHING_THREADS);
  private final ExecutorService assemblers = threads("assemble-", ASSEMBLING_THREADS);
  private final ExecutorService listers = threads("list-", LISTING_THREADS);
  private final ExecutorService warmers = threads("prepare-", 1);
  private final ExecutorService scrubbers = threads("scrub-", 1);
  private final Thread scrubber = Thread.ofVirtual().name("scrub").unstarted(this::scrub);

  /** Starts to serve the store, and to scrub it in the background. */
  public SegmentService(
      SegmentStore store,
      RpcServer server,
      PeerRoutes peers,
      BackgroundBudget budget,
      WarmUpListener warmUp) {
    this.warmUp = warmUp;
    this.store = store;
    this.budget = budget;
    this.peers = peers;
    server.serve(SegmentProtocol.RECEIVE, this::receive);
    server.serve(SegmentProtocol.APPEND, this::append);
    server.serve(SegmentProtocol.EXPORT, (share, call) -> on(exporters, () -> export(share, call)));
    server.serve(SegmentProtocol.ASSEMBLE, this::assemble);
    server.serve(
        SegmentProtocol.EXPORT_SPOOL,
        (share, call) -> on(exporters, () -> exportSpool(share, call)));
    server.serve(SegmentProtocol.FILES, wanted -> on(listers, () -> files(wanted)));
    server.serve(SegmentProtocol.READ, wanted -> on(listers, () -> read(wanted)));
    server.serve(SegmentProtocol.PROBE, logs -> probe(logs, System.nanoTime()));
    server.serve(SegmentProtocol.LIST, asOf -> on(listers, () -> store.inventory(asOf.version())));
    server.serve(SegmentProtocol.COPY, this::copy);
    server.serve(
        SegmentProtocol.EXPORT_LAYER,
        (share, call) -> on(exporters, () -> exportLayer(share, call)));
    server.serve(SegmentProtocol.DISCARD, discard -> on(discarders, () -> discard(discard)));
    scrubber.start();
  }

  /** Passes on the calls of those who have no link to another worker. */
  public static void relay(RpcServer server, RpcClient client) {
    Stream.<RpcMethod<?, ?>>of(
            SegmentProtocol.EXPORT,
            SegmentProtocol.EXPORT_SPOOL,
            SegmentProtocol.FILES,
            SegmentProtocol.READ,
            SegmentProtocol.PROBE,
            SegmentProtocol.LIST,
            SegmentProtocol.COPY,
            SegmentProtocol.EXPORT_LAYER,
            SegmentProtocol.CHECKPOINT,
            SegmentProtocol.PUBLISHED,
            SegmentProtocol.DISCARD,
            StaggeredMerges.ASK)
        .forEach(method -> Relay.offer(server, client, method));
  }

  /** Its queue has at most a few entries for each open call, and its threads end when idle. */
  static ThreadPoolExecutor threads(String name, int count) {
    ThreadFactory factory = Thread.ofPlatform().name(name, 0).daemon().factory();
    // Each job starts a thread while there are fewer than the count, even if others are idle.
    long idleMillis = THREADS_ARE_SCARCE ? 1 : 1000;
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            count, count, idleMillis, TimeUnit.MILLISECONDS, new LinkedBlockingQueue<>(), factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private <T> T on(ExecutorService threads, Supplier<T> work) {
    return store.disk().unlessHung(() -> CompletableFuture.supplyAsync(work, threads));
  }

  /**
   * This outwaits a disk that hangs, since a load goes on as soon as two other replicas have it.
   */
  private Inventory receive(IncomingCall<SegmentProtocol.Chunk, Inventory> call) {
    FutureTask<Inventory> work = new FutureTask<>(() -> store(call));
    receivers.execute(work);
    call.onCancel(
        () -> {
          if (receivers.remove(work)) {
            work.cancel(false);
          }
        });
    try {
      return Uninterruptibles.getUninterruptibly(work);
    } catch (CancellationException e) {
      throw new RpcException("the caller", "cancelled", e);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(e.getCause());
      throw new IllegalStateException(e.getCause());
    }
  }

  private Inventory store(IncomingCall<SegmentProtocol.Chunk, Inventory> call) {
    long part = call.next().part();
    store.add(part, SegmentProtocol.receiving(call::next));
    warmUp.received(part);
    return store.inventoryOf(part);
  }

  private SegmentProtocol.Held append(SegmentProtocol.Append epoch) {
    long began = System.nanoTime();
    if (!epoch.files().isEmpty()) {
      on(receivers, () -> storeAll(epoch.files()));
    }
    return probe(epoch.probe(), began);
  }

  private EmptyMessage storeAll(List<SegmentProtocol.Chunk> files) {
    store.append(
        files.stream()
            .collect(Collectors.toMap(SegmentProtocol.Chunk::part, SegmentProtocol.Chunk::bytes)));
    return new EmptyMessage();
  }

  private EmptyMessage export(
      SegmentProtocol.Share share,
      IncomingCall<SegmentProtocol.Share, SegmentProtocol.Chunk> call) {
    store.export(share.part(), share.ranges(), SegmentProtocol.sending(share.part(), call::send));
    return new EmptyMessage();
  }

  private void assemble(
      SegmentProtocol.Assembly order,
      IncomingCall<SegmentProtocol.Assembly, SegmentProtocol.Assembled> call) {
    SegmentAssembly assembly = new SegmentAssembly(store, peers, order, budget.throttle());
    call.onCancel(assembly::cancel);
    call.send(on(assemblers, assembly::run));
  }

  private EmptyMessage exportSpool(
      SegmentProtocol.SpoolShare share,
      IncomingCall<SegmentProtocol.SpoolShare, SegmentProtocol.Chunk> call) {
    OutputStream out = SegmentProtocol.sending(share.part().id(), call::send);
    Runnable pause = budget.throttle();
    store.spools().export(share.spool(), share.part(), share.ranges(), out, pause);
    return new EmptyMessage();
  }

  private SegmentProtocol.FileSizes files(SegmentProtocol.FilesOf wanted) {
    try {
      return new SegmentProtocol.FileSizes(store.salvage().files(wanted.part()));
    } catch (IOException e) {
      LOG.warn("could not list the files of part {}: {}", wanted.part(), e.toString());
      return new SegmentProtocol.FileSizes(Map.of());
    }
  }

  private SegmentProtocol.RawBytes read(SegmentProtocol.FileExtent wanted) {
    try {
      return new SegmentProtocol.RawBytes(
          store.salvage().read(wanted.file(), wanted.position(), wanted.length()));
    } catch (IOException e) {
      LOG.debug("could not read {}: {}", wanted, e.toString());
      return new SegmentProtocol.RawBytes(new byte[0]);
    }
  }

  private SegmentProtocol.Held probe(SegmentProtocol.Logs logs, long began) {
    return new SegmentProtocol.Held(
        store.incarnation(),
        store.held(logs.logs()),
        fetchedBytes.sum(),
        System.nanoTime() - began);
  }

  private void copy(SegmentProtocol.Fetch order, IncomingCall<?, EmptyMessage> call) {
    SegmentFetch fetching = new SegmentFetch(store, peers, order, fetchedBytes);
    call.onCancel(fetching::cancel);
    store
        .disk()
        .unlessHung(
            () ->
                CompletableFuture.allOf(
                    Stream.generate(() -> CompletableFuture.runAsync(fetching::work, fetchers))
                        .limit(Math.min(THREADS_A_FETCH, order.copies().size()))
                        .toArray(CompletableFuture<?>[]::new)));
    if (fetching.isThrottled()) {
      call.send(new EmptyMessage());
      on(warmers, () -> prepareForCutover(order, fetching));
    }
  }

  /** Only the bulk of a move is throttled. No load waits for it, so it can wait for this. */
  private EmptyMessage prepareForCutover(SegmentProtocol.Fetch order, SegmentFetch fetching) {
    Runnable checkpoint =
        () -> {
          if (fetching.isAbandoned()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "the move has been given up");
          }
        };
    order.copies().stream()
        .map(Replicas.Copy::log)
        .filter(log -> log.pending().isEmpty())
        .forEach(log -> store.compactor().mergeCopied(log, checkpoint));
    if (!order.keysAfter().isEmpty()) {
      warmUp.moving(order.copies(), order.keysAfter(), checkpoint);
    }
    return new EmptyMessage();
  }

  /** A move is what ends an overload, so its copies get more of the time during one. */
  public void hurryMovesWhile(BooleanSupplier overloaded) {
    isOverloaded = overloaded;
  }

  private EmptyMessage exportLayer(
      SegmentProtocol.LayerShare share,
      IncomingCall<SegmentProtocol.LayerShare, SegmentProtocol.LayerChunk> call) {
    Runnable pause =
        budget.throttle(
            () ->
                switch (share.yielding()) {
                  case NEVER -> 0;
                  case UNLESS_OVERLOADED ->
                      isOverloaded.getAsBoolean() ? HURRIED_EXPORT_RESTS : EXPORT_RESTS;
                  case ALWAYS -> EXPORT_RESTS;
                });
    LayerTransfer.send(store, share, call::send, pause);
    return new EmptyMessage();
  }

  private EmptyMessage discard(Replicas.Discard discard) {
    discard.mended().forEach(store.salvage()::delete);
    discard.deleted().forEach(part -> store.discard(part, discard.version()));
    // The controller repeats an order to trim for as long as it finds the rows.
    boolean trims = discard.trimmed().isEmpty() || store.isShortOfSpace() || warmUp.mayTrim();
    (trims ? discard : discard.withoutTrimming())
        .applyTo(store.layers(), () -> !store.isVoid(discard.version()));
    return new EmptyMessage();
  }

  private void scrub() {
    RateLimiter pace = RateLimiter.create(SCRUBBED_BLOCKS_PER_SECOND);
    AtomicLong blocks = new AtomicLong();
    Runnable pause =
        () -> {
          if (blocks.incrementAndGet() % SCRUBBED_BLOCKS_AT_ONCE == 0) {
            pace.acquire(SCRUBBED_BLOCKS_AT_ONCE);
          }
        };
    try {
      while (true) {
        Thread.sleep(PAUSE_BETWEEN_SCRUBS);
        try {
          CompletableFuture.runAsync(() -> store.scrub(pause), scrubbers).get();
        } catch (ExecutionException | RejectedExecutionException | OutOfMemoryError e) {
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
    List.of(receivers, exporters, discarders, fetchers, assemblers, listers, warmers, scrubbers)
        .forEach(ExecutorService::shutdownNow);
  }
}
