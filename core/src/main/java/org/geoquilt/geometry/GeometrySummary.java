package org.geoquilt.geometry;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.locationtech.jts.geom.Geometry;

/**
 * Column statistics: what a planner needs to know about the geometries of many rows.
 *
 * @param points how many are {@link SpatialForm#POINT}
 * @param pointKeys their keys while they are few, and after that all keys
 * @param shapes how many are {@link SpatialForm#ORDINARY} or {@link SpatialForm#GIANT}
 * @param shapeKeys their home keys, likewise
 * @param area the sum of their areas
 * @param span the greatest width or height of any of their boxes
 * @param bulge in degrees, the farthest that any of them strays from its planar self when its edges
 *     are read as geodesics
 * @param extents by SRID, each within the extent. Of many SRIDs only the least are listed, and
 *     {@link #OTHER_SRIDS} stands for the rest
 * @param widest some of the shapes, widest first
 */
public record GeometrySummary(
    Box extent,
    long points,
    KeyRanges pointKeys,
    boolean hasEmpties,
    long shapes,
    KeyRanges shapeKeys,
    long giants,
    double area,
    double span,
    double bulge,
    Map<Integer, Box> extents,
    List<WideShape> widest) {
  public static final GeometrySummary NONE = placeless(false);

  /** No shape has it, so it equals none of theirs. */
  public static final int OTHER_SRIDS = Integer.MAX_VALUE;

  /** The catalog has them for each part. */
  private static final int MOST_SRIDS = 32;

  /** Each task carries the keys, for each part of each table that it reads. */
  private static final int FEW = 32;

  private static GeometrySummary placeless(boolean hasEmpties) {
    return new GeometrySummary(
        Box.EMPTY,
        0,
        KeyRanges.NONE,
        hasEmpties,
        0,
        KeyRanges.NONE,
        0,
        0,
        0,
        0,
        Map.of(),
        List.of());
  }

  /** Of one row, whose geometry may be null. */
  public static GeometrySummary of(Geometry geometry, Presence presence) {
    Box box = presence.box();
    return switch (presence.form()) {
      case PLACELESS -> placeless(geometry != null);
      case POINT -> ofPoints(box, geometry.getSRID(), presence.homeKey());
      case ORDINARY, GIANT ->
          new GeometrySummary(
              box,
              0,
              KeyRanges.NONE,
              false,
              1,
              only(presence.homeKey()),
              presence.form() == SpatialForm.GIANT ? 1 : 0,
              geometry.getArea(),
              Math.nextUp(WideShape.spanOf(box)),
              Geodesy.storedBulge(geometry, presence.form()),
              Map.of(geometry.getSRID(), box),
              List.of(new WideShape(presence.homeKey(), WideShape.spanOf(box))));
    };
  }

  /**
   * Of the rows [from, to). It is the merger of their summaries, but makes no objects for the many
   * that are ordinary shapes of one SRID.
   */
  public static GeometrySummary of(Geometry[] geometries, Presence[] presences, int from, int to) {
    GeometrySummary all = NONE;
    int row = from;
    for (; row < to && all.shapes <= FEW; row++) {
      all = all.merge(of(geometries[row], presences[row]));
    }
    int srid = all.extents.size() == 1 ? all.srids().iterator().next() : OTHER_SRIDS;
    Box extent = all.extent;
    long shapes = 0;
    double area = 0;
    double bulge = 0;
    double span = 0;
    for (; row < to; row++) {
      Box box = presences[row].box();
      if (presences[row].form() != SpatialForm.ORDINARY
          || geometries[row].getSRID() != srid
          || WideShape.isWide(box, extent)) {
        all = all.merge(of(geometries[row], presences[row]));
        continue;
      }
      extent = extent.contains(box) ? extent : extent.union(box);
      shapes++;
      area += geometries[row].getArea();
      bulge = Math.max(bulge, Geodesy.storedBulge(geometries[row], SpatialForm.ORDINARY));
      span = Math.max(span, Math.nextUp(WideShape.spanOf(box)));
    }
    return shapes == 0
        ? all
        : all.merge(
            new GeometrySummary(
                extent,
                0,
                KeyRanges.NONE,
                false,
                shapes,
                KeyRanges.ALL,
                0,
                area,
                span,
                bulge,
                Map.of(srid, extent),
                List.of()));
  }

  /** Of the points that have these keys. */
  public static GeometrySummary ofPoints(Box extent, int srid, long... keys) {
    KeyRanges known =
        keys.length > FEW
            ? KeyRanges.ALL
            : Arrays.stream(keys)
                .mapToObj(GeometrySummary::only)
                .reduce(KeyRanges.NONE, KeyRanges::union);
    return new GeometrySummary(
        extent,
        keys.length,
        known,
        false,
        0,
        KeyRanges.NONE,
        0,
        0,
        0,
        0,
        Map.of(srid, extent),
        List.of());
  }

  private static KeyRanges only(long key) {
    return KeyRanges.of(key, key + 1);
  }

  public Set<Integer> srids() {
    return extents.keySet();
  }

  /** This and the next steer costs. Whatever they say, a plan must serve the other rows too. */
  public boolean isMostlyPoints() {
    return points > shapes;
  }

  public boolean isMostlyShapes() {
    return shapes > points;
  }

  /** How many of the shapes lie over a typical place in their extent. */
  public double cover() {
    return area == 0
        ? 0
        : area / ((extent.maxX() - extent.minX()) * (extent.maxY() - extent.minY()));
  }

  /** Whether some giant may lie on a good share of all workers, however many those are. */
  public boolean hasFarFlungGiants() {
    return giants > 0 && span > extent.margin() / 8;
  }

  /** Once it is known that only rows with these SRIDs count. */
  public GeometrySummary withSrids(Set<Integer> srids) {
    Map<Integer, Box> kept = new TreeMap<>();
    for (int srid : srids) {
      Box box = extents.getOrDefault(srid, extents.get(OTHER_SRIDS));
      if (box != null) {
        kept.put(srid, box);
      }
    }
    Box around = kept.values().stream().reduce(Box.EMPTY, Box::union);
    return new GeometrySummary(
        around,
        points,
        pointKeys,
        hasEmpties,
        shapes,
        shapeKeys,
        giants,
        area,
        span,
        bulge,
        kept,
        widest);
  }

  /** For rows that may not be where their fragments say. */
  public GeometrySummary withUnboundedBulge() {
    return merge(
        new GeometrySummary(
            Box.EMPTY,
            0,
            KeyRanges.NONE,
            false,
            0,
            KeyRanges.NONE,
            0,
            0,
            0,
            Geodesy.UNBOUNDED,
            Map.of(),
            List.of()));
  }

  /** With more points, which change nothing but the count. */
  public GeometrySummary plusPoints(long more) {
    return new GeometrySummary(
        extent,
        points + more,
        pointKeys,
        hasEmpties,
        shapes,
        shapeKeys,
        giants,
        area,
        span,
        bulge,
        extents,
        widest);
  }

  public GeometrySummary merge(GeometrySummary other) {
    Map<Integer, Box> both = new TreeMap<>(extents);
    other.extents.forEach((srid, box) -> both.merge(srid, box, Box::union));
    Box around = extent.union(other.extent);
    return new GeometrySummary(
        around,
        points + other.points,
        points + other.points > FEW ? KeyRanges.ALL : pointKeys.union(other.pointKeys),
        hasEmpties || other.hasEmpties,
        shapes + other.shapes,
        shapes + other.shapes > FEW ? KeyRanges.ALL : shapeKeys.union(other.shapeKeys),
        giants + other.giants,
        area + other.area,
        Math.max(span, other.span),
        Math.max(bulge, other.bulge),
        abridged(both),
        WideShape.merge(widest, other.widest, around));
  }

  /** Lists the least SRIDs, so that one that a summary leaves out is listed in no merger of it. */
  public static Map<Integer, Box> abridged(Map<Integer, Box> extents) {
    if (extents.size() <= MOST_SRIDS) {
      return extents;
    }
    Map<Integer, Box> few = new TreeMap<>();
    new TreeMap<>(extents)
        .forEach(
            (srid, box) ->
                few.merge(few.size() < MOST_SRIDS ? srid : OTHER_SRIDS, box, Box::union));
    return few;
  }
}
