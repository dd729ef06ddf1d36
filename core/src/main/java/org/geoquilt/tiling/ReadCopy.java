package org.geoquilt.tiling;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;

/**
 * Keys that further workers hold only to answer queries, so that their mirrors have less to do. A
 * reader is sent the loads and is repaired like a replica. It never counts in a quorum, and answers
 * <em>missing</em> like any worker when it lacks a change.
 *
 * @param replicas the mirrors that store the keys
 * @param readers the further workers, of which there is at least one
 */
public record ReadCopy(List<String> replicas, List<String> readers, KeyRanges keys) {
  public ReadCopy {
    replicas = List.copyOf(replicas);
    readers = List.copyOf(readers);
  }
}
