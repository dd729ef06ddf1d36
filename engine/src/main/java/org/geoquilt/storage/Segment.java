package org.geoquilt.storage;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.SpatialForm;

/**
 * An immutable file that holds <em>every</em> row of one part that is present (see {@link
 * SpatialForm}) anywhere in its coverage. Rows are numbered from 0 in the order of home key, then
 * row id; the home of a shape may lie outside the coverage. Safe for any number of threads.
 *
 * <p>No method returns bytes that fail their checksum.
 */
public interface Segment {
  /** The rows in one entry of {@link #runBounds}. */
  int RUN_ROWS = 32;

  /** Skipping fewer rows than this saves less than the test costs. */
  int GROUP_ROWS = PackedRTree.FANOUT * RUN_ROWS;

  /**
   * Views that divide the rows among them, and keep their numbers, so that in each either all or
   * none are points, and nearly always all have one SRID. Usually that is just this segment. They
   * are the same objects on every call.
   */
  default List<Segment> strata() {
    return List.of(this);
  }

  /**
   * Of a {@linkplain #strata stratum}, the rows of the others. They have no place here, and their
   * values must not be used. Not to be changed.
   */
  default BitSet foreignRows() {
    return new BitSet(0);
  }

  /** How many rows are not foreign. */
  default int ownRows() {
    return rows();
  }

  /** A bit for each {@link #GROUP_ROWS} rows that are not all foreign. Not to be changed. */
  default BitSet occupiedGroups() {
    BitSet all = new BitSet();
    all.set(0, Math.ceilDiv(rows(), GROUP_ROWS));
    return all;
  }

  /** Whether its file has been let go, so that no task will see it again. */
  boolean isClosed();

  long part();

  KeyRanges coverage();

  int rows();

  /** The column that decides where rows are, or -1. */
  int tiledColumn();

  /** The first row whose home key is at least this; {@link #rows} if there is none. */
  int firstRowFrom(long key);

  long rowId(int row);

  /** No row has a lesser id, though none need have this one. */
  default long leastRowId() {
    return Long.MIN_VALUE;
  }

  /** No row has a greater id, though none need have this one. */
  default long greatestRowId() {
    return Long.MAX_VALUE;
  }

  long homeKey(int row);

  SpatialForm form(int row);

  /** The least and the greatest SRID in the tiled column: one value if they are all the same. */
  Set<Integer> srids();

  /** Whether every row is a {@link SpatialForm#POINT} or {@link SpatialForm#PLACELESS}. */
  boolean onlyPoints();

  /**
   * A column, at rows that may repeat and come in any order, with -1 for NULL. Text with few
   * distinct values comes as a dictionary that is the same object on every call. The geometry of a
   * giant whose home is not covered reads as NULL.
   */
  Vector read(int column, int[] rows);

  /**
   * Returns views of some rows' rasters, which read their pixels from the file's pages, with null
   * for NULL. It returns null if the column cannot be read so. No row is -1.
   */
  default Raster[] rasters(int column, int[] rows) {
    return null;
  }

  /**
   * Returns those values of the rows that are stored in more than so many bytes, by their positions
   * among the rows. None of them is read, and a row that repeats gives the same object.
   */
  Map<Integer, UnreadValue> longValues(int column, int[] rows, long bytes);

  /**
   * False unless a spatial column other than the tiled one is likely to give {@link #plainPoints}.
   */
  boolean mayHavePlainPoints(int column);

  /** As {@link #read} for such a column, with no object made; null unless the rows all are such. */
  PointColumn plainPoints(int column, int[] rows);

  /** False only if no row is NULL in the column. */
  boolean mayHaveNulls(int column);

  /**
   * How a column is stored; null for the tiled one, and if the rows are not in the stored order.
   */
  PackedColumn packed(int column);

  /** The coordinates of rows, if {@link #onlyPoints}; NaN for a placeless row. */
  void readPoints(int[] rows, double[] x, double[] y);

  /** Writes only their x (0) or their y (1). */
  default void readOrdinates(int[] rows, int axis, double[] values) {
    double[] others = new double[rows.length];
    readPoints(rows, axis == 0 ? values : others, axis == 0 ? others : values);
  }

  /** minX, minY, maxX and maxY for each row of [from, to), exactly; an empty box if placeless. */
  void readBoxes(int from, int to, double[] boxes);

  /** Four floats for each run of {@link #RUN_ROWS} rows: a box around theirs, rounded outwards. */
  float[] runBounds();

  /** The little-endian EWKB of an {@link SpatialForm#ORDINARY} row. */
  MemorySegment wkb(int row);

  /**
   * The length of the geometry that is stored for a row, without reading it; 0 for a point that has
   * only x and y.
   */
  long shapeBytes(int row);

  /** Returns the size of the raster that places a row, or 0 if none does. */
  default long rasterBytes(int row) {
    return 0;
  }

  /**
   * What a row adds to a read of a column of objects, on average; 0 for any other, and for the
   * tiled one.
   */
  long meanBytes(int column);

  /**
   * What the rows [from, to) add to a read of a column, as {@link #meanBytes} counts it. It takes
   * constant time.
   */
  long bytesBetween(int column, int from, int to);

  /** The fragments of a {@link SpatialForm#GIANT} whose cells meet the coverage, in key order. */
  List<Fragment> fragments(int row);

  /** Ranges that hold all the fragments of a {@link SpatialForm#GIANT}, here and elsewhere. */
  KeyRanges footprint(int row);
}
