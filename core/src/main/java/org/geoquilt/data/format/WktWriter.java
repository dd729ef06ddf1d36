package org.geoquilt.data.format;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** Writes well-known text as PostGIS does. */
public final class WktWriter {
  /** The decimal places that PostGIS prints unless asked for others. */
  public static final int DEFAULT_DECIMALS = 15;

  private final StringBuilder out = new StringBuilder();
  private final Dimensions dimensions;
  private final boolean extended;
  private final int decimals;

  private WktWriter(Geometry geometry, boolean extended, int decimals) {
    this.dimensions = Dimensions.of(geometry);
    this.extended = extended;
    this.decimals = decimals;
    tagged(geometry);
  }

  public static String iso(Geometry geometry, int decimals) {
    return new WktWriter(geometry, false, decimals).out.toString();
  }

  public static String extended(Geometry geometry, int decimals) {
    String srid = geometry.getSRID() == 0 ? "" : "SRID=" + geometry.getSRID() + ";";
    return srid + new WktWriter(geometry, true, decimals).out;
  }

  /** The shortest digits that identify the value, rounded to at most so many decimal places. */
  public static String ordinate(double value, int decimals) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    BigDecimal digits = BigDecimal.valueOf(value);
    int places = Math.max(decimals, 0);
    if (value != 0 && (Math.abs(value) <= 1e-8 || Math.abs(value) >= 1e15)) {
      MathContext precision = new MathContext(Math.min(places, 17) + 1, RoundingMode.HALF_EVEN);
      return NumberText.scientific(digits.round(precision).stripTrailingZeros(), "%+d");
    }
    BigDecimal rounded = digits.setScale(Math.min(places, digits.scale()), RoundingMode.HALF_EVEN);
    return rounded.stripTrailingZeros().toPlainString();
  }

  private void tagged(Geometry geometry) {
    out.append(GeometryType.of(geometry).name());
    if (extended && dimensions == Dimensions.XYM) {
      out.append('M');
    } else if (!extended && dimensions != Dimensions.XY) {
      out.append(' ').append(dimensions.suffix()).append(' ');
    }
    body(geometry);
  }

  private void body(Geometry geometry) {
    if (geometry instanceof GeometryCollection
        ? geometry.getNumGeometries() == 0
        : geometry.isEmpty()) {
      out.append(Character.isLetter(out.charAt(out.length() - 1)) ? " EMPTY" : "EMPTY");
      return;
    }
    switch (GeometryType.of(geometry)) {
      case POINT -> vertices(((Point) geometry).getCoordinateSequence());
      case LINESTRING ->
          vertices(Geometries.asWritten(((LineString) geometry).getCoordinateSequence()));
      case POLYGON -> list(Geometries.rings((Polygon) geometry), this::vertices);
      case MULTIPOINT -> list(Geometries.parts(geometry), this::memberPoint);
      case MULTILINESTRING, MULTIPOLYGON -> list(Geometries.parts(geometry), this::body);
      case GEOMETRYCOLLECTION -> list(Geometries.parts(geometry), this::tagged);
    }
  }

  private void memberPoint(Geometry point) {
    if (extended && !point.isEmpty()) {
      vertex(((Point) point).getCoordinateSequence(), 0);
    } else {
      body(point);
    }
  }

  private void vertices(CoordinateSequence vertices) {
    list(IntStream.range(0, vertices.size()).boxed().toList(), index -> vertex(vertices, index));
  }

  private void vertex(CoordinateSequence vertices, int index) {
    for (int position = 0; position < dimensions.count(); position++) {
      out.append(position == 0 ? "" : " ");
      out.append(ordinate(dimensions.ordinate(vertices, index, position), decimals));
    }
  }

  private <T> void list(List<T> elements, Consumer<T> writer) {
    for (int i = 0; i < elements.size(); i++) {
      out.append(i == 0 ? '(' : ',');
      writer.accept(elements.get(i));
    }
    out.append(')');
  }
}
