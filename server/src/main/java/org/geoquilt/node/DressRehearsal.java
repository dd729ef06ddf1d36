package org.geoquilt.node;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.geoquilt.cluster.warmup.CompilerPriority;
import org.geoquilt.cluster.warmup.IdleCores;
import org.geoquilt.cluster.warmup.PracticeConnection;
import org.geoquilt.cluster.warmup.PracticeWorkload;
import org.geoquilt.cluster.warmup.WorkerWarmUp;
import org.geoquilt.security.Certificates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JIT warm-up of a whole node: it runs a {@link PracticeWorkload} on a {@link MiniatureCluster} in
 * its own process, so that the code of queries and loads is compiled before users need it.
 *
 * <p>Nobody waits for it. It uses only time in which the node has no queries and its machine has
 * idle cores, and a failure costs only speed. See journal/dress-rehearsal.md.
 */
public final class DressRehearsal {
  /** When a node begins to rehearse. */
  public enum Cue {
    START,
    LARGE_TABLES,
    NEVER
  }

  /** A system property that names the {@link Cue}. A node that has its own machine has none. */
  public static final String CUE_PROPERTY = "geoquilt.rehearsalCue";

  /** The miniature cluster's rows, and the classes of the other kinds of node, need room. */
  private static final long LEAST_HEAP_BYTES = 1280 << 20;

  /** Two groups of mirrors have a border between them. */
  private static final int WORKERS = 6;

  private static final int ROUNDS = 30;

  /** A node whose users have had this much of its time has had its code compiled for them. */
  private static final Duration WARM_ENOUGH = Duration.ofSeconds(10);

  /** The miniature cluster is not kept for longer, however often it has had to give way. */
  private static final Duration LIMIT = Duration.ofMinutes(5);

  /** After each such amount of real work it pauses, so a trickle of queries does not stop it. */
  private static final Duration NOTABLE_WORK = Duration.ofMillis(50);

  /**
   * A node that starts with rows waits this long, since users come back within it after an outage.
   * A rehearsal that they stopped would only have kept the compiler from their code.
   */
  private static final Duration RETURN_OF_USERS = Duration.ofSeconds(30);

  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration BRIEF_PAUSE = Duration.ofMillis(100);
  private static final Logger LOG = LoggerFactory.getLogger(DressRehearsal.class);

  /**
   * What users ask of a node.
   *
   * @param work the processor time that their queries have taken so far
   * @param hasLargeTables whether there are so many rows that cold code would be felt
   * @param isAwaited whether queries will come as soon as it is quick enough. A rehearsal would
   *     make it look slow, and so keep them away
   */
  public record Demand(
      Supplier<Duration> work, BooleanSupplier hasLargeTables, BooleanSupplier isAwaited) {
    public Demand(Supplier<Duration> work, BooleanSupplier hasLargeTables) {
      this(work, hasLargeTables, () -> false);
    }
  }

  private final Node node;
  private final Demand demand;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private volatile Duration seenWork = Duration.ZERO;

  DressRehearsal(Node node, Demand demand) {
    this.node = node;
    this.demand = demand;
  }

  /** Returns at once. Call it once in a process, for a node that serves. */
  public static void schedule(Node node, Demand demand) {
    DressRehearsal rehearsal = new DressRehearsal(node, demand);
    rehearsal.start(rehearsal::awaitCue);
  }

  /** Rehearses in a thread of its own, once the cue has returned true. */
  void start(BooleanSupplier cue) {
    Thread thread = Thread.ofPlatform().daemon().name("rehearsal").start(() -> attempt(cue));
    // The process must not end before the miniature cluster has deleted its files.
    node.finishesBy(
        grace -> {
          stopping.countDown();
          Uninterruptibles.joinUninterruptibly(thread, grace);
        });
  }

