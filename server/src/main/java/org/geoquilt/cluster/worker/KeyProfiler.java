package org.geoquilt.cluster.worker;

import com.google.common.math.Quantiles;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.WorkTrace;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.WorkProfile;

/**
 * A sampling profiler over keys in place of code. While the controller wants it, a random few of
 * the tasks are traced, and their CPU time is charged to the keys of the rows that they had in
 * hand. Otherwise it only counts the tasks. Thread-safe.
 */
final class KeyProfiler {
  /** One task is traced for so much CPU time of all tasks. A trace adds about a millisecond. */
  private static final double CPU_NANOS_FOR_A_TRACE = (double) Duration.ofMillis(100).toNanos();

  /** Tracing ends by itself if the controller stops asking. */
  private static final long TRACING_NANOS = Duration.ofMinutes(1).toNanos();

  /** A trace reads the CPU clock, which costs about a microsecond, no more often than this. */
  private static final long STEP_NANOS = 50_000;

  /** Dear tasks can afford a finer trace, whose every part adds about a twentieth of this. */
  private static final double CPU_NANOS_FOR_A_PART = 500_000;

  private static final int MOST_RESOLUTION = 128;
  private static final int MOST_SAMPLES = 64;
  private static final ThreadMXBean CPU_CLOCK = ManagementFactory.getThreadMXBean();

  private final int cores;
  private final int[] calibrationTable = new int[4096];
  private final LongArrayList calibrations = new LongArrayList();
  private final List<Sample> samples = new ArrayList<>();
  private long tracedNanos;
  private long tasks;
  private long drainedAt = System.nanoTime();
  private TaskScheduler.Totals drained = new TaskScheduler.Totals(0, 0, 0);

  /** The mean CPU time of a task before the last drain, or 0 if no task is to be traced. */
  private double tracedTaskNanos;

  KeyProfiler(int cores) {
    this.cores = cores;
  }

  /**
   * A point's own key is made from three columns that the task may not need, and reading them for
   * each block emptied the buffer pool. A small segment's runs are too few to stand for its rows.
   */
  private static long keyNear(Segment segment, int row) {
    return segment instanceof SegmentFile file && file.rows() >= MOST_RESOLUTION * Segment.RUN_ROWS
        ? file.runKey(row / Segment.RUN_ROWS)
        : segment.homeKey(row);
  }

  /** One task's samples. */
  private static final class Trace implements WorkTrace {
    private static final long NOWHERE = -1;

    private final KeyRanges ranges;
    private final int resolution;
    private final LongArrayList keys = new LongArrayList();
    private final DoubleArrayList seconds = new DoubleArrayList();
    private final long beganCpuNanos = CPU_CLOCK.getCurrentThreadCpuTime();
    private long chargedCpuNanos = beganCpuNanos;
    private long chargedAt = System.nanoTime();

    /** The key of the rows in hand. It is read at once, since their segment may be closed later. */
    private long key = NOWHERE;

    Trace(KeyRanges ranges, int resolution) {
      this.ranges = ranges;
      this.resolution = resolution;
    }

    @Override
    public int resolution() {
      return resolution;
    }

    @Override
    public void at(Segment segment, int row) {
      if (key == NOWHERE || System.nanoTime() - chargedAt >= STEP_NANOS) {
        charge();
      }
      key = keyNear(segment, row);
    }

    @Override
    public void nowhere() {
      charge();
      key = NOWHERE;
    }

    private void charge() {
      long cpuNanos = CPU_CLOCK.getCurrentThreadCpuTime();
      if (key != NOWHERE && ranges.contains(key)) {
        keys.add(key);
        seconds.add((cpuNanos - chargedCpuNanos) / 1e9);
      }
      chargedCpuNanos = cpuNanos;
      chargedAt = System.nanoTime();
      if (keys.size() > 8 * WorkProfile.MOST_KEYS) {
        Sample fewer = sample();
        keys.clear();
        seconds.clear();
        keys.addElements(0, fewer.keys());
        seconds.addElements(0, fewer.weights());
      }
    }

    Sample sample() {
      return Sample.sorting(keys.toLongArray(), seconds.toDoubleArray(), List.of())
          .thinned(WorkProfile.MOST_KEYS);
    }
  }

  /** Decides whether a task that begins on this thread is traced. */
  synchronized WorkTrace begin(KeyRanges ranges) {
    tasks++;
    long parts = Math.round(tracedTaskNanos / CPU_NANOS_FOR_A_PART);
    return ThreadLocalRandom.current().nextDouble(CPU_NANOS_FOR_A_TRACE) < tracedTaskNanos
            && System.nanoTime() - drainedAt < TRACING_NANOS
        ? new Trace(ranges, Math.clamp(parts, WorkTrace.LEAST_RESOLUTION, MOST_RESOLUTION))
        : WorkTrace.NONE;
  }

  /** Takes the samples of a task that has ended on this thread. */
  void end(WorkTrace ended) {
    if (ended instanceof Trace trace) {
      add(trace.sample(), CPU_CLOCK.getCurrentThreadCpuTime() - trace.beganCpuNanos);
    }
  }

  private synchronized void add(Sample sample, long cpuNanos) {
    samples.add(sample);
    tracedNanos += cpuNanos;
    if (samples.size() > MOST_SAMPLES) {
      samples.add(takeSamples());
    }
    if (calibrations.size() < MOST_SAMPLES) {
      calibrations.add(calibrate());
    }
  }

  /**
   * Times about 0.1 ms of independent loads and stores. Like a join's, those are slower where a
   * core is shared with another machine's work.
   */
  private long calibrate() {
    long began = System.nanoTime();
    for (int round = 0; round < 32; round++) {
      stir(calibrationTable);
    }
    return System.nanoTime() - began;
  }

  private static void stir(int[] table) {
    for (int at = 0; at < table.length; at++) {
      table[(at * 61) & (table.length - 1)] += (table[at] >>> 3) ^ at;
    }
  }

  private Sample takeSamples() {
    Sample all = Sample.merge(samples).thinned(WorkProfile.MOST_KEYS);
    samples.clear();
    return all;
  }

  /**
   * Returns the profile since the last call.
   *
   * @param totals of all tasks since the worker started
   * @param traces whether to trace tasks from now on
   */
  synchronized WorkProfile drain(TaskScheduler.Totals totals, boolean traces) {
    long now = System.nanoTime();
    double used = (double) (totals.cpu() - drained.cpu());
    WorkProfile profile =
        new WorkProfile(
            (now - drainedAt) / 1e9,
            used / 1e9,
            (totals.busy() - drained.busy()) / 1e9,
            (totals.waited() - drained.waited()) / 1e9,
            tracedNanos / 1e9,
            takeSamples(),
            cores,
            calibrations.size() < 3 ? 0 : Quantiles.median().compute(calibrations.toLongArray()));
    tracedTaskNanos = traces ? used / Math.max(1, tasks) : 0;
    drainedAt = now;
    drained = totals;
    tracedNanos = 0;
    tasks = 0;
    if (profile.calibrationNanos() > 0) {
      calibrations.clear();
    }
    return profile;
  }
}
