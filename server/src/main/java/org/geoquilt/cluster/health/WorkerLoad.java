package org.geoquilt.cluster.health;

import java.util.Collection;
import java.util.function.ToDoubleFunction;

/**
 * How hard pressed a worker is. It comes with every answer that the worker gives.
 *
 * @param queue the tasks that are running or ready to, for each core
 * @param slowness the wall time that a unit of CPU time has lately taken there; 1 at best
 * @param degraded whether its disk is in trouble, so that it should be the last resort
 */
public record WorkerLoad(double queue, double slowness, boolean degraded) {
  public static final WorkerLoad NONE = new WorkerLoad(0, 1);

  /** Workers that share a machine differ by less than this from moment to moment. */
  private static final double NOTABLE_SLOWNESS = 2;

  public WorkerLoad(double queue, double slowness) {
    this(queue, slowness, false);
  }

  /** The median queue and the median slowness of some workers. */
  static WorkerLoad median(Collection<WorkerLoad> loads) {
    return loads.isEmpty()
        ? NONE
        : new WorkerLoad(median(loads, WorkerLoad::queue), median(loads, WorkerLoad::slowness));
  }

  private static double median(Collection<WorkerLoad> loads, ToDoubleFunction<WorkerLoad> measure) {
    return loads.stream().mapToDouble(measure).sorted().toArray()[(loads.size() - 1) / 2];
  }

  /**
   * How many times as long a piece of work can expect to take here as under the usual load.
   *
   * @param slack added to both queues, so that much smaller differences count for little
   */
  double over(WorkerLoad usual, double slack) {
    double slower = slowness / usual.slowness;
    return (queue + slack) / (usual.queue + slack) * (slower < NOTABLE_SLOWNESS ? 1 : slower);
  }
}
