package org.geoquilt.cluster.worker;

import java.time.Duration;

/**
 * An exponentially decaying average: compares the time for which tasks held a core with the CPU
 * time that they got. Thread-safe.
 */
final class CpuSpeed {
  private static final double MEMORY_NANOS = (double) Duration.ofSeconds(2).toNanos();

  /** Counted as work at full speed, so one hiccup means little and an idle worker is forgiven. */
  private static final double PRIOR_NANOS = (double) Duration.ofMillis(50).toNanos();

  private double recentWallNanos;
  private double recentCpuNanos;
  private long totalCpuNanos;
  private long totalWallNanos;
  private long updated = System.nanoTime();

  synchronized void record(long wallNanos, long cpuNanos, long now) {
    decay(now);
    recentWallNanos += (double) wallNanos;
    recentCpuNanos += (double) cpuNanos;
    totalCpuNanos += cpuNanos;
    totalWallNanos += wallNanos;
  }

  /** See {@code WorkerLoad.slowness}. */
  synchronized double slowness(long now) {
    decay(now);
    return (recentWallNanos + PRIOR_NANOS) / (recentCpuNanos + PRIOR_NANOS);
  }

  synchronized long totalCpuNanos() {
    return totalCpuNanos;
  }

  synchronized long totalWallNanos() {
    return totalWallNanos;
  }

  private void decay(long now) {
    double kept = Math.exp(-Math.max(0, now - updated) / MEMORY_NANOS);
    recentWallNanos *= kept;
    recentCpuNanos *= kept;
    updated = Math.max(updated, now);
  }
}
