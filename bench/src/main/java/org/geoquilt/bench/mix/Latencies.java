package org.geoquilt.bench.mix;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Locale;

/** How long some requests took, in seconds. Thread-safe. */
public final class Latencies {
  private final DoubleArrayList seconds = new DoubleArrayList();

  public static double secondsSince(long startedNanos) {
    return (System.nanoTime() - startedNanos) / 1e9;
  }

  public synchronized void add(double wait) {
    seconds.add(wait);
  }

  public synchronized int count() {
    return seconds.size();
  }

  /** The least wait that this share of the waits does not exceed; 0 if there are none. */
  public synchronized double percentile(double share) {
    seconds.unstableSort(null);
    return seconds.isEmpty() ? 0 : seconds.getDouble((int) Math.ceil(share * seconds.size()) - 1);
  }

  String line(String name) {
    return String.format(
        Locale.ROOT,
        "%-16s %7d queries  p50 %8.3f  worst %8.3f  p99 %.3f s",
        name,
        count(),
        percentile(0.5),
        percentile(1),
        percentile(0.99));
  }
}
