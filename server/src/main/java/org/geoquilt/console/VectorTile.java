package org.geoquilt.console;

import java.util.List;
import java.util.Map;
import org.geoquilt.data.format.MvtLayer;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.spatial.algorithm.TileGeometry;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.Irregularities;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;

/**
 * A tile of the console's map, made by the code of ST_AsMVTGeom and ST_AsMVT. Those functions drop
 * small shapes and a collection's lesser parts, while the map shows every row.
 */
final class VectorTile {
  static final String MEDIA_TYPE = "application/vnd.mapbox-vector-tile";
  static final int EXTENT = 4096;

  /** Shapes are cut this far outside, so that no dot or outline shows the cut. */
  static final int MARGIN = 64;

  private static final Box FRAME = new Box(-MARGIN, -MARGIN, EXTENT + MARGIN, EXTENT + MARGIN);

  private final MvtLayer layer;

  VectorTile(String name) {
    layer = new MvtLayer(name, EXTENT, List.of());
  }

  /**
   * The shape is in the tile's units. A collection becomes one feature for each kind in it, and a
   * shape smaller than a unit becomes a point.
   */
  void add(Geometry shape, Map<String, String> properties) {
    List<Geometry> parts =
        Geodesy.simpleParts(shape).stream().filter(Irregularities::isFinite).toList();
    boolean shown = false;
    for (int dimension : List.of(Dimension.P, Dimension.L, Dimension.A)) {
      List<Geometry> alike =
          parts.stream().filter(part -> part.getDimension() == dimension).toList();
      shown |= !alike.isEmpty() && addFeature(shape.getFactory().buildGeometry(alike), properties);
    }
    if (!shown && !parts.isEmpty() && FRAME.contains(Box.of(shape))) {
      addFeature(shape.getFactory().createPoint(parts.getFirst().getCoordinate()), properties);
    }
  }

  private boolean addFeature(Geometry shape, Map<String, String> properties) {
    Geometry fitted = TileGeometry.fit(shape, FRAME);
    if (fitted != null) {
      properties.forEach((key, value) -> layer.property(key, Type.TEXT, value));
      layer.feature(fitted, -1);
    }
    return fitted != null;
  }

  byte[] toBytes() {
    return layer.finish();
  }
}
