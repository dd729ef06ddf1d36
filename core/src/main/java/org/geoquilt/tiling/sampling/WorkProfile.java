package org.geoquilt.tiling.sampling;

import java.util.List;

/**
 * The CPU time that one worker's tasks used in some period, and where on the map they used it.
 *
 * @param seconds the length of the period
 * @param cpuSeconds of all tasks
 * @param busySeconds for which tasks held a core. It is more than their CPU time where calls, the
 *     collector, other processes or a machine's host take that core meanwhile
 * @param waitedSeconds for which tasks were ready and had no core, added up
 * @param tracedSeconds of the tasks that were traced, which are a random few
 * @param places where the traced tasks spent their time, in seconds. It lacks the time that they
 *     spent on no particular rows
 * @param cores how many tasks the worker runs at once
 * @param calibrationNanos the time that a fixed loop takes there, or 0 if that is not known
 */
public record WorkProfile(
    double seconds,
    double cpuSeconds,
    double busySeconds,
    double waitedSeconds,
    double tracedSeconds,
    Sample places,
    int cores,
    double calibrationNanos) {
  /** A region has about 150 tiles, so this gives each several keys from each mirror. */
  public static final int MOST_KEYS = 1024;

  /** Below this utilisation, a task seldom finds all three mirrors of its keys busy. */
  public static final double EASY_UTILISATION = 0.55;

  /** With more tasks than this waiting for each core, a worker is overloaded. */
  public static final double MOST_CROWD = 4;

  /** Returns the part of the time for which its cores had a task. It is 1 if tasks always wait. */
  public double utilisation() {
    return seconds > 0 ? Math.min(1, busySeconds / seconds / cores) : 0;
  }

  /** Returns how many tasks waited for each core, on average. */
  public double crowd() {
    return seconds > 0 ? waitedSeconds / seconds / cores : 0;
  }

  /** Returns an exponentially decaying sum, in which this period counts for a part of itself. */
  public WorkProfile followedBy(WorkProfile next, double kept) {
    double calibration = Math.max(calibrationNanos, next.calibrationNanos);
    if (calibrationNanos > 0 && next.calibrationNanos > 0) {
      calibration =
          (kept * seconds * calibrationNanos + next.seconds * next.calibrationNanos)
              / (kept * seconds + next.seconds);
    }
    return new WorkProfile(
        kept * seconds + next.seconds,
        kept * cpuSeconds + next.cpuSeconds,
        kept * busySeconds + next.busySeconds,
        kept * waitedSeconds + next.waitedSeconds,
        kept * tracedSeconds + next.tracedSeconds,
        Sample.merge(List.of(places.times(kept), next.places)).thinned(MOST_KEYS),
        next.cores,
        calibration);
  }
}
