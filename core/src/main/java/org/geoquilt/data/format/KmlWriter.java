package org.geoquilt.data.format;

import java.util.Arrays;
import java.util.stream.Collectors;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/** Writes a shape in longitude and latitude as a KML geometry, as ST_AsKML does. M is left out. */
public record KmlWriter(int decimals, String namespacePrefix) {

  public String write(Geometry shape) {

    return switch (GeometryType.of(shape)) {
      case POINT, LINESTRING -> element(GeometryType.of(shape).title(), coordinates(shape));
      case POLYGON -> element("Polygon", shape.isEmpty() ? "" : boundaries((Polygon) shape));
      case MULTIPOINT, MULTILINESTRING, MULTIPOLYGON ->
          element(
              "MultiGeometry",
              Geometries.parts(shape).stream().map(this::write).collect(Collectors.joining()));
      case GEOMETRYCOLLECTION -> throw SqlException.unsupported("ST_AsKML of a GeometryCollection");
    };
  }

  private String boundaries(Polygon polygon) {
    StringBuilder text = new StringBuilder(boundary("outerBoundaryIs", polygon.getExteriorRing()));
    for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
      text.append(boundary("innerBoundaryIs", polygon.getInteriorRingN(hole)));
    }
    return text.toString();
  }

  private String boundary(String name, Geometry ring) {
    return element(name, element("LinearRing", coordinates(ring)));
  }

  private String coordinates(Geometry path) {
    boolean hasZ = Dimensions.of(path).hasZ();
    return element(
        "coordinates",
        Arrays.stream(path.getCoordinates())
            .limit(Geometries.vertexCount(path))
            .map(at -> number(at.x) + "," + number(at.y) + (hasZ ? "," + number(at.getZ()) : ""))
            .collect(Collectors.joining(" ")));
  }

  private String number(double value) {
    return WktWriter.ordinate(value, decimals);
  }

  private String element(String name, String content) {
    String tag = namespacePrefix.isEmpty() ? name : namespacePrefix + ":" + name;
    return "<" + tag + ">" + content + "</" + tag + ">";
  }
}
