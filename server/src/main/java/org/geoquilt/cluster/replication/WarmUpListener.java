package org.geoquilt.cluster.replication;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;

/**
 * Makes a worker ready for queries on many new rows, before any query is sent to them. Each call
 * does a bounded amount of work, and never fails. It passes its checkpoint often, which throws to
 * stop.
 */
public interface WarmUpListener {
  WarmUpListener NONE = new WarmUpListener() {};

  /** A load's part has been stored, and its commit is waiting. */
  default void received(long part) {}

  /** The rows of a bulk load have been merged, and its client is waiting for their indexes. */
  default void loaded(Runnable checkpoint) {}

  /** Those rows have been published, and the client is waiting still. */
  default void published() {}

  /** Says at once whether the rows that have moved away may go. If not, it prepares for that. */
  default boolean mayTrim() {
    return true;
  }

  /**
   * A move has made these copies, which may be none, and its cutover is waiting.
   *
   * @param keysAfter those that the worker's tasks will then ask for
   */
  default void moving(List<Replicas.Copy> copies, KeyRanges keysAfter, Runnable checkpoint) {}
}
