package org.geoquilt.geometry;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.locationtech.jts.geom.Geometry;

/**
 * Column statistics: what a planner needs to know about the geometries of many rows.
 *
 * @param shapes how many are {@link SpatialForm#ORDINARY} or {@link SpatialForm#GIANT}
 * @param area the sum of their areas
 * @param span the greatest width or height of any of their boxes
 * @param bulge in degrees, the farthest that any of them strays from its planar self when its edges
 *     are read as geodesics
 * @param widest some of the shapes, widest first
 */
public record GeometrySummary(
    Box extent,
    boolean hasPoints,
    boolean hasEmpties,
    long shapes,
    long giants,
    double area,
    double span,
    double bulge,
    Set<Integer> srids,
    List<WideShape> widest) {
  public static final GeometrySummary NONE =
      new GeometrySummary(Box.EMPTY, false, false, 0, 0, 0, 0, 0, Set.of(), List.of());

  /** Of one row, whose geometry may be null. */
  public static GeometrySummary of(Geometry geometry, Presence presence) {
    Box box = presence.box();
    return switch (presence.form()) {
      case PLACELESS ->
          new GeometrySummary(
              Box.EMPTY, false, geometry != null, 0, 0, 0, 0, 0, Set.of(), List.of());
      case POINT -> ofPoints(box, geometry.getSRID());
      case ORDINARY, GIANT ->
          new GeometrySummary(
              box,
              false,
              false,
              1,
              presence.form() == SpatialForm.GIANT ? 1 : 0,
              geometry.getArea(),
              Math.nextUp(WideShape.spanOf(box)),
              Geodesy.bulge(geometry),
              Set.of(geometry.getSRID()),
              List.of(new WideShape(presence.homeKey(), WideShape.spanOf(box))));
    };
  }

  /** Of any number of points. */
  public static GeometrySummary ofPoints(Box extent, int srid) {
    return new GeometrySummary(extent, true, false, 0, 0, 0, 0, 0, Set.of(srid), List.of());
  }

  /** How many of the shapes lie over a typical place in their extent. */
  public double cover() {
    return area == 0
        ? 0
        : area / ((extent.maxX() - extent.minX()) * (extent.maxY() - extent.minY()));
  }

  /** Whether some giant may lie on a good share of all workers, however many those are. */
  public boolean hasFarFlungGiants() {
    return giants > 0 && span > extent.margin() / 16;
  }

  public GeometrySummary withSrids(Set<Integer> others) {
    return new GeometrySummary(
        extent, hasPoints, hasEmpties, shapes, giants, area, span, bulge, others, widest);
  }

  public GeometrySummary merge(GeometrySummary other) {
    Set<Integer> both = srids;
    if (!srids.containsAll(other.srids)) {
      both = new TreeSet<>(srids);
      both.addAll(other.srids);
    }
    Box around = extent.union(other.extent);
    return new GeometrySummary(
        around,
        hasPoints || other.hasPoints,
        hasEmpties || other.hasEmpties,
        shapes + other.shapes,
        giants + other.giants,
        area + other.area,
        Math.max(span, other.span),
        Math.max(bulge, other.bulge),
        both,
        WideShape.merge(widest, other.widest, around));
  }
}
