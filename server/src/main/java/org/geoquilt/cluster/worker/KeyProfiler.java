package org.geoquilt.cluster.worker;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.geoquilt.cluster.health.WorkProfile;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.sampling.Sample;

/**
 * A sampling profiler over keys in place of code: whenever the scheduler has read a task's clock,
 * the time since is charged to the key that its scan has reached. Of bounded size. Thread-safe.
 */
final class KeyProfiler {
  private static final int KEPT_KEYS = 1024;
  private static final int MOST_KEYS = 8 * KEPT_KEYS;

  private final LongArrayList keys = new LongArrayList();
  private final DoubleArrayList nanos = new DoubleArrayList();
  private final Yardstick yardstick = new Yardstick();

  /** One task's samples. For its own thread. */
  final class Trace {
    private final LongArrayList reached = new LongArrayList();
    private final DoubleArrayList spent = new DoubleArrayList();
    private LongSupplier position = () -> -1;
    private long sampledNanos;
    private long chargedNanos;

    /** The key that a scan has reached, or -1 before it begins. */
    void follow(LongSupplier scan) {
      position = scan;
    }

    /** The task has now used so much. */
    void sample(long cpuNanos) {
      long key = cpuNanos > sampledNanos ? position.getAsLong() : -1;
      if (key >= 0) {
        reached.add(key);
        spent.add((double) (cpuNanos - sampledNanos));
      }
      sampledNanos = cpuNanos;
    }

    /** Time outside the scan goes where that within it went, or else to any key of the task. */
    void charge(long cpuNanos, KeyRanges ranges) {
      if (reached.isEmpty() && !ranges.isEmpty()) {
        int range = ThreadLocalRandom.current().nextInt(ranges.size());
        reached.add(
            ThreadLocalRandom.current().nextLong(ranges.firstKey(range), ranges.endKey(range)));
        spent.add(1);
      }
      add(reached, spent, (cpuNanos - chargedNanos) / spent.doubleStream().sum());
      chargedNanos = cpuNanos;
      reached.clear();
      spent.clear();
      yardstick.measureIfDue();
    }
  }

  Trace newTrace() {
    return new Trace();
  }

  private synchronized void add(LongArrayList reached, DoubleArrayList spent, double scale) {
    keys.addAll(reached);
    spent.forEach((double each) -> nanos.add(scale * each));
    if (keys.size() > MOST_KEYS) {
      Sample kept = take();
      keys.addElements(0, kept.keys());
      nanos.addElements(0, kept.weights());
    }
  }

  private synchronized Sample take() {
    Sample all = Sample.sorting(keys.toLongArray(), nanos.toDoubleArray(), List.of());
    keys.clear();
    nanos.clear();
    return all.thinned(KEPT_KEYS);
  }

  WorkProfile drain() {
    return new WorkProfile(take(), yardstick.drainMedianNanos());
  }
}
