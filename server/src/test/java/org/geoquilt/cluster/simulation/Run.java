package org.geoquilt.cluster.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.geoquilt.cluster.controller.SimulatedController;
import org.geoquilt.cluster.write.committer.SimulatedCommitters;

/**
 * One seed. Two clients write and one queries, while two controllers compete to move tiles and the
 * nemesis strikes. When the writers are done the faults stop, and the cluster must recover fully,
 * now and then without one worker that stays up but out of reach, or that can fetch nothing.
 *
 * <p>Each seed then runs again with a feed: more writers, whose small loads share epochs between
 * the turns of large ones, and who now and then send the same load at once. Every third seed runs
 * once more with history. Every fourth also runs with writers that reload the table: they may leave
 * it empty, their loads have several parts, and orders to discard may be many seconds late. Every
 * tenth runs a season, whose named snapshot must outlast a truncation, purges and moves. Every
 * tenth runs a contest, in which a large deletion with slow searches meets a feed of small ones.
 * Every fifth runs with read-only copies, which come and go and must count in no quorum.
 */
final class Run {
  private static final int WRITERS = 2;
  private static final int SEEDS_A_HISTORY = 3;
  private static final int SEEDS_A_RELOAD = 4;
  private static final int SEEDS_A_SEASON = 10;
  private static final int SEEDS_A_CONTEST = 10;
  private static final int SEEDS_WITH_READERS = 5;
  private static final int CONTESTED_ROWS = 48;
  private static final int RELOADS_PER_WRITER = 5;
  private static final int FEED_WRITERS = 4;
  private static final int LOADS_PER_WRITER = 3;
  private static final long LONGEST_OUTAGE = 5000;
  private static final int RECOVERY_SECONDS = 120;

  private final World world;
  private final Timeline time;
  private final List<Client> clients = new ArrayList<>();
  private final boolean feeds;
  private SimulatedCommitters committers;
  private Set<Long> lastValues = Set.of(1L);
  private int writing;
  private boolean reloads;
  private boolean isSeason;
  private boolean isContest;
  private Optional<SimulatedHistory> history;

  private Run(long seed, boolean feeds) {
    this.feeds = feeds;
    writing = feeds ? FEED_WRITERS : WRITERS;
    world = new World(seed);
    time = world.time();
  }

  /** Returns how often each kind of thing happened, or throws an error that names the seed. */
  static Map<String, Long> of(long seed) {
    Map<String, Long> counts = new TreeMap<>(of(seed, false, false));
    of(seed, true, false).forEach((what, count) -> counts.merge(what, count, Long::sum));
    if (seed % SEEDS_A_HISTORY == 0) {
      of(seed, seed % 2 == 0, true).forEach((what, count) -> counts.merge(what, count, Long::sum));
    }
    if (seed % SEEDS_A_RELOAD == 0) {
      Run run = new Run(seed, false);
      run.reloads = true;
      run.world.delayDiscardsFor(15_000);
      run.world.workers().forEach(worker -> worker.missChangesWhen(run.world::loses));
      of(seed, run, seed / SEEDS_A_RELOAD % 2 == 0)
          .forEach((what, count) -> counts.merge(what, count, Long::sum));
    }
    if (seed % SEEDS_A_SEASON == 1) {
      Run run = new Run(seed, false);
      run.isSeason = true;
      run.writing = 1;
      of(seed, run, false).forEach((what, count) -> counts.merge(what, count, Long::sum));
    }
    if (seed % SEEDS_A_CONTEST == 7) {
      Run run = new Run(seed, true);
      run.isContest = true;
      run.writing = 1;
      of(seed, run, false).forEach((what, count) -> counts.merge(what, count, Long::sum));
    }
    if (seed % SEEDS_WITH_READERS == 2) {
      Run run = new Run(seed, seed % 2 == 0);
      run.world.addReaders();
      of(seed, run, seed % 3 == 0).forEach((what, count) -> counts.merge(what, count, Long::sum));
    }
    return counts;
  }

  private static Map<String, Long> of(long seed, boolean feeds, boolean keepsHistory) {
    return of(seed, new Run(seed, feeds), keepsHistory);
  }

  private static Map<String, Long> of(long seed, Run run, boolean keepsHistory) {
    run.history =
        keepsHistory ? Optional.of(new SimulatedHistory(run.world, run.reloads)) : Optional.empty();
    run.time.spawn(run::start);
    Optional<Throwable> failure = run.time.run();
    if (failure.isPresent()) {
      throw new AssertionError(
          "%s; replay with -Dsimulation.first=%d -Dsimulation.seeds=1"
              .formatted(failure.get().getMessage(), seed),
          failure.get());
    }
    run.world.referee().counts().put("simulated milliseconds", run.time.now());
    return run.world.referee().counts();
  }

