package org.geoquilt.cluster.write;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.simulation.Timeline;
import org.geoquilt.cluster.simulation.World;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Three real {@link EpochCommitter}s behind a simulated network, of which one has the role. Loads
 * and verdicts are lost or late, and a committer may restart and forget its queue. Beyond that:
 *
 * <ul>
 *   <li>A committer is <em>late</em>: it is paused between its decision and its transaction.
 *   <li>It is <em>deposed</em> by a sender's verdict, which is often wrong. It is not told, and
 *       goes on with the loads that it has.
 *   <li>It is <em>doubled</em>: some senders have not heard of the latest term.
 * </ul>
 */
public final class SimulatedCommitters {
  private static final long POLL = 10;
  private static final int GATEWAYS = 3;
  private static final long LONGEST_PAUSE = 2500;

  private final World world;
  private final Timeline time;
  private final Consumer<String> count;
  private final List<Gateway> gateways = new ArrayList<>();
  private int role;

  /** Each kind of verdict, and each epoch of several loads, is reported to {@code count}. */
  public SimulatedCommitters(World world, Consumer<String> count) {
    this.world = world;
    this.count = count;
    time = world.time();
    while (gateways.size() < GATEWAYS) {
      gateways.add(new Gateway());
    }
  }

  CommitVerdict submit(SmallLoad load, boolean wasInDoubt) {
    boolean isAstray = world.random().nextInt(wasInDoubt ? 2 : 8) == 0;
    int chosen = isAstray ? world.random().nextInt(GATEWAYS) : role;
    Gateway gateway = gateways.get(chosen);
    Submission submission = new Submission(load);
    boolean isLost = world.loses();
    if (!isLost) {
      time.after(world.latency(), () -> gateway.receive(submission));
    }
    boolean impatient = isLost || (world.isStormy() && world.random().nextInt(4) == 0);
    long deadline = impatient ? time.now() + world.random().nextLong(600) : Long.MAX_VALUE;
    int start = gateway.starts;
    while (!submission.verdict.isDone() && time.now() < deadline && gateway.starts == start) {
      time.sleep(POLL);
    }
    if (!submission.verdict.isDone() && chosen == role) {
      role = (role + 1) % GATEWAYS;
      count.accept("committers deposed");
    }
    CommitVerdict verdict =
        submission.verdict.isDone() && !world.loses()
            ? submission.verdict.join()
            : new CommitVerdict.InDoubt();
    count.accept("verdicts " + verdict.getClass().getSimpleName());
    return verdict;
  }

  /** Releases the leases that could not be released before, as a node does every second. */
  public void maintain() {
    gateways.forEach(gateway -> gateway.catalog.maintain());
  }

  private record Replicated(EpochRound round, List<Submission> loads) {}

  private final class Gateway implements LoadPreparation {
    private final Catalog catalog = world.newSharedCatalog(this::pauseNowAndThen);
    private final List<Submission> waiting = new ArrayList<>();
    private EpochCommitter committer = start();
    private final Deque<Replicated> replicated = new ArrayDeque<>();
    private int starts;
    private boolean running;

    private EpochCommitter start() {
      return new EpochCommitter(
          catalog,
          this,
          () -> new SimulatedTransport(world, WritePatience.EPOCH),
          SimulatedTransport.ROOM,
          time::nanos);
    }

    private void pauseNowAndThen() {
      if (world.isStormy() && world.random().nextInt(8) == 0) {
        count.accept("committers paused");
        time.sleep(world.random().nextLong(LONGEST_PAUSE));
      }
    }

    void receive(Submission submission) {
      waiting.add(submission);
      if (!running) {
        running = true;
        time.spawn(this::commitAll);
      }
    }

    private void commitAll() {
      while (!waiting.isEmpty() || !committer.isIdle() || committer.spareLease().exists()) {
        if (!replicated.isEmpty()) {
          finish(replicated.remove());
        } else if (committer.areHeldDue()) {
          count.accept("epochs of held loads");
          replicate(committer.beginHeld(), List.of());
        } else if (!waiting.isEmpty() && committer.movingEpochs() < EpochPacing.MAX_IN_FLIGHT) {
          time.sleep(world.random().nextLong(200));
          begin();
        } else if (committer.isIdle() && waiting.isEmpty() && world.random().nextInt(50) == 0) {
          committer.spareLease().drop();
        } else {
          time.sleep(POLL);
        }
      }
      running = false;
    }

    private void begin() {
      List<Submission> loads = List.copyOf(waiting);
      waiting.clear();
      if (committer.isIdle() && world.loses()) {
        starts++;
        committer.spareLease().drop();
        committer = start();
        return;
      }
      replicate(committer.begin(loads), loads);
    }

    private void replicate(EpochRound round, List<Submission> loads) {
      if (committer.movingEpochs() > 1) {
        count.accept("overlapping epochs");
      }
      time.spawn(
          () -> {
            round.replicate();
            replicated.add(new Replicated(round, loads));
          });
    }

    private void finish(Replicated epoch) {
      waiting.addAll(0, committer.finish(epoch.round()));
      if (gateways.indexOf(this) != role && !epoch.round().admitted().isEmpty()) {
        count.accept("epochs of deposed committers");
      }
      if (epoch.loads().stream()
              .filter(each -> each.verdict.getNow(null) instanceof CommitVerdict.Committed)
              .count()
          > 1) {
        count.accept("epochs of several loads");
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
