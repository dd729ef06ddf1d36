package org.geoquilt.cluster.write.committer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.simulation.Timeline;
import org.geoquilt.cluster.simulation.World;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.Committers;
import org.geoquilt.cluster.write.load.LoadPreparation;
import org.geoquilt.cluster.write.load.SimulatedTransport;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.Turn;
import org.geoquilt.cluster.write.quorum.WritePatience;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Three real {@link CommitSchedule}s behind a simulated network, of which one has the role. Loads,
 * verdicts, turns and their ends are lost or late, and a committer may restart and forget its
 * queue. Beyond that:
 *
 * <ul>
 *   <li>A committer is <em>late</em>: it is paused between its decision and its transaction. So is
 *       the holder of a turn, which may also be taken for silent when it is not.
 *   <li>It is <em>deposed</em> by a sender's verdict, which is often wrong. It is not told, and
 *       goes on with the loads and turns that it has.
 *   <li>It is <em>doubled</em>: some senders have not heard of the latest term.
 * </ul>
 */
public final class SimulatedCommitters implements Committers {
  private static final long POLL = 10;
  private static final int GATEWAYS = 3;
  private static final long LONGEST_PAUSE = 2500;

  /** No sum of turns, pauses and leaps of the clock comes near this. */
  private static final long LONGEST_WAIT = 600_000;

  private final World world;
  private final Timeline time;
  private final Consumer<String> count;
  private final boolean sharesEpochs;
  private final List<Gateway> gateways = new ArrayList<>();
  private final Map<Long, Integer> loadsByVersion = new HashMap<>();
  private boolean isOrderly;
  private long transactionMillis;
  private int role;

  /**
   * Each kind of verdict, and each epoch of several loads, is reported to {@code count}.
   *
   * @param sharesEpochs false if even small loads must take turns
   */
  public SimulatedCommitters(World world, boolean sharesEpochs, Consumer<String> count) {
    this.world = world;
    this.sharesEpochs = sharesEpochs;
    this.count = count;
    time = world.time();
    while (gateways.size() < GATEWAYS) {
      gateways.add(new Gateway());
    }
  }

  public boolean sharesEpochs() {
    return sharesEpochs;
  }

  /** From now on every sender knows the committer, which loses no time. */
  public void beOrderly() {
    isOrderly = true;
  }

  /** From now on each transaction of a committer is on its way for so long. */
  public void delayTransactions(long millis) {
    transactionMillis = millis;
  }

  public void depose() {
    role = (role + 1) % GATEWAYS;
    count.accept("committers deposed");
  }

  private Gateway choose(boolean hadNoAnswer) {
    boolean isAstray = !isOrderly && world.random().nextInt(hadNoAnswer ? 2 : 8) == 0;
    return gateways.get(isAstray ? world.random().nextInt(GATEWAYS) : role);
  }

  @Override
  public CommitVerdict submit(SmallLoad load, boolean shunsCommitter) {
    if (!sharesEpochs) {
      return new CommitVerdict.Declined();
    }
    Gateway gateway = choose(shunsCommitter);
    CommitVerdict verdict =
        call(gateway, schedule -> schedule.submit(load).whenComplete((v, _) -> note(gateway, v)))
            .orElseGet(CommitVerdict.InDoubt::new);
    count.accept("verdicts " + verdict.getClass().getSimpleName());
    return verdict;
  }

  private void note(Gateway gateway, CommitVerdict verdict) {
    if (verdict instanceof CommitVerdict.Committed committed) {
      int loads = loadsByVersion.merge(committed.version(), 1, Integer::sum);
      if (loads == 2) {
        count.accept("epochs of several loads");
      } else if (loads == 1 && gateways.indexOf(gateway) != role) {
        count.accept("epochs of deposed committers");
      }
    }
  }

  @Override
  public Runnable awaitTurn(Turn turn) {
    for (boolean hadNoAnswer = false; ; hadNoAnswer = true) {
      Gateway gateway = choose(hadNoAnswer);
      long silentFrom = world.loses() ? time.now() + world.random().nextLong(300) : Long.MAX_VALUE;
      Runnable ending = () -> send(() -> gateway.schedule.end(turn.id()));
      Function<CommitSchedule, CompletableFuture<Turn>> request =
          schedule -> schedule.ask(turn, () -> time.now() >= silentFrom).thenApply(_ -> turn);
      if (call(gateway, request).isPresent()) {
        count.accept("turns to " + turn.stage());
        if (gateways.indexOf(gateway) != role) {
          count.accept("turns of deposed committers");
        }
        pauseNowAndThen("holders of turns paused");
        return ending;
      }
      ending.run();
    }
  }

