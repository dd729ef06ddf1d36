package org.geoquilt.tiling.routing;

/**
 * What a caller believes of a worker when it chooses among replicas.
 *
 * @param backlog the work that waits there, in even shares of all keys
 * @param handicap how many times longer than at best its work takes, for being slow or cold
 * @param contended whether other queries want its cores, so that spreading one gains nothing
 */
public record ReplicaLoad(double backlog, double handicap, boolean contended) {
  public static final ReplicaLoad IDLE = new ReplicaLoad(0, 1, false);
}
