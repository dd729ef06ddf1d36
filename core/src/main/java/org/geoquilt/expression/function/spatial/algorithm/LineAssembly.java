package org.geoquilt.expression.function.spatial.algorithm;

import java.util.List;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.linemerge.LineMerger;
import org.locationtech.jts.operation.polygonize.Polygonizer;

/** Longer lines, and polygons, put together from lines that meet at their ends. */
public final class LineAssembly {
  private LineAssembly() {}

  public static Geometry mergeLines(Geometry shape) {
    LineMerger merger = new LineMerger();
    merger.add(ShapeBuilders.extract(shape, 1));
    return shape.getFactory().buildGeometry(merger.getMergedLineStrings());
  }

  /** In normal form, since JTS finds the faces in an order that differs from run to run. */
  public static Geometry polygonize(List<Geometry> lines) {
    Polygonizer polygonizer = new Polygonizer();
    polygonizer.add(lines);
    return lines.isEmpty()
        ? null
        : ShapeBuilders.collection(
            lines.getFirst(), Geometries.parts(polygonizer.getGeometry().norm()).stream());
  }
}
