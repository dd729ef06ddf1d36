package org.geoquilt.cluster.worker;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * A calibration loop: times a fixed piece of work now and then, between tasks, so that a slow
 * machine can be told from a dear place. It takes about a thousandth of a busy core. Thread-safe.
 */
final class Yardstick {
  private static final long PAUSE_NANOS = Duration.ofMillis(200).toNanos();
  private static final int MOST_TIMES = 512;
  private static final int ROUNDS = 32;
  private static final ThreadMXBean CPU_CLOCK = ManagementFactory.getThreadMXBean();

  private final int[] table = new int[4096];
  private final LongArrayList times = new LongArrayList();
  private long dueAt = System.nanoTime();

  synchronized void measureIfDue() {
    if (System.nanoTime() - dueAt >= 0 && times.size() < MOST_TIMES) {
      long before = CPU_CLOCK.getCurrentThreadCpuTime();
      for (int round = 0; round < ROUNDS; round++) {
        work();
      }
      times.add(CPU_CLOCK.getCurrentThreadCpuTime() - before);
      dueAt = System.nanoTime() + PAUSE_NANOS;
    }
  }

  /** Independent loads and stores, as a join's are, since those suffer when a core is shared. */
  private void work() {
    for (int at = 0; at < table.length; at++) {
      table[at * 61 & table.length - 1] += table[at] >>> 3 ^ at;
    }
  }

  /** Since the last call; 0 if there has been no measurement. */
  synchronized long drainMedianNanos() {
    times.sort(null);
    long median = times.isEmpty() ? 0 : times.getLong(times.size() / 2);
    times.clear();
    return median;
  }
}
