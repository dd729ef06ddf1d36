package org.geoquilt.tiling;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;

/**
 * Neighbouring tiles that move together. A shard keeps its id and its keys when it changes workers,
 * so files that are cut at its borders can be copied whole.
 *
 * @param id {@link #NONE} for tiles that are in no shard yet
 */
public record Shard(int id, KeyRanges keys, double weight, List<String> replicas) {
  /** The shard of the tiles that an earlier release placed. */
  public static final int NONE = 0;

  public Shard {
    replicas = List.copyOf(replicas);
  }
}