  private void start() {
    world.begin(empty -> Client.withTable(empty).withLayout(world.shuffled(empty.layout())));
    committers = new SimulatedCommitters(world, feeds, world.referee()::count);
    for (int writer = 0; writer < writing; writer++) {
      Client client = newClient();
      time.spawn(() -> job().accept(client));
    }
    for (String name : List.of("first", "second")) {
      SimulatedController controller = new SimulatedController(name, world);
      time.spawn(controller::control);
      time.spawn(controller::compact);
      time.spawn(controller::repair);
    }
    history.ifPresent(kept -> time.spawn(kept::run));
    time.after(0, new Nemesis(world)::strike);
    Client analyst = newClient();
    while (writing > 0) {
      analyst.query();
      time.sleep(world.random().nextLong(500));
    }
    recover(analyst);
    time.end();
  }

  private Consumer<Client> job() {
    if (feeds) {
      return isContest ? this::contest : this::feed;
    }
    return reloads ? this::reload : isSeason ? this::season : this::write;
  }

  private Client newClient() {
    clients.add(new Client(world, committers));
    return clients.getLast();
  }

  private void write(Client client) {
    for (int load = 0; load < LOADS_PER_WRITER; load++) {
      time.sleep(world.random().nextLong(world.random().nextBoolean() ? 100 : 3000));
      client.write();
    }
    writing--;
  }

  private void reload(Client client) {
    client.readOwnWrites();
    for (int load = 0; load < RELOADS_PER_WRITER; load++) {
      time.sleep(world.random().nextLong(world.random().nextBoolean() ? 100 : 5000));
      if (world.random().nextInt(3) == 0) {
        client.truncate();
      } else {
        client.write();
      }
    }
    writing--;
  }

  /**
   * The truncation spares a load that commits while it is open, and that load's rows are purged.
   */
  private void season(Client client) {
    client.add(false);
    SimulatedHistory kept = new SimulatedHistory(world, true);
    kept.keepOneSnapshot();
    time.spawn(kept::run);
    time.sleep(1000);
    Client other = newClient();
    client.truncate(() -> other.add(false));
    for (int load = 0; load < LOADS_PER_WRITER; load++) {
      client.add(true);
      other.maintain();
      time.sleep(world.random().nextLong(12_000));
    }
    writing--;
  }

  /** Now and then the feed deletes one of the large load's rows, and only one may commit. */
  private void contest(Client client) {
    client.add(LongStream.range(0, CONTESTED_ROWS).boxed().collect(Collectors.toSet()));
    for (long odd = 1; odd < CONTESTED_ROWS; odd += 2) {
      long value = world.random().nextInt(CONTESTED_ROWS) == 0 ? odd - 1 : odd;
      Client small = newClient();
      writing++;
      Runnable deletion =
          () -> {
            small.deleteOne(value);
            writing--;
          };
      time.after(150 * odd, () -> time.spawn(deletion));
    }
    client.deleteEvenRowsSlowly(world.random().nextLong(300, 1200));
    writing--;
  }

  private void feed(Client client) {
    for (int load = 0; load < LOADS_PER_WRITER; load++) {
      time.sleep(world.random().nextLong(100));
      if (world.random().nextInt(6) > 0) {
        lastValues = Client.drawValues(world.random());
      }
      client.write(lastValues);
    }
    writing--;
  }

  private void recover(Client client) {
    world.healNetwork();
    time.sleep(LONGEST_OUTAGE);
    int lastingFault = world.random().nextInt(8);
    if (lastingFault == 0) {
      world.referee().victim().setReachable(false);
      world.referee().count("workers out of reach for good");
    } else if (lastingFault == 1) {
      world.referee().victim().losePart(world.random());
      world.referee().victim().stopFetching();
      world.referee().count("workers unable to fetch for good");
    }
    awaitTidy();
    Referee.require(client.write(), "a healthy cluster refused a load");
    Referee.require(client.query(), "a healthy cluster failed a query");
  }

  private void awaitTidy() {
    for (int second = 0; !world.referee().isTidy(); second++) {
      Referee.require(second < RECOVERY_SECONDS, "replicas were not repaired or garbage stayed");
      clients.forEach(Client::maintain);
      time.sleep(1000);
    }
  }
}
