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
 * Two real {@link EpochCommitter}s behind a simulated network. Most loads go to the first. Loads
 * and verdicts are lost or late, and a committer is paused, or restarts and forgets its queue.
 */
public final class SimulatedCommitters {
  private static final long POLL = 10;

  private final World world;
  private final Timeline time;
  private final Consumer<String> count;
  private final List<Gateway> gateways = new ArrayList<>();

  /** Each kind of verdict, and each epoch of several loads, is reported to {@code count}. */
  public SimulatedCommitters(World world, Consumer<String> count) {
    this.world = world;
    this.count = count;
    time = world.time();
    gateways.add(new Gateway());
    gateways.add(new Gateway());
  }

  CommitVerdict submit(SmallLoad load, boolean locally) {
    Gateway gateway = gateways.get(locally || world.random().nextInt(8) == 0 ? 1 : 0);
    EpochCommitter.Submission submission = new EpochCommitter.Submission(load);
    if (!world.loses()) {
      time.after(world.latency(), () -> gateway.receive(submission));
    }
    boolean impatient = world.isStormy() && world.random().nextInt(4) == 0;
    long deadline = time.now() + (impatient ? world.random().nextLong(600) : 3000);
    while (!submission.verdict.isDone() && time.now() < deadline) {
      time.sleep(POLL);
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

  private record Replicated(EpochCommitter.Round round, List<EpochCommitter.Submission> loads) {}

  private final class Gateway implements LoadPreparation {
    private final Catalog catalog = world.newSharedCatalog();
    private final List<EpochCommitter.Submission> waiting = new ArrayList<>();
    private EpochCommitter committer = start();
    private final Deque<Replicated> replicated = new ArrayDeque<>();
    private int inFlight;
    private boolean running;

    private EpochCommitter start() {
      return new EpochCommitter(
          catalog,
          this,
          () -> new SimulatedTransport(world, WritePatience.EPOCH),
          SimulatedTransport.ROOM);
    }

    void receive(EpochCommitter.Submission submission) {
      waiting.add(submission);
      if (!running) {
        running = true;
        time.spawn(this::commitAll);
      }
    }

    private void commitAll() {
      while (!waiting.isEmpty() || inFlight > 0) {
        if (!replicated.isEmpty()) {
          finish(replicated.remove());
        } else if (!waiting.isEmpty() && inFlight < EpochPacing.MAX_IN_FLIGHT) {
          time.sleep(world.random().nextLong(200));
          begin();
        } else {
          time.sleep(POLL);
        }
      }
      running = false;
    }

    private void begin() {
      List<EpochCommitter.Submission> loads = List.copyOf(waiting);
      waiting.clear();
      if (inFlight == 0 && world.loses()) {
        committer = start();
        return;
      }
      EpochCommitter.Round round = committer.begin(loads);
      if (++inFlight > 1) {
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
      inFlight--;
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
