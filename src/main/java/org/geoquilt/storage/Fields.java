package org.geoquilt.storage;

import java.util.List;
import org.geoquilt.geometry.Form;

/**
 * Rows as they are stored: a fixed set of fields for identity and place, then three fields for each
 * column. A field that a table does not use is constant or blank, and takes no room.
 */
record Fields(List<? extends Numbers> numbers, List<? extends Blobs> blobs) {
  static final int ROW_ID = 0;
  static final int FORM = 1;
  static final int SRID = 2;

  /** The coordinates of a point, or the low corner of a box; NaN for a placeless row. */
  static final int MIN_X = 3;

  static final int MIN_Y = 4;

  /** This and the next two follow from the others for points, and are then not stored. */
  static final int MAX_X = 5;

  static final int MAX_Y = 6;
  static final int HOME_KEY = 7;

  /** A blob: the tiled geometry as EWKB; empty for NULL and for a point with only x and y. */
  static final int SHAPE = 0;

  /** A blob: a giant's fragments, as {@link FragmentBytes}. */
  static final int FRAGMENTS = 1;

  /** A blob: the bounds of a giant's footprint, as longs. */
  static final int FOOTPRINT = 2;

  /** Among the numbers: 1 where the column is NULL. */
  static int nulls(int column) {
    return HOME_KEY + 1 + 2 * column;
  }

  /** Among the numbers: the values of a column of longs or doubles. */
  static int values(int column) {
    return nulls(column) + 1;
  }

  /** Among the blobs: the values of a column of objects, in PostgreSQL's binary form. */
  static int objects(int column) {
    return FOOTPRINT + 1 + column;
  }

  static int numberCount(int columns) {
    return nulls(columns);
  }

  static int blobCount(int columns) {
    return objects(columns);
  }

  static boolean followsFromPoint(int field) {
    return field >= MAX_X && field <= HOME_KEY;
  }

  Numbers number(int field) {
    return numbers.get(field);
  }

  Blobs blob(int field) {
    return blobs.get(field);
  }

  boolean onlyPoints() {
    return number(FORM).greatest() <= Form.POINT.code();
  }
}
