package org.geoquilt.cluster.health;

import java.util.Set;

/**
 * How hard pressed a worker is. It comes with every answer that the worker gives.
 *
 * @param slowness the wall time that a unit of CPU time has lately taken there; 1 at best
 * @param degraded whether its disk is in trouble, so that it should be the last resort
 * @param coldNanos how much of its {@link SlowStart} is left
 * @param unreached the workers that it has found silent or dead
 */
public record WorkerLoad(
    Backlog backlog, double slowness, boolean degraded, long coldNanos, Set<String> unreached) {
  public static final WorkerLoad NONE = new WorkerLoad(0, 1);

  /**
   * The tasks that are running or ready to, and the cores that they share.
   *
   * @param millis their expected CPU time
   * @param waiting how many of those that gateways have sent lack a core
   */
  public record Backlog(double millis, int waiting, int cores) {
    /** A task counts for no more than this, since a longer one gives way to newcomers. */
    public static final double MOST_MILLIS_OF_A_TASK = 250;
  }

  public WorkerLoad(double backlogMillis, double slowness) {
    this(backlogMillis, slowness, false);
  }

  public WorkerLoad(double backlogMillis, double slowness, boolean degraded) {
    this(new Backlog(backlogMillis, 0, 1), slowness, degraded, 0, Set.of());
  }

  /** Adds what the worker knows beyond its queue. */
  public WorkerLoad with(long coldNanos, Set<String> unreached) {
    return new WorkerLoad(backlog, slowness, degraded, coldNanos, unreached);
  }
}
