package org.geoquilt.geometry;

import org.locationtech.jts.algorithm.CGAlgorithmsDD;
import org.locationtech.jts.geom.Coordinate;

/**
 * A fast path for DE-9IM predicates: how a small shape lies to an area, where their edges leave no
 * doubt. That settles every named predicate, for which RelateNG would first index all the area's
 * edges.
 */
public enum AreaRelation {
  /** All of it is in the area's interior. */
  INSIDE,
  /**
   * Its interior meets both the area's interior and its exterior, and it does not cover the area.
   */
  ASTRIDE,
  /** Neither is sure, as when a vertex of one is on an edge of the other, or very near it. */
  UNKNOWN;

  /** Beyond this, squares of distances could overflow. */
  private static final double GREATEST_COORDINATE = 1e100;

  private static final double CROSSING_MARGIN = 1e-14;

  /**
   * For shapes that {@linkplain EdgeChains#suit chains suit}.
   *
   * @param small with one fragment
   * @param area with at least all its fragments that meet the small one's box
   */
  public static AreaRelation of(PreparedShape small, PreparedShape area) {
    PreparedFragment fragment = small.fragments().getFirst();
    Box around = fragment.box.union(area.bounds());
    if (!(around.magnitude() < GREATEST_COORDINATE)
        || new EdgeDistance(0, around).ofShapes(small, area) != EdgeDistance.Verdict.FARTHER) {
      return UNKNOWN;
    } else if (area.any(fragment.box, fragment::crosses)) {
      return area.any(fragment.box, near -> crossAlone(fragment, near)) ? ASTRIDE : UNKNOWN;
    }
    // No edges meet, so each chain of either is wholly inside or outside the other.
    int inside = 0;
    int vertex = 0;
    for (int end : fragment.chainEnds()) {
      double x = fragment.xy[2 * vertex];
      double y = fragment.xy[2 * vertex + 1];
      inside +=
          area.any(new Box(x, y, x, y), near -> near.box.contains(x, y) && near.isInside(x, y))
              ? 1
              : 0;
      vertex = end;
    }
    if (inside == 0) {
      return UNKNOWN;
    }
    return inside < fragment.chainEnds().length || area.any(fragment.box, fragment::holdsVertexOf)
        ? ASTRIDE
        : INSIDE;
  }

  /**
   * Whether two edges cross where no third one passes. In an invalid shape an edge may run back
   * along another, or cross it, and then the inside need not change there.
   */
  private static boolean crossAlone(PreparedFragment small, PreparedFragment area) {
    return small.anyEdge(
        area.box,
        edge ->
            area.anyEdge(
                EdgePredicates.box(small.xy, edge),
                other -> {
                  if (!EdgePredicates.meet(small.xy, edge, area.xy, other)) {
                    return false;
                  }
                  Box place = crossing(small.xy, edge, area.xy, other);
                  return area.box.intersects(place)
                      && (area.cell().level() == 0 || area.cell().box().contains(place))
                      && isAlone(small, edge, place)
                      && isAlone(area, other, place);
                }));
  }

  /** A box that holds the crossing of two edges, with room for the rounding of double-doubles. */
  private static Box crossing(double[] xy, int edge, double[] otherXy, int other) {
    Coordinate at =
        CGAlgorithmsDD.intersection(
            vertex(xy, edge),
            vertex(xy, edge + 2),
            vertex(otherXy, other),
            vertex(otherXy, other + 2));
    Box around = EdgePredicates.box(xy, edge).union(EdgePredicates.box(otherXy, other));
    double margin = CROSSING_MARGIN * around.magnitude();
    return at == null ? Box.EMPTY : new Box(at.x, at.y, at.x, at.y).widen(margin, margin);
  }

  private static Coordinate vertex(double[] xy, int offset) {
    return new Coordinate(xy[offset], xy[offset + 1]);
  }

  private static boolean isAlone(PreparedFragment fragment, int edge, Box place) {
    return !fragment.anyEdge(
        place, other -> other != edge && EdgePredicates.touches(fragment.xy, other, place));
  }
}
