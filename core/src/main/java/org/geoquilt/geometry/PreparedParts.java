package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Puntal;

/**
 * Any shape with finite coordinates, prepared as the union of its parts. Each polygon has fragments
 * of its own, so they may overlap. For one thread.
 */
public final class PreparedParts {
  private final PreparedShape parts;
  private final Box box;

  /**
   * Prepares a shape that is not empty.
   *
   * @param cut whether to cut large parts into fragments, which only makes tests quicker
   */
  public PreparedParts(Geometry shape, boolean cut) {
    List<PreparedFragment> fragments = new ArrayList<>();
    boolean whole = shape instanceof Puntal || shape instanceof Lineal;
    for (Geometry part : whole ? List.of(shape) : Geodesy.simpleParts(shape)) {
      fragments.addAll((cut ? PreparedShape.ofValid(part) : PreparedShape.uncut(part)).fragments());
    }
    fragments.sort(Comparator.comparingLong(fragment -> Grid.keyOfCentre(fragment.box)));
    parts = new PreparedShape(fragments);
    box = Box.of(shape);
  }

  /** Whether they share a point. */
  public boolean meets(PreparedParts other) {
    return parts.meets(other.parts);
  }

  /** True only if the edges and points of the one keep far more than rounding from the other's. */
  public boolean keepsClearOf(PreparedParts other) {
    Box around = box.union(other.box);
    return Metric.PLANE.suits(around)
        && new EdgeDistance(0, around).ofShapes(other.parts, parts) == EdgeDistance.Verdict.FARTHER
        && other.parts.fragments().stream().noneMatch(each -> parts.any(each.box, each::crosses));
  }

  /** Correctly rounded, for shapes that do not meet and that {@link Metric#PLANE} suits. */
  public double distanceApart(PreparedParts other) {
    return parts.edgeTree().distanceApart(other.parts.edgeTree());
  }
}
