package org.geoquilt.bench.atlas;

import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;

/** A generated row. */
public final class AtlasRow {
  /** More than rounding moves an ordinate. */
  private static final double SLACK_DEGREES = 1e-6;

  private final long id;

  /** The columns between the id and the geometry, as CSV. */
  final String attributes;

  final AtlasShape shape;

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
