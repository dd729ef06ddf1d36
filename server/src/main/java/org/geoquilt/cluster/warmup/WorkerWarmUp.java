package org.geoquilt.cluster.warmup;

import static org.geoquilt.cluster.warmup.WarmUpStep.attempt;
import static org.geoquilt.cluster.warmup.WarmUpStep.millisSince;
import static org.geoquilt.cluster.warmup.WarmUpStep.require;
import static org.geoquilt.cluster.warmup.WarmUpStep.until;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.health.SlowStart;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.cluster.replication.WarmUpListener;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.Plan;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.Tile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a worker warms up, and for how long: after its start, before a bulk load is
 * acknowledged, and before a move is cut over. Each time it builds the likely indexes, and then
 * rehearses: it runs tasks on its own rows, and discards their output. Those are the tasks that its
 * mirrors have lately run, or else made-up ones. {@link BackgroundWarmUp} does the rest. Compiling
 * before there are rows is the job of the node's dress rehearsal. Thread-safe. See
 * journal/warm-starts.md.
 */
public final class WorkerWarmUp implements WarmUpListener, AutoCloseable {
  /**
   * A system property that is true on a worker whose idle time belongs to many others.
   *
   * <p>Skipping saves CPU: a worker had used 11 to 12 s by the end of a small load, and 23 s with
   * the warm-up. It is off by default because the p99 of the first 10 s then rose from 2.1 to 2.2 s
   * to 3.5 to 3.6 s. Turn it on with more than eight workers for each processor, as {@code up}
   * does. See journal/warm-up.md.
   */
  public static final String SKIP_PROPERTY = "geoquilt.skipRehearsal";

  private static final long LEAST_HEAP_BYTES = 384 << 20;

  /** No warm-up holds back a start for longer. Loads and moves wait for theirs to end. */
  private static final Duration LIMIT = Duration.ofMinutes(1);

  /** A worker that lacks rows can answer no query, so this time is not counted in the limit. */
  private static final Duration REPAIR_LIMIT = Duration.ofMinutes(10);

  /** So many points take about {@link SlowStart#LEAST_STORED_BYTES}. */
  private static final double LEAST_OWED_WEIGHT = 250_000;

  private static final Duration REPLAY_LIMIT = Duration.ofSeconds(20);

  /** A client is waiting, so made-up queries get a second for so many new bytes, up to a limit. */
  private static final long BYTES_FOR_A_SECOND = 64 << 20;

  private static final Duration GUESSING_LIMIT = Duration.ofSeconds(20);

  /** Published rows have their rims, so made-up queries get so many times as long on them. */
  private static final int GUESSING_ONCE_PUBLISHED = 2;

  /** After a restart of the whole cluster, queries that were waiting arrive within this time. */
  private static final Duration START_OF_TRAFFIC = Duration.ofSeconds(10);

  /** Ordered copies and rollups are built after 11 scans at most, and a round has several. */
  private static final int ROUNDS_TO_DERIVE = 4;

  private static final int ROUNDS_TO_COMPILE = 40;

  /** A worker that has been given this much real work is needed, and so stops rehearsing. */
  private static final Duration NOTABLE_WORK = Duration.ofSeconds(1);

  /** Real tasks that have run for this long have had their code compiled. */
  private static final Duration WARM_ENOUGH = Duration.ofSeconds(10);

