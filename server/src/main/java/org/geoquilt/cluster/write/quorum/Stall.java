package org.geoquilt.cluster.write.quorum;

import java.util.Set;
import org.geoquilt.geometry.KeyRanges;

/**
 * What holds a write up. It only decides which loads share an epoch, and so may be out of date.
 *
 * @param keys where too few replicas have answered for a quorum. They are all keys if some tile has
 *     no replica in reach, since no load commits then
 * @param workers the replicas of those keys that have not answered as up to date
 */
public record Stall(KeyRanges keys, Set<String> workers) {
  public static final Stall NONE = new Stall(KeyRanges.NONE, Set.of());

  public boolean exists() {
    return !keys.isEmpty();
  }
}
