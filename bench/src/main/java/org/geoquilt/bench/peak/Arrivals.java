package org.geoquilt.bench.peak;

import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;

/** When the requests of one kind are due, in order. Thread-safe. */
final class Arrivals {
  /**
   * One request's turn.
   *
   * @param index how many were due before it
   * @param due in seconds of the run
   * @param seed decides what is sent
   */
  record Arrival(int index, double due, long seed) {}

  private final SplittableRandom random;
  private final double end;

  /** Gives the time of the next arrival from that of the last. */
  private final DoubleUnaryOperator step;

  private double last;
  private int count;

  private Arrivals(SplittableRandom random, double start, double end, DoubleUnaryOperator step) {
    this.random = random;
    this.last = start;
    this.end = end;
    this.step = step;
  }

  /** A Poisson process: the times do not depend on how fast the server answers. */
  static Arrivals poisson(double rate, double end, SplittableRandom random) {
    return new Arrivals(random, 0, end, last -> last + random.nextExponential() / rate);
  }

  /** One in the middle of each period; none if the period is zero. */
  static Arrivals periodic(double period, double end, SplittableRandom random) {
    return new Arrivals(random, -period / 2, end, last -> period > 0 ? last + period : end);
  }

  /** A closed loop: a request is due whenever a client asks for one. */
  static Arrivals onDemand(RunClock clock, double end, SplittableRandom random) {
    return new Arrivals(random, 0, end, _ -> clock.now());
  }

  /** The next one, unless it would be due after the end. */
  synchronized Optional<Arrival> next() {
    last = step.applyAsDouble(last);
    return last < end
        ? Optional.of(new Arrival(count++, last, random.nextLong()))
        : Optional.empty();
  }
}
