package org.geoquilt.storage.format;

import static org.geoquilt.storage.format.Blocks.DOUBLE;
import static org.geoquilt.storage.format.Blocks.INT;

import java.lang.foreign.ValueLayout;
import org.geoquilt.data.vector.PointColumn;

/** Reads the coordinates of points straight from a column of little-endian EWKB. */
final class PlainPoints {
  /** Byte order, type, SRID, x and y. */
  static final int BYTES = 25;

  private static final int WITHOUT_SRID = BYTES - Integer.BYTES;
  private static final int POINT = 1;
  private static final int POINT_WITH_SRID = 0x20000001;

  private PlainPoints() {}

  /** Null unless all are finite points of one SRID, with no Z or M. */
  static PointColumn read(PackedBlobs column, int[] rows) {
    if (rows.length == 0 || RowSelection.of(rows).padded()) {
      return null;
    }
    double[] x = new double[rows.length];
    double[] y = new double[rows.length];
    int[] srids = new int[rows.length];
    boolean plain =
        column.visit(
            rows,
            (i, bytes, at, length) -> {
              if ((length != BYTES && length != WITHOUT_SRID)
                  || bytes.get(ValueLayout.JAVA_BYTE, at) != 1
                  || bytes.get(INT, at + 1) != (length == BYTES ? POINT_WITH_SRID : POINT)) {
                return false;
              }
              srids[i] = length == BYTES ? bytes.get(INT, at + 1 + Integer.BYTES) : 0;
              x[i] = bytes.get(DOUBLE, at + length - 2 * Double.BYTES);
              y[i] = bytes.get(DOUBLE, at + length - Double.BYTES);
              return srids[i] == srids[0] && Double.isFinite(x[i] + y[i]);
            });
    return plain ? new PointColumn(x, y, srids[0]) : null;
  }
}
