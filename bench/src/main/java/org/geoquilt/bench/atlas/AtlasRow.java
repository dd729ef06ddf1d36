package org.geoquilt.bench.atlas;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;

/** A generated row. */
public final class AtlasRow {
  /** More than rounding moves an ordinate. */
  private static final double SLACK_DEGREES = 1e-6;

  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private final long id;

  /** The columns between the id and the geometry, as CSV. */
  private final String attributes;

  private final AtlasShape shape;

  AtlasRow(long id, String attributes, AtlasShape shape) {
    this.id = id;
    this.attributes = attributes;
    this.shape = shape;
  }

  public long id() {
    return id;
  }

  /** The column before the geometry. */
  public String lastAttribute() {
    return attributes.substring(attributes.lastIndexOf(',') + 1);
  }

  /** The columns between the id and the geometry, as a server prints them. */
  public List<String> attributes() {
    return List.of(attributes.split(",", -1));
  }

  /** The geometry as a server prints it. */
  public String hexGeometry() {
    return HEX.formatHex(shape.ewkb());
  }

  /** A line of CSV, without its end. */
  public String csv() {
    return id + "," + attributes + "," + hexGeometry();
  }

  /** A polygon's shell and holes, each as x and y by turns, with the closing vertex. */
  public double[][] rings() {
    List<double[]> open = ((AtlasShape.Polygon) shape).rings();
    double[][] rings = new double[open.size()][];
    for (int i = 0; i < rings.length; i++) {
      double[] ring = open.get(i);
      rings[i] = new double[ring.length + 2];
      Arrays.setAll(rings[i], at -> AtlasShape.round(ring[at < ring.length ? at : at % 2]));
    }
    return rings;
  }

  public Geometry geometry() {
    try {
      return new WKBReader().read(shape.ewkb());
    } catch (ParseException e) {
      throw new IllegalStateException("row " + id + " is malformed", e);
    }
  }

  /** A little more than the geometry's box, without the cost of making the geometry. */
  public Envelope roughBounds() {
    Envelope bounds = new Envelope();
    switch (shape) {
      case AtlasShape.Point(double x, double y) -> bounds.expandToInclude(x, y);
      case AtlasShape.Polygon polygon -> {
        double[] shell = polygon.rings().getFirst();
        for (int at = 0; at < shell.length; at += 2) {
          bounds.expandToInclude(shell[at], shell[at + 1]);
        }
      }
    }
    bounds.expandBy(SLACK_DEGREES);
    return bounds;
  }
}
