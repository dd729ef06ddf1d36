package org.geoquilt.cluster.health;

/**
 * How hard pressed a worker is. It comes with every answer that the worker gives.
 *
 * @param backlog the tasks that are running or ready to, for each core. One that reads an even
 *     share of all keys counts 1
 * @param slowness the wall time that a unit of CPU time has lately taken there; 1 at best
 * @param degraded whether its disk is in trouble, so that it should be the last resort
 */
public record WorkerLoad(double backlog, double slowness, boolean degraded) {
  public static final WorkerLoad NONE = new WorkerLoad(0, 1);

  public WorkerLoad(double backlog, double slowness) {
    this(backlog, slowness, false);
  }
}
