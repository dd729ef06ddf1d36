package org.geoquilt.cluster.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.cluster.controller.SimulatedController;

/**
 * One seed. Two clients write and one queries, while two controllers compete to move tiles and the
 * nemesis strikes. When the writers are done the faults stop, and the cluster must recover fully,
 * now and then without one worker that stays up but out of reach, or that can fetch nothing.
 */
final class Run {
  private static final int WRITERS = 2;
  private static final int LOADS_PER_WRITER = 3;
  private static final long LONGEST_OUTAGE = 5000;
  private static final int RECOVERY_SECONDS = 120;

  private final World world;
  private final Timeline time;
  private final List<Client> clients = new ArrayList<>();
  private int writing = WRITERS;

  private Run(long seed) {
    world = new World(seed);
    time = world.time();
  }

  /** Returns how often each kind of thing happened, or throws an error that names the seed. */
  static Map<String, Long> of(long seed) {
    Run run = new Run(seed);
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
    for (int writer = 0; writer < WRITERS; writer++) {
      Client client = newClient();
      time.spawn(() -> write(client));
    }
    for (String name : List.of("first", "second")) {
      SimulatedController controller = new SimulatedController(name, world);
      time.spawn(controller::control);
      time.spawn(controller::compact);
      time.spawn(controller::repair);
    }
    time.after(0, new Nemesis(world)::strike);
    Client analyst = newClient();
    while (writing > 0) {
      analyst.query();
      time.sleep(world.random().nextLong(500));
    }
    recover(analyst);
    time.end();
  }

  private Client newClient() {
    clients.add(new Client(world));
    return clients.getLast();
  }

  private void write(Client client) {
    for (int load = 0; load < LOADS_PER_WRITER; load++) {
      time.sleep(world.random().nextLong(world.random().nextBoolean() ? 100 : 3000));
      client.write();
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
