package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.geoquilt.cluster.health.WorkProfile;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Tumbling windows: what queries have spent at each key, on a machine of the usual speed. A window
 * ends once it has enough work to go by. Forgetting one costs only time. One thread only.
 */
final class MeasuredWork {
  private static final Duration POLL_PAUSE = Duration.ofSeconds(15);
  private static final Duration POLL_PAUSE_PER_WORKER = Duration.ofMillis(25);

  /** For each worker. The profiles have a sample for each millisecond. */
  private static final Duration ENOUGH = Duration.ofSeconds(1);

  /** Traffic that is too light to fill a window in so many polls is not worth following. */
  private static final int MOST_POLLS = 8;

  /** A yardstick that is further from the median than this was disturbed. */
  private static final double MOST_SPEED = 2;

  private final Function<Set<String>, Map<String, WorkProfile>> drain;
  private final LongSupplier nanos;
  private final List<Sample> polls = new ArrayList<>();
  private long dueAt;

  /** {@code drain} asks some workers, and leaves out those that do not answer. */
  MeasuredWork(Function<Set<String>, Map<String, WorkProfile>> drain, LongSupplier nanos) {
    this.drain = drain;
    this.nanos = nanos;
    dueAt = nanos.getAsLong() + POLL_PAUSE.toNanos();
  }

  /**
   * A window, if one ends now. A poll that a worker missed is left out: its keys would seem free.
   */
  Optional<Sample> poll(Set<String> workers) {
    if (nanos.getAsLong() - dueAt < 0 || workers.isEmpty()) {
      return Optional.empty();
    }
    Map<String, WorkProfile> profiles = drain.apply(workers);
    dueAt =
        nanos.getAsLong()
            + POLL_PAUSE.plus(POLL_PAUSE_PER_WORKER.multipliedBy(workers.size())).toNanos();
    if (profiles.size() == workers.size()) {
      polls.add(atUsualSpeed(profiles.values()));
    }
    if (polls.size() > MOST_POLLS) {
      polls.removeFirst();
    }
    if (polls.stream().mapToDouble(Sample::weight).sum()
        < (double) ENOUGH.toNanos() * workers.size()) {
      return Optional.empty();
    }
    Sample window = Sample.merge(polls);
    polls.clear();
    return Optional.of(window);
  }

  static Sample atUsualSpeed(Collection<WorkProfile> profiles) {
    long[] yardsticks =
        profiles.stream()
            .mapToLong(WorkProfile::yardstickNanos)
            .filter(time -> time > 0)
            .sorted()
            .toArray();
    double usual = yardsticks.length == 0 ? 1 : (double) yardsticks[yardsticks.length / 2];
    return Sample.merge(
        profiles.stream().map(each -> each.cpuNanos().times(speed(each, usual))).toList());
  }

  private static double speed(WorkProfile profile, double usualNanos) {
    return profile.yardstickNanos() == 0
        ? 1
        : Math.clamp(usualNanos / profile.yardstickNanos(), 1 / MOST_SPEED, MOST_SPEED);
  }
}
