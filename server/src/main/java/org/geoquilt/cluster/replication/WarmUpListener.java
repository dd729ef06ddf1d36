package org.geoquilt.cluster.replication;

import java.util.List;

/**
 * Makes a worker ready for queries on many new rows, before any query is sent to them. Each call
 * takes a bounded time, and never fails.
 */
public interface WarmUpListener {
  WarmUpListener NONE = new WarmUpListener() {};

  /** The rows of a bulk load have been merged, and its client is waiting. */
  default void loaded() {}

  /** A move has made these copies, and its cutover is waiting. The checkpoint throws to stop. */
  default void copied(List<Replicas.Copy> copies, Runnable checkpoint) {}
}
