package org.geoquilt.cluster.health;

import java.util.Set;

/**
 * How hard pressed a worker is. It comes with every answer that the worker gives.
 *
 * @param backlog the tasks that are running or ready to, for each core. One that reads an even
 *     share of all keys counts 1
 * @param slowness the wall time that a unit of CPU time has lately taken there; 1 at best
 * @param degraded whether its disk is in trouble, so that it should be the last resort
 * @param contended whether tasks have lately had to queue there, several times a second
 * @param coldNanos how much of its {@link SlowStart} is left
 * @param unreached the workers that it has found silent or dead
 */
public record WorkerLoad(
    double backlog,
    double slowness,
    boolean degraded,
    boolean contended,
    long coldNanos,
    Set<String> unreached) {
  public static final WorkerLoad NONE = new WorkerLoad(0, 1);

  public WorkerLoad(double backlog, double slowness) {
    this(backlog, slowness, false);
  }

  public WorkerLoad(double backlog, double slowness, boolean degraded) {
    this(backlog, slowness, degraded, false, 0, Set.of());
  }

  /** Adds what the worker knows beyond its queue. */
  public WorkerLoad with(long coldNanos, Set<String> unreached) {
    return new WorkerLoad(backlog, slowness, degraded, contended, coldNanos, unreached);
  }
}
