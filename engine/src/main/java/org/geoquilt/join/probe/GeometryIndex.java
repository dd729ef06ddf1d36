package org.geoquilt.join.probe;

import java.util.function.Predicate;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;

/**
 * Numbered geometries that can be searched by box: a batch of probes, or rows of an edge's side.
 */
public interface GeometryIndex {
  /**
   * One of several rows that stand for a giant. Giants with equal content and distance have equal
   * pieces, and match alike.
   *
   * @param key tells the pieces of a giant apart
   */
  record Piece(String giant, double distance, long key) {}

  /** Whether the rows are not shapes but pieces of them. */
  default boolean hasPieces() {
    return false;
  }

  default Piece piece(int row) {
    throw new IllegalStateException("the rows are whole shapes");
  }

  /** The rows whose reach passes a test that also holds of any larger box. */
  int[] search(Predicate<Box> test);

  /** The row's box, widened by its share of the predicate's distance. */
  Box reach(int row);

  /** Whether the row may have a match in a box that its reach meets. Finer for large shapes. */
  boolean mayReach(int row, Box box);

  /** GIANT only for a shape of which this node may hold just some fragments. */
  SpatialForm form(int row);

  /** Returns the row's own box, as {@code &&} reads it; null if only the operator can tell. */
  default Box box(int row) {
    return null;
  }

  /** Null for a collection. */
  PreparedShape shape(int row);

  Vector geometry(int[] rows);

  /** Null unless this side supplies the predicate's distance. */
  Vector distance(int[] rows);

  /** That distance for one row; 0 unless this side supplies it. If both do, they add up. */
  double distance(int row);
}
