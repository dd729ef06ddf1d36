package org.geoquilt.storage.format;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.SpatialForm;

/**
 * The columnar layout: rows as they are stored: a fixed set of fields for identity and place, then
 * three fields for each column. A field that a table does not use is constant or blank, and takes
 * no room.
 */
public record SegmentFields(List<? extends Numbers> numbers, List<? extends Blobs> blobs) {
  public static final int ROW_ID = 0;
  public static final int FORM = 1;
  public static final int SRID = 2;

  /** The coordinates of a point, or the low corner of a box; NaN for a placeless row. */
  public static final int MIN_X = 3;

  public static final int MIN_Y = 4;

  /** This and the next two follow from the others for points, and are then not stored. */
  public static final int MAX_X = 5;

  public static final int MAX_Y = 6;
  public static final int HOME_KEY = 7;

  /** A blob: the tiled geometry as EWKB; empty for NULL and for a point with only x and y. */
  public static final int SHAPE = 0;

  /** A blob: a giant's fragments, as {@link FragmentCodec}. */
  public static final int FRAGMENTS = 1;

  /** A blob: the bounds of a giant's footprint, as longs. */
  public static final int FOOTPRINT = 2;

  /** Among the numbers: 1 where the column is NULL. */
  public static int nulls(int column) {
    return HOME_KEY + 1 + 2 * column;
  }

  /** Among the numbers: the values of a column of longs or doubles. */
  public static int values(int column) {
    return nulls(column) + 1;
  }

  /** Among the blobs: the values of a column of objects, in PostgreSQL's binary form. */
  public static int objects(int column) {
    return FOOTPRINT + 1 + column;
  }

  /** Returns the column that one of the numbers belongs to, which is negative for a fixed field. */
  public static int columnOfNumber(int field) {
    return Math.floorDiv(field - nulls(0), 2);
  }

  public static int numberCount(int columns) {
    return nulls(columns);
  }

  public static int blobCount(int columns) {
    return objects(columns);
  }

  public static boolean followsFromPoint(int field) {
    return field >= MAX_X && field <= HOME_KEY;
  }

  public Numbers number(int field) {
    return numbers.get(field);
  }

  /** With so much added to each value of a column of longs. */
  public SegmentFields plus(int column, long addend) {
    List<Numbers> changed = new ArrayList<>(numbers);
    changed.set(values(column), number(values(column)).plus(addend));
    return new SegmentFields(changed, blobs);
  }

  public Blobs blob(int field) {
    return blobs.get(field);
  }

  public boolean onlyPoints() {
    return number(FORM).greatest() <= SpatialForm.POINT.code();
  }
}
