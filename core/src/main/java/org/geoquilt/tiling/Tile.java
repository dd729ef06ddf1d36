package org.geoquilt.tiling;

import java.util.List;
import org.geoquilt.geometry.Cell;

/**
 * A leaf of the tiling, and the workers that should hold it.
 *
 * @param weight its estimated work, with one point as the unit
 * @param replicas workers' names, the preferred one first
 */
public record Tile(Cell cell, double weight, List<String> replicas) {
  public Tile {
    replicas = List.copyOf(replicas);
  }
}