  /** Returns whether the message will arrive. */
  private boolean send(Runnable arrival) {
    boolean arrives = !world.loses();
    if (arrives) {
      time.after(world.latency(), arrival);
    }
    return arrives;
  }

  private <T> Optional<T> call(
      Gateway gateway, Function<CommitSchedule, CompletableFuture<T>> request) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    CommitSchedule called = gateway.schedule;
    boolean isLost =
        !send(
            () -> {
              var _ = request.apply(called).thenAccept(answer::complete);
            });
    boolean impatient = isLost || (world.isStormy() && world.random().nextInt(4) == 0);
    long began = time.now();
    long deadline = impatient ? began + world.random().nextLong(600) : Long.MAX_VALUE;
    while (!answer.isDone() && time.now() < deadline && gateway.schedule.equals(called)) {
      if (time.now() - began > LONGEST_WAIT) {
        throw new AssertionError("a load waited for ever at the committer");
      }
      time.sleep(POLL);
    }
    if (!answer.isDone() && gateways.indexOf(gateway) == role) {
      depose();
    }
    return answer.isDone() && !world.loses() ? Optional.of(answer.join()) : Optional.empty();
  }

  private void pauseNowAndThen(String what) {
    if (world.isStormy() && world.random().nextInt(8) == 0) {
      count.accept(what);
      time.sleep(world.random().nextLong(LONGEST_PAUSE));
    }
  }

  /** Releases the leases that could not be released before, as a node does every second. */
  public void maintain() {
    gateways.forEach(gateway -> gateway.catalog.maintain());
  }

  private final class Gateway implements LoadPreparation {
    private final Catalog catalog = world.newSharedCatalog(this::beforeTransaction);

    private EpochCommitter committer;
    private CommitSchedule schedule;
    private boolean running;

    /** This counts the runs of steps, so that only the timer of the last one wakes it. */
    private long runs;

    Gateway() {
      start();
    }

    private void beforeTransaction() {
      count.accept("transactions of committers");
      pauseNowAndThen("committers paused");
      if (transactionMillis > 0) {
        time.sleep(transactionMillis);
      }
    }

    private void start() {
      committer =
          new EpochCommitter(
              catalog,
              this,
              () -> new SimulatedTransport(world, WritePatience.EPOCH),
              SimulatedTransport.ROOM,
              time::nanos,
              time::spawn);
      schedule = new CommitSchedule(committer, time::nanos, time::spawn, this::wake);
    }

    private void wake() {
      if (!running) {
        running = true;
        time.spawn(this::takeSteps);
      }
    }

    private void takeSteps() {
      if (sharesEpochs && !isOrderly && (committer.isIdle() || world.random().nextInt(4) == 0)) {
        // Loads gather meanwhile, and so share an epoch.
        time.sleep(world.random().nextLong(200));
      }
      if (committer.isIdle() && world.loses() && world.random().nextBoolean()) {
        committer.rest();
        start();
      }
      Optional<Duration> pause;
      do {
        int moving = committer.movingEpochs();
        boolean areHeldDue = committer.areHeldDue();
        boolean hasForecast = committer.hasForecast();
        pause = schedule.step();
        if (hasForecast && committer.movingEpochs() > moving) {
          count.accept("epochs with a forecast");
        }
        if (areHeldDue && !committer.areHeldDue()) {
          count.accept("epochs of held loads");
        } else if (moving > 0 && committer.movingEpochs() > moving) {
          count.accept("overlapping epochs");
        }
      } while (pause.filter(Duration::isZero).isPresent());
      running = false;
      long run = ++runs;
      pause.ifPresent(due -> time.after(Math.max(1, due.toMillis()), () -> wakeAfter(run)));
    }

    private void wakeAfter(long run) {
      if (run == runs) {
        wake();
      }
    }

    @Override
    public void prepare(long load, double weight, Supplier<Sample> rows) {
      throw new AssertionError("an epoch was announced to the controller");
    }

    @Override
    public void yieldToCutover() {
      time.sleep(world.latency() + world.random().nextLong(200));
    }

    @Override
    public void awaitMerging(List<Part> added, Snapshot base, Duration loadTook) {}
  }
}