  private void attempt(BooleanSupplier cue) {
    try {
      Path directory = node.path("rehearsal");
      MiniatureCluster.delete(directory);
      if (!cue.getAsBoolean()) {
        return;
      }
      long began = System.nanoTime();
      Runnable checkpoint =
          () -> {
            giveWayToUsers();
            require(System.nanoTime() - began < LIMIT.toNanos(), "its time is up");
          };
      LOG.info("{} rehearses on a miniature cluster, whose nodes log here too", node.name());
      run(
          directory,
          node.options().certificates(),
          ROUNDS,
          checkpoint,
          () -> awaitIdleCores(checkpoint));
      // Users would otherwise wait for the full collection that frees the miniature cluster.
      System.gc();
      CompilerPriority.lowerOnSmallNode();
      LOG.info("warmed up in {} ms", Duration.ofNanos(System.nanoTime() - began).toMillis());
    } catch (CancellationException e) {
      LOG.info("stopped rehearsing: {}", e.getMessage());
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      LOG.info("gave up rehearsing: {}", e.toString());
    }
  }

  /** Returns false if this node does not rehearse. */
  private boolean awaitCue() {
    boolean returns = demand.hasLargeTables.getAsBoolean();
    if (returns) {
      CompilerPriority.lowerOnSmallNode();
    }
    Cue cue = Cue.valueOf(System.getProperty(CUE_PROPERTY, Cue.START.name()));
    if (cue == Cue.NEVER
        || Runtime.getRuntime().maxMemory() < LEAST_HEAP_BYTES
        || Boolean.getBoolean(WorkerWarmUp.SKIP_PROPERTY)) {
      return false;
    }
    if (returns) {
      pause(RETURN_OF_USERS);
    }
    do {
      pause(PAUSE);
    } while (cue == Cue.LARGE_TABLES && !demand.hasLargeTables.getAsBoolean());
    for (giveWayToUsers(); !IdleCores.areSpare(); giveWayToUsers()) {
      pause(PAUSE);
    }
    return true;
  }

  /** The compilers' threads count as load, so this also lets them catch up. */
  private void awaitIdleCores(Runnable checkpoint) {
    checkpoint.run();
    while (!IdleCores.areSpare()) {
      pause(BRIEF_PAUSE);
      checkpoint.run();
    }
  }

  private void giveWayToUsers() {
    pause(Duration.ZERO);
    require(!demand.isAwaited.getAsBoolean(), "its mirrors' tasks do that better");
    for (Duration work = demand.work.get();
        work.minus(seenWork).compareTo(NOTABLE_WORK) > 0;
        work = demand.work.get()) {
      require(work.compareTo(WARM_ENOUGH) < 0, "real queries do that better");
      seenWork = work;
      pause(PAUSE);
    }
  }

  private void pause(Duration time) {
    require(
        !Uninterruptibles.awaitUninterruptibly(stopping, time) && node.pause(Duration.ZERO),
        "the node is stopping");
  }

  private static void require(boolean mayGoOn, String otherwise) {
    if (!mayGoOn) {
      throw new CancellationException(otherwise);
    }
  }

  /**
   * Rehearses in this process, and throws if a statement fails. In each round one client reads
   * while another writes, and then they change places.
   *
   * @param checkpoint called before each statement, by any thread; it may wait, or throw
   * @param beforeRound may do the same
   */
  public static void run(
      Path directory,
      Optional<Certificates> certificates,
      int rounds,
      Runnable checkpoint,
      Runnable beforeRound)
      throws IOException {
    try (MiniatureCluster cluster = new MiniatureCluster(directory, certificates)) {
      PracticeConnection.Login login = cluster.start(WORKERS, checkpoint);
      try (PracticeWorkload one = new PracticeWorkload(login, 0);
          PracticeWorkload other = new PracticeWorkload(login, 1);
          ExecutorService beside = Executors.newSingleThreadExecutor()) {
        one.createTables(checkpoint);
        for (int round = 0; round < rounds; round++) {
          beforeRound.run();
          PracticeWorkload reader = round % 2 == 0 ? one : other;
          PracticeWorkload writer = round % 2 == 0 ? other : one;
          reader.logInAgain();
          Future<?> writing =
              beside.submit(
                  () -> {
                    writer.write(checkpoint);
                    return null;
                  });
          reader.read(checkpoint);
          Futures.getChecked(writing, IOException.class);
        }
      }
    }
  }
}
