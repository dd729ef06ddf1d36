package org.geoquilt.geometry;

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

  /**
   * For valid shapes.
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
      return ASTRIDE;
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
}
