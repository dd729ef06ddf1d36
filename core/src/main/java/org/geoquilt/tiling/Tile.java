package org.geoquilt.tiling;

import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.geometry.Cell;

/**
 * A leaf of the tiling, and the workers that should hold it.
 *
 * @param weight its estimated work, with one point as the unit
 * @param dearness that work over the weight of its rows alone; above 0
 * @param shard the id of the {@link Shard} with which it moves
 * @param replicas workers' names. Any of them may read the tile
 * @param readers the workers that have a {@link ReadCopy} of it. A replica is left out of them
 */
public record Tile(
    Cell cell,
    double weight,
    double dearness,
    int shard,
    List<String> replicas,
    List<String> readers) {
  public Tile {
    replicas = List.copyOf(replicas);
    readers =
        readers.isEmpty()
            ? List.of()
            : readers.stream().filter(Predicate.not(replicas::contains)).distinct().toList();
  }

  /** A tile without readers. */
  public Tile(Cell cell, double weight, double dearness, int shard, List<String> replicas) {
    this(cell, weight, dearness, shard, replicas, List.of());
  }

  /** A tile that is in no shard. */
  public Tile(Cell cell, double weight, double dearness, List<String> replicas) {
    this(cell, weight, dearness, Shard.NONE, replicas);
  }

  /** A tile that is in no shard, and whose rows cost what they weigh. */
  public Tile(Cell cell, double weight, List<String> replicas) {
    this(cell, weight, 1, replicas);
  }

  /** The weight of its rows, which goes with their bytes. */
  public double rowWeight() {
    return weight / dearness;
  }

  public Tile withReplicas(List<String> others) {
    return new Tile(cell, weight, dearness, shard, others, readers);
  }

  public Tile withReaders(List<String> others) {
    return new Tile(cell, weight, dearness, shard, replicas, others);
  }

  public Tile withShard(int other) {
    return new Tile(cell, weight, dearness, other, replicas, readers);
  }

  public Tile withDearness(double other) {
    return new Tile(cell, rowWeight() * other, other, shard, replicas, readers);
  }
}
