package org.geoquilt.tiling.routing;

/**
 * What a caller believes of a worker when it chooses among replicas.
 *
 * @param backlogMillis the work that waits for each of its cores, as a usual worker would take
 * @param handicap how many times longer than on a usual worker its work takes, for being slow or
 *     cold
 * @param crowd how many tasks have lately been waiting for each of its cores, on average
 * @param recentMillis the work that this caller has lately given each of its cores
 */
public record ReplicaLoad(
    double backlogMillis, double handicap, double crowd, double recentMillis) {
  public static final ReplicaLoad IDLE = new ReplicaLoad(0, 1, 0);

  /** A worker that this caller has not used of late. */
  public ReplicaLoad(double backlogMillis, double handicap, double crowd) {
    this(backlogMillis, handicap, crowd, 0);
  }

  /** Returns when the worker should have finished so much more work, in milliseconds from now. */
  public double finishOf(double millis) {
    return (backlogMillis + millis) * handicap;
  }
}
