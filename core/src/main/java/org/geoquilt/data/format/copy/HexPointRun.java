package org.geoquilt.data.format.copy;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.locationtech.jts.geom.Point;

/**
 * Reads a run of points in hexadecimal EWKB as coordinates, with no object for each. The first of a
 * batch is parsed and checked in the usual way. A field with the same header has the same kind,
 * dimensions and SRID, so only its coordinates are left to check.
 */
final class HexPointRun {

  private final byte[] header;
  private final int srid;
  private final DoubleArrayList x;
  private final DoubleArrayList y;

  private HexPointRun(byte[] header, int srid, int rows) {
    x = new DoubleArrayList(rows);
    y = new DoubleArrayList(rows);
    this.header = header;
    this.srid = srid;
  }

  /** Returns a run that starts with a field and its checked value, or null if none can. */
  static HexPointRun startingWith(Object value, byte[] text, int from, int to, int rows) {
    return value instanceof Point point
        ? HexPoints.headerOf(text, from, to)
            .map(header -> new HexPointRun(header, point.getSRID(), rows))
            .filter(run -> run.tryAdd(text, from, to))
            .orElse(null)
        : null;
  }

  /** Adds a field, unless it is anything but a finite point with the run's header. */
  boolean tryAdd(byte[] text, int from, int to) {
    if (!HexPoints.hasHeader(header, text, from, to)) {
      return false;
    }
    double pointX = HexPoints.x(text, to);
    double pointY = HexPoints.y(text, to);
    return HexPoints.isPlain(pointX) && HexPoints.isPlain(pointY) && x.add(pointX) && y.add(pointY);
  }

  Vector points() {
    return new ComputedPoints(new PointColumn(x.toDoubleArray(), y.toDoubleArray(), srid));
  }
}
