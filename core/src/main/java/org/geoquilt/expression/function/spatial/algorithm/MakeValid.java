package org.geoquilt.expression.function.spatial.algorithm;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.expression.function.Arguments;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/**
 * {@code ST_MakeValid} by PostGIS's default method, which keeps all of a polygon's linework: areas
 * alternate between inside and outside, and edges that bound none remain as lines. JTS's own repair
 * would unite overlapping parts and drop spikes.
 */
public final class MakeValid {
  private MakeValid() {}

  public static Geometry of(Geometry shape) {
    if (shape.isValid()) {
      return shape.copy(); // Even this has lost its M, as in PostGIS.
    }
    if (!Stream.of(shape.getCoordinates()).allMatch(Coordinate::isValid)) {
      return of(withFiniteVertices(shape));
    }
    if (GeometryType.of(shape) == GeometryType.GEOMETRYCOLLECTION) {
      return GeometryType.GEOMETRYCOLLECTION.collect(
          shape.getFactory(), Geometries.parts(shape).stream().map(MakeValid::of).toList());
    }
    if (!(shape instanceof Polygonal)) {
      GeometryFixer fixer = new GeometryFixer(shape);
      fixer.setKeepCollapsed(true);
      return fixer.getResult();
    }
    Geometry repaired = ofLinework(shape);
    return shape instanceof MultiPolygon ? ShapeBuilders.multi(repaired) : repaired;
  }

  /** Repairs as options such as {@code method=structure keepcollapsed=false} say. */
  public static Geometry of(Geometry shape, String options) {
    boolean byStructure = false;
    GeometryFixer fixer = new GeometryFixer(shape);
    for (String option :
        Splitter.on(' ').omitEmptyStrings().split(options.toLowerCase(Locale.ROOT))) {
      switch (option) {
        case "method=linework", "method=structure" -> byStructure = option.endsWith("structure");
        case "keepcollapsed=true", "keepcollapsed=false" ->
            fixer.setKeepCollapsed(option.endsWith("true"));
        default -> throw Arguments.invalid("ST_MakeValid has no option " + option);
      }
    }
    return byStructure && !shape.isEmpty() ? fixer.getResult() : of(shape);
  }

  /** A path that is then too short repeats its first vertex, and collapses in the repair. */
  private static Geometry withFiniteVertices(Geometry shape) {
    GeometryFactory factory = shape.getFactory();
    return switch (shape) {
      case GeometryCollection all ->
          GeometryType.of(all)
              .collect(
                  factory,
                  Geometries.parts(all).stream().map(MakeValid::withFiniteVertices).toList());
      case Polygon polygon ->
          Geometries.polygon(
              factory,
              Geometries.rings(polygon).stream()
                  .map(ring -> finite(ring.toCoordinateArray(), 4))
                  .filter(ring -> ring.length > 0)
                  .map(factory.getCoordinateSequenceFactory()::create)
                  .toList());
      case LineString line -> factory.createLineString(finite(line.getCoordinates(), 2));
      default -> shape.isValid() ? shape : factory.createPoint();
    };
  }

  /** None, or at least so many vertices. A ring, which needs four, is closed again. */
  private static Coordinate[] finite(Coordinate[] path, int fewest) {
    List<Coordinate> kept = new ArrayList<>(Stream.of(path).filter(Coordinate::isValid).toList());
    while (!kept.isEmpty()
        && (kept.size() < fewest || (fewest > 2 && !kept.getLast().equals2D(kept.getFirst())))) {
      kept.add(kept.getFirst());
    }
    return kept.toArray(Coordinate[]::new);
  }

  /** Peels off the outermost area until no edges enclose one. Each round uses up some edges. */
  private static Geometry ofLinework(Geometry shape) {
    GeometryFactory factory = shape.getFactory();
    Geometry edges = Overlays.union(shape.getBoundary());
    Geometry area = factory.createPolygon();
    for (Geometry layer = enclosedBy(edges); !layer.isEmpty(); layer = enclosedBy(edges)) {
      area = Overlays.overlay(area, layer, OverlayNG.SYMDIFFERENCE);
      edges = Overlays.overlay(edges, layer.getBoundary(), OverlayNG.DIFFERENCE);
    }
    if (edges.isEmpty()) {
      return area.isEmpty() ? factory.createPoint(shape.getCoordinate()) : area;
    }
    return area.isEmpty()
        ? edges
        : GeometryType.GEOMETRYCOLLECTION.collect(factory, List.of(area, edges));
  }

  /** All that lies inside the outermost rings. */
  private static Geometry enclosedBy(Geometry edges) {
    return Overlays.union(LineAssembly.polygonize(List.of(edges)));
  }
}
