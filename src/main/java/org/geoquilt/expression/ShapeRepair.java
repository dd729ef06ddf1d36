package org.geoquilt.expression;

import java.util.List;
import org.geoquilt.data.ShapeKind;
import org.geoquilt.data.Shapes;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/**
 * {@code ST_MakeValid} by PostGIS's default method, which keeps all of a polygon's linework: areas
 * alternate between inside and outside, and edges that bound none remain as lines. JTS's own repair
 * would unite overlapping parts and drop spikes.
 */
final class ShapeRepair {
  private ShapeRepair() {}

  static Geometry of(Geometry shape) {
    if (shape.isValid()) {
      return shape;
    }
    if (ShapeKind.of(shape) == ShapeKind.GEOMETRYCOLLECTION) {
      return ShapeKind.GEOMETRYCOLLECTION.collect(
          shape.getFactory(), Shapes.parts(shape).stream().map(ShapeRepair::of).toList());
    }
    if (!(shape instanceof Polygonal)) {
      GeometryFixer fixer = new GeometryFixer(shape);
      fixer.setKeepCollapsed(true);
      return fixer.getResult();
    }
    Geometry repaired = ofLinework(shape);
    return shape instanceof MultiPolygon ? ShapeConstructors.multi(repaired) : repaired;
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
        : ShapeKind.GEOMETRYCOLLECTION.collect(factory, List.of(area, edges));
  }

  /** All that lies inside the outermost rings. */
  private static Geometry enclosedBy(Geometry edges) {
    return Overlays.union(Linework.polygonize(List.of(edges)));
  }
}
