package org.geoquilt.join.halo;

import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.Box;

/** The part of a join's side that is at hand, and can be extended. For one thread. */
public interface Surroundings {
  /** Holds every place at which a row is present. */
  Box extent();

  /** All the rows at hand, each once. Extending the surroundings changes the list. */
  List<Neighbours> all();

  /** Where the rows are present that lie within a distance of a shape with this box and bulge. */
  List<Box> reach(Box box, double ownBulge, double distance);

  /** Whether every row that is present in the box is at hand. */
  boolean covers(Box box);

  /** The same for a {@link #reach}. */
  default boolean covers(Box box, double ownBulge, double distance) {
    for (Box reach : reach(box, ownBulge, distance)) {
      if (!covers(reach)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Fetches the rows that are missing in these boxes. Their shapes may stay {@linkplain
   * Neighbour#isAbsent absent}. Returns false if there is no room for them.
   */
  boolean cover(List<Box> boxes);

  /** Fetches absent shapes, which may repeat. Returns false if there is no room for them. */
  boolean load(List<Neighbour> absent);

  /**
   * The side's outputs, from those that {@link Neighbours#expand} gave for rows with these shapes.
   */
  Batch withGeometry(Batch outputs, Neighbour[] shapes, Measured measured);
}
