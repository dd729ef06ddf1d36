package org.geoquilt.tiling;

import java.util.List;
import org.geoquilt.geometry.Cell;

/**
 * A leaf of the tiling, and the workers that should hold it.
 *
 * @param weight its estimated work, with one point as the unit
 * @param dearness that work over the weight of its rows alone; above 0
 * @param replicas workers' names, the preferred one first
 */
public record Tile(Cell cell, double weight, double dearness, List<String> replicas) {
  public Tile {
    replicas = List.copyOf(replicas);
  }

  /** A tile whose rows cost what they weigh. */
  public Tile(Cell cell, double weight, List<String> replicas) {
    this(cell, weight, 1, replicas);
  }

  /** The weight of its rows, which goes with their bytes. */
  public double rowWeight() {
    return weight / dearness;
  }

  public Tile withReplicas(List<String> others) {
    return new Tile(cell, weight, dearness, others);
  }

  public Tile withDearness(double other) {
    return new Tile(cell, rowWeight() * other, other, replicas);
  }
}
