package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.expression.function.spatial.DimensionRule.FLAT;
import static org.geoquilt.expression.function.spatial.DimensionRule.KEEP_Z;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.Overlays;
import org.geoquilt.expression.function.spatial.algorithm.ShapeTransformer;
import org.geoquilt.expression.function.spatial.algorithm.StyledBuffer;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeDistance;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.PreparedShape;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Puntal;
import org.locationtech.jts.geom.util.LinearComponentExtracter;
import org.locationtech.jts.operation.buffer.BufferOp;
import org.locationtech.jts.operation.buffer.BufferParameters;
import org.locationtech.jts.operation.distance.IndexedFacetDistance;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;

/**
 * {@code ST_Buffer}. JTS sometimes leaves out a piece, for instance beside a line whose last edge
 * is tiny. So a round buffer is checked, and if need be built again edge by edge.
 */
public final class BufferFunctions {
  /** Segments per quarter circle beyond which a buffer would only fill memory. */
  private static final int MAX_QUADRANT_SEGMENTS = 10_000;

  /** The share of the distance by which a rim may come too near before it counts as broken. */
  private static final double SLACK = 0.02;

  private BufferFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_buffer", GEOMETRY, DOUBLE)
        .optional(TEXT)
        .returns(GEOMETRY, row -> buffer(row.shape(0), row));
    registry
        .define("st_buffer", GEOMETRY, DOUBLE, INTEGER)
        .returns(GEOMETRY, row -> buffer(row.shape(0), row));
    Supplier<BoxedCall.Body> inMetres =
        () -> ShapeTransformer.inMetres(1, (shapes, row) -> buffer(shapes.getFirst(), row));
    registry.define("st_buffer", GEOGRAPHY, DOUBLE).optional(TEXT).remembers(GEOGRAPHY, inMetres);
    registry.define("st_buffer", GEOGRAPHY, DOUBLE, INTEGER).remembers(GEOGRAPHY, inMetres);
  }

  /** At a distance of zero the vertices are the shape's own, and keep their Z. */
  private static Geometry buffer(Geometry shape, Arguments row) {
    return (row.real(1) == 0 ? KEEP_Z : FLAT)
        .apply(shape, shape, (plain, _) -> planarBuffer(plain, row));
  }

  private static Geometry planarBuffer(Geometry shape, Arguments row) {
    BufferParameters style = new BufferParameters();
    String options =
        row.size() < 3
            ? ""
            : row.get(2) instanceof Long segments ? "quad_segs=" + segments : row.text(2);
    for (String option : Splitter.on(' ').omitEmptyStrings().split(options)) {
      try {
        set(style, option.replaceFirst("=.*", ""), option.replaceFirst("[^=]*=?", ""));
      } catch (NumberFormatException _) {
        throw Arguments.invalid("Invalid buffer parameter: " + option);
      }
    }
    double distance = row.real(1);
    if (!Double.isFinite(distance * distance)) {
      throw Arguments.invalid("ST_Buffer: the distance must be finite, and so must its square");
    }
    boolean round =
        style.getEndCapStyle() == BufferParameters.CAP_ROUND
            && style.getJoinStyle() == BufferParameters.JOIN_ROUND
            && !style.isSingleSided();
    double signed = options.contains("side=right") ? -distance : distance;
    style.setSimplifyFactor(0);
    if (distance == 0 || shape.isEmpty() || shape instanceof Puntal) {
      return BufferOp.bufferOp(shape, signed, style);
    }
    Geometry buffer = new StyledBuffer(signed, style).around(shape);
    if (!round || distance < 0 || surrounds(buffer, shape, distance, style)) {
      return buffer;
    }
    Geometry filled = withoutFalseHoles(buffer, shape, nearestRim(distance, style));
    return surrounds(filled, shape, distance, style) ? filled : byEdges(shape, distance, style);
  }

  /** Without the holes that lie wholly within a distance of the shape. */
  private static Geometry withoutFalseHoles(Geometry buffer, Geometry shape, double distance) {
    GeometryFactory factory = shape.getFactory();
    List<Geometry> parts = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(buffer)) {
      Polygon polygon = (Polygon) part;
      LinearRing[] holes =
          IntStream.range(0, polygon.getNumInteriorRing())
              .mapToObj(polygon::getInteriorRingN)
              .filter(
                  hole ->
                      !shape.isWithinDistance(
                          hole.getStartPoint(), distance - hole.getLength() / 2))
              .toArray(LinearRing[]::new);
      parts.add(factory.createPolygon(polygon.getExteriorRing(), holes));
    }
    return parts.isEmpty() ? buffer : Overlays.union(parts, factory);
  }

  /** How near its chords may bring the rim of a round buffer. */
  private static double nearestRim(double distance, BufferParameters style) {
    double widestChord = 1.5 * (Math.PI / 2) / style.getQuadrantSegments();
    return distance * (Math.cos(widestChord / 2) - SLACK);
  }

  /** Whether the buffer holds the shape, and its rim comes no nearer than its chords explain. */
  private static boolean surrounds(
      Geometry buffer, Geometry shape, double distance, BufferParameters style) {
    double nearest = nearestRim(distance, style);
    Geometry solid = shape.getFactory().buildGeometry(Geodesy.simpleParts(shape));
    return surelySurrounds(buffer, solid, nearest)
        || (RelateNG.relate(buffer, solid, RelatePredicate.covers())
            && IndexedFacetDistance.distance(buffer, solid) >= nearest);
  }

  /**
   * A filter on edges: with the rim far from the shape, one vertex speaks for each of its parts.
   */
  private static boolean surelySurrounds(Geometry buffer, Geometry solid, double nearest) {
    EdgeDistance gap = new EdgeDistance(nearest, Box.of(buffer).union(Box.of(solid)));
    PreparedShape shape = gap.isUsable() && !buffer.isEmpty() ? PreparedShape.of(solid) : null;
    if (shape == null) {
      return false;
    }
    PreparedShape rim = PreparedShape.of(buffer.getBoundary());
    if (rim.meets(shape) || gap.ofShapes(shape, rim) != EdgeDistance.Verdict.FARTHER) {
      return false;
    }
    IndexedPointInAreaLocator area = new IndexedPointInAreaLocator(buffer);
    return Geodesy.simpleParts(solid).stream()
        .allMatch(
            part ->
                (solid.getNumGeometries() == 1
                        ? SimplePointInAreaLocator.locate(part.getCoordinate(), buffer)
                        : area.locate(part.getCoordinate()))
                    == Location.INTERIOR);
  }

  private static Geometry byEdges(Geometry shape, double distance, BufferParameters style) {
    List<Geometry> pieces = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(shape)) {
      if (!(part instanceof LineString)) {
        pieces.add(BufferOp.bufferOp(part, part instanceof Point ? distance : 0, style));
      }
    }
    for (Object line : LinearComponentExtracter.getLines(shape)) {
      Coordinate[] path = ((LineString) line).getCoordinates();
      for (int end = 1; end < path.length; end++) {
        LineString edge =
            shape.getFactory().createLineString(Arrays.copyOfRange(path, end - 1, end + 1));
        pieces.add(BufferOp.bufferOp(edge, distance, style));
      }
    }
    return Overlays.union(pieces, shape.getFactory());
  }

  private static void set(BufferParameters style, String key, String value) {
    switch (key + "=" + value) {
      case "endcap=round" -> style.setEndCapStyle(BufferParameters.CAP_ROUND);
      case "endcap=flat", "endcap=butt" -> style.setEndCapStyle(BufferParameters.CAP_FLAT);
      case "endcap=square" -> style.setEndCapStyle(BufferParameters.CAP_SQUARE);
      case "join=round" -> style.setJoinStyle(BufferParameters.JOIN_ROUND);
      case "join=mitre", "join=miter" -> style.setJoinStyle(BufferParameters.JOIN_MITRE);
      case "join=bevel" -> style.setJoinStyle(BufferParameters.JOIN_BEVEL);
      case "side=both", "side=left", "side=right" -> style.setSingleSided(!value.equals("both"));
      default -> {
        switch (key) {
          case "quad_segs" ->
              style.setQuadrantSegments(
                  Math.clamp(Integer.parseInt(value), 1, MAX_QUADRANT_SEGMENTS));
          case "mitre_limit", "miter_limit" -> style.setMitreLimit(Double.parseDouble(value));
          default -> throw Arguments.invalid("Invalid buffer parameter: " + key + "=" + value);
        }
      }
    }
  }
}
