package org.geoquilt.tiling;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;

/**
 * Keys that the same workers hold, so that any one of them can read them all.
 *
 * @param replicas the workers' names, in the order that the tiles give them
 * @param weight the estimated work of the keys, with one point as the unit
 */
public record ReplicaSet(List<String> replicas, KeyRanges keys, double weight) {
  public ReplicaSet {
    replicas = List.copyOf(replicas);
  }
}
