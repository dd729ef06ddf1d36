package org.geoquilt.cluster.simulation;

import java.util.List;
import java.util.random.RandomGenerator;

/** Breaks something every so often, and mends it a little later. */
final class Nemesis {
  private final World world;
  private final Timeline time;
  private final RandomGenerator random;
  private final long meanPause;

  Nemesis(World world) {
    this.world = world;
    time = world.time();
    random = world.random();
    meanPause = random.nextLong(150, 1500);
  }

  /** Goes on until the network is healed. */
  void strike() {
    if (!world.isStormy()) {
      return;
    }
    SimulatedWorker worker = any(world.workers());
    SimulatedWorker victim = world.referee().victim();
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        worker.crash();
        bringBack(worker);
      }
      case 2, 3 -> {
        victim.loseDisk(random.nextBoolean());
        bringBack(victim);
      }
      case 4 -> victim.losePart(random);
      case 11 -> {
        worker.crashAfterWrites(random.nextInt(4));
        time.after(
            random.nextLong(1000),
            () -> {
              worker.crash();
              bringBack(worker);
            });
      }
      case 5 -> {
        worker.setFull(true);
        time.after(outage(), () -> worker.setFull(false));
      }
      case 6 -> any(world.links()).cut(outage());
      case 7, 8 -> any(world.links()).expire();
      case 9 -> {
        worker.setReachable(false);
        time.after(outage(), () -> worker.setReachable(true));
      }
      default -> time.jump(random.nextLong(random.nextInt(4) == 0 ? 30_000 : 2000));
    }
    world.referee().count("faults");
    time.after(random.nextLong(2 * meanPause), this::strike);
  }

  private void bringBack(SimulatedWorker worker) {
    long outage = outage();
    time.after(random.nextLong(2 * outage + 1), worker::loseSession);
    time.after(outage, worker::restart);
    time.after(outage + random.nextLong(100), worker::join);
    time.after(2 * outage + 100, worker::join);
  }

  private long outage() {
    return random.nextLong(random.nextBoolean() ? 50 : 2000);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