  private static final Duration REPAIR_POLL = Duration.ofMillis(200);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmUp.class);

  private final String worker;
  private final SegmentStore store;
  private final TaskService tasks;
  private final RpcClient rpc;
  private final Supplier<Snapshot> latest;
  private final IndexPrebuilder prebuilder;
  private final LateLoadIndexer lateLoads;
  private final RimPrefetch rims;
  private final Guesses guesses;
  private final BackgroundWarmUp unawaited;
  private final DerivedFiles files;
  private final boolean enabled =
      Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES && !Boolean.getBoolean(SKIP_PROPERTY);
  private final AtomicLong guessedBytes = new AtomicLong();
  private volatile Duration guessingTime = Duration.ZERO;
  private volatile boolean joinsTraffic;
  private volatile boolean closed;
  private Thread background;

  /** It keeps its files in a subdirectory of the worker's home. */
  public WorkerWarmUp(
      String worker,
      Volume home,
      SegmentStore store,
      MemoryBudget memory,
      TaskService tasks,
      RpcClient rpc,
      Supplier<Snapshot> latest) {
    this.worker = worker;
    this.store = store;
    this.tasks = tasks;
    this.rpc = rpc;
    this.latest = latest;
    prebuilder = new IndexPrebuilder(worker, store, memory.cache(), latest, tasks.rims()::segments);
    lateLoads =
        new LateLoadIndexer(store, memory.cache(), tasks.rims()::segments, System::nanoTime);
    rims = new RimPrefetch(store, tasks.rims(), memory.cache());
    guesses = new Guesses(tasks, store, memory.cache());
    unawaited = new BackgroundWarmUp(tasks, store, rims, guesses, latest, this::ownKeys);
    files = new DerivedFiles(home, store, memory, tasks.rims());
    store.afterMerging(prebuilder::afterMerging);
  }

  /**
   * Has the worker join the cluster, and returns. It takes writes from then on. If it has many
   * rows, or has lost them, it asks to be spared the queries until it has them and has warmed up.
   */
  public void start(RpcServer server, Runnable join) {
    TaskReplay.serve(server, tasks);
    boolean returns = store.bytes() >= SlowStart.LEAST_STORED_BYTES || isOwedManyRows();
    if (returns) {
      tasks.slowStart().hold();
    }
    join.run();
    if (returns) {
      inBackground(this::afterRestart);
    } else if (enabled) {
      store.onceItHolds(SlowStart.LEAST_STORED_BYTES, () -> inBackground(() -> {}));
    }
  }

  private boolean isOwedManyRows() {
    try {
      Snapshot snapshot = latest.get();
      return snapshot.layout().touching(ownKeys(snapshot)).stream()
              .mapToDouble(Tile::rowWeight)
              .sum()
          >= LEAST_OWED_WEIGHT;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Whether it has found peers that answer queries, and whose tasks it replays to warm up. */
  public boolean joinsTraffic() {
    return joinsTraffic;
  }

  /** Returns the catalog's version for which it has last copied the likely rims, or 0. */
  public long versionOfRims() {
    return rims.version();
  }

  /** To be called about every 15 s: brings the {@link DerivedFiles} up to date. */
  public void saveIndexes() {
    files.save(() -> !closed, !isNew());
  }

  private synchronized void inBackground(Runnable first) {
    Runnable work =
        () -> {
          first.run();
          if (enabled) {
            attempt(
                "indexing",
                () ->
                    prebuilder.keepWarm(tasks.background(), this::requireOpen, this::afterGlance));
          }
        };
    if (!closed) {
      background = Thread.ofPlatform().daemon().name("warm-up").start(work);
    }
  }

  private void afterRestart() {
    long began = System.nanoTime();
    try {
      attempt("reading indexes", () -> files.load(latest, until(LIMIT, this::requireOpen)));
      attempt("rehearsing", this::replayMirrors);
    } finally {
      tasks.slowStart().release(System.nanoTime());
    }
    LOG.info("ready for queries after {} ms", millisSince(began));
    if (enabled && !joinsTraffic) {
      LockSupport.parkNanos(closed ? 0 : START_OF_TRAFFIC.toNanos());
    }
  }

  private void afterGlance(boolean hasIndexed) {
    attempt(
        "warming up",
        () -> unawaited.glance(hasIndexed, isNew() && !joinsTraffic, this::requireOpen));
  }

  /** If no mirror is warm and has had queries, staying away from them would help nobody. */
  private void replayMirrors() {
    Snapshot snapshot = latest.get();
    List<Plan> plans =
        enabled ? TaskReplay.fetch(rpc, snapshot.layout().mirrorsOf(worker), snapshot) : List.of();
    if (plans.isEmpty()) {
      return;
    }
    joinsTraffic = true;
    Runnable unneeded =
        () -> {
          requireOpen();
          require(tasks.cpu().compareTo(NOTABLE_WORK) < 0, "queries need the worker");
        };
    Runnable repairing = until(REPAIR_LIMIT, unneeded);
    while (!store.held(latest.get().logs()).contains(ownKeys(latest.get()))) {
      repairing.run();
      LockSupport.parkNanos(REPAIR_POLL.toNanos());
    }
    Runnable checkpoint = until(LIMIT, unneeded);
    prebuilder.buildAll(latest.get(), checkpoint);
    attempt("copying rims", () -> rims.run(latest.get(), KeyRanges.ALL, checkpoint));
    replay(plans, latest, ownKeys(latest.get()), checkpoint);
  }

  @Override
  public void received(long part) {
    lateLoads.index(part, tasks.background().throttle());
  }

  @Override
  public void loaded(Runnable checkpoint) {
    prepare(
        "a load",
        checkpoint,
        paced -> {
          Snapshot snapshot = latest.get();
          unawaited.noteLoad(snapshot);
          prebuilder.buildAll(snapshot, paced);
          guessOnNewRows(snapshot, ownKeys(snapshot), paced);
        });
  }

  @Override
  public void published() {
    prepare(
        "published rows",
        () -> {},
        paced -> {
          Snapshot snapshot = latest.get();
          unawaited.copyRims(snapshot, paced);
          Duration work = tasks.cpu();
          Runnable unneeded =
              () -> {
                paced.run();
                require(tasks.cpu().minus(work).compareTo(NOTABLE_WORK) < 0, "queries have come");
              };
          if (isNew()) {
            Duration limit = guessingTime.multipliedBy(GUESSING_ONCE_PUBLISHED);
            guesses.run(snapshot, ownKeys(snapshot), until(limit, unneeded));
          }
        });
  }

  /**
   * Rollups belong to the very keys that a task asks for, so the tasks are replayed with those that
   * they will have. A worker that only gives keys away has few indexes and no rims to add.
   */
  @Override
  public void moving(List<Replicas.Copy> copies, KeyRanges keysAfter, Runnable checkpoint) {
    List<String> peers = copies.stream().flatMap(copy -> copy.peers().stream()).distinct().toList();
    prepare(
        "a move",
        checkpoint,
        paced -> {
          Snapshot snapshot = asCopied(latest.get(), copies);
          List<Plan> own = isNew() ? List.of() : TaskReplay.plansOf(tasks.recentTasks(), snapshot);
          List<Plan> plans = own.isEmpty() ? TaskReplay.fetch(rpc, peers, snapshot) : own;
          if (!copies.isEmpty()) {
            prebuilder.buildAll(snapshot, paced);
            attempt("copying rims", () -> unawaited.extendRims(snapshot, plans.isEmpty(), paced));
          }
          if (plans.isEmpty()) {
            guessOnNewRows(snapshot, keysAfter, paced);
          } else {
            replay(plans, () -> snapshot, keysAfter, paced);
          }
        });
  }

  @Override
  public boolean mayTrim() {
    try {
      return !enabled
          || isNew()
          || store.bytes() < SlowStart.LEAST_STORED_BYTES
          || unawaited.mayTrim();
    } catch (SqlException _) {
      return true;
    }
  }

  /** Takes tables back to the versions that were copied. Later rows come only at the cutover. */
  static Snapshot asCopied(Snapshot latest, List<Replicas.Copy> copies) {
    Map<Long, ChangeLog> logs = new HashMap<>();
    copies.forEach(copy -> logs.putIfAbsent(copy.log().storage(), copy.log()));
    Snapshot copied = latest;
    for (Table table : latest.tables()) {
      ChangeLog log = logs.get(table.log().storage());
      if (log != null && log.version() < table.log().version()) {
        copied =
            copied.withTable(
                table.withCommitted(
                    table.committed().withLog(log.withAddedColumns(table.log().addedColumns()))));
      }
    }
    return copied;
  }

  private void guessOnNewRows(Snapshot snapshot, KeyRanges keys, Runnable checkpoint) {
    if (isNew()) {
      long stored = store.bytes();
      long millis = 1000 * (stored - guessedBytes.getAndSet(stored)) / BYTES_FOR_A_SECOND;
      guessingTime = Comparators.min(Duration.ofMillis(millis), GUESSING_LIMIT);
      guesses.run(snapshot, keys, until(guessingTime, checkpoint));
    }
  }

  /** Runs a step with a checkpoint that gives way to queries. */
  private void prepare(String cause, Runnable caller, Consumer<Runnable> step) {
    if (!enabled || store.bytes() < SlowStart.LEAST_STORED_BYTES) {
      return;
    }
    long began = System.nanoTime();
    Runnable throttle = tasks.background().throttle(() -> TaskService.RESTS_OF_A_WARM_UP);
    Runnable checkpoint =
        () -> {
          caller.run();
          requireOpen();
          throttle.run();
        };
    unawaited.pauseFor(() -> attempt("rehearsing", () -> step.accept(checkpoint)));
    if (isNew()) {
      tasks.slowStart().release(System.nanoTime());
    }
    CompilerPriority.lowerOnSmallNode();
    LOG.info("warmed up for {} in {} ms", cause, millisSince(began));
  }

  /** Whether the worker has hardly had any queries yet. */
  private boolean isNew() {
    return tasks.cpu().compareTo(WARM_ENOUGH) < 0;
  }

  /**
   * Real queries would wait for what the first rounds derive, so only those rounds' own CPU time
   * counts against their limit, and not the time for which they give way.
   */
  private void replay(
      List<Plan> plans, Supplier<Snapshot> snapshot, KeyRanges keys, Runnable checkpoint) {
    joinsTraffic = true;
    Runnable briefly = until(REPLAY_LIMIT, checkpoint);
    Rehearsal replay = new Rehearsal(tasks, TaskService.WarmUp.REPLAYED, snapshot, keys);
    Duration most = tasks.warmUpCpu().plus(REPLAY_LIMIT);
    replay.run(
        () -> plans,
        ROUNDS_TO_DERIVE,
        () -> {
          checkpoint.run();
          require(tasks.warmUpCpu().compareTo(most) < 0, "its tasks are too dear");
        });
    if (isNew()) {
      replay.run(() -> plans, ROUNDS_TO_COMPILE - ROUNDS_TO_DERIVE, briefly);
    }
  }

  private KeyRanges ownKeys(Snapshot snapshot) {
    return snapshot.layout().rangesByWorker().getOrDefault(worker, KeyRanges.NONE);
  }

  private void requireOpen() {
    require(!closed, "the worker is stopping");
  }

  @Override
  public void close() {
    Thread running;
    synchronized (this) {
      closed = true;
      running = background;
    }
    if (running != null) {
      LockSupport.unpark(running);
      Uninterruptibles.joinUninterruptibly(running, STOP_LIMIT);
    }
  }
}
