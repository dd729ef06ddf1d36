package org.geoquilt.cluster.dispatch;

/**
 * A session's say in who reads which keys, for all tasks of its query. With even shares and without
 * rims, a query's counters depend neither on the load nor on the queries before it.
 *
 * @param evenShares whether keys are divided alike in every run, however slow or busy the mirrors
 *     are. A task is then sent again only if its worker fails, or has been silent for seconds
 * @param usesRims whether a worker may read its copies of its neighbours' shapes
 */
public record RoutingOptions(boolean evenShares, boolean usesRims) {
  public static final RoutingOptions USUAL = new RoutingOptions(false, true);
}
