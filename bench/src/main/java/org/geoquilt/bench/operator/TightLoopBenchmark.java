package org.geoquilt.bench.operator;

import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The limit that queries are compared with: one pass over four plain arrays, of the types of a
 * sighting's x, y, seen_on and individuals. It has no branch, so the values do not matter.
 */
public final class TightLoopBenchmark {
  private static final int PASSES = 41;

  private final double[] xs;
  private final double[] ys;
  private final int[] days;
  private final int[] individuals;

  public TightLoopBenchmark(int rows) {
    SplittableRandom random = new SplittableRandom(1);
    xs = random.doubles(rows).toArray();
    ys = random.doubles(rows).toArray();
    days = random.ints(rows).toArray();
    individuals = random.ints(rows).toArray();
  }

  /** Prints the median CPU time of a pass, and a checksum that keeps the passes from being cut. */
  public void run(PrintStream out) {
    ThreadMXBean clock = ManagementFactory.getThreadMXBean();
    long[] nanos = new long[PASSES];
    long checksum = 0;
    for (int pass = 0; pass < PASSES; pass++) {
      long started = clock.getCurrentThreadCpuTime();
      checksum += sum();
      nanos[pass] = clock.getCurrentThreadCpuTime() - started;
    }
    Arrays.sort(nanos);
    out.printf("%.2f ms for %d rows, checksum %x%n", nanos[PASSES / 2] / 1e6, xs.length, checksum);
  }

  /** Adds bits, since floating-point additions would each wait for the last. */
  private long sum() {
    long sum = 0;
    for (int row = 0; row < xs.length; row++) {
      long place = Double.doubleToRawLongBits(xs[row]) + Double.doubleToRawLongBits(ys[row]);
      sum += place + days[row] + individuals[row];
    }
    return sum;
  }
}
