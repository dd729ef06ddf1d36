package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.KeptValues;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.MeasurableShapes;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.StoredShapes;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.Segment;

/**
 * Late materialisation: some rows of one column of a segment, read only when they are asked for. A
 * join looks behind it, and so decodes no geometry.
 */
public final class StoredColumn extends LazyVector implements StoredShapes, MeasurableShapes {
  /** More than any shape takes that has too few vertices to be a giant, and has no Z or M. */
  private static final long LARGE_SHAPE_BYTES = 3L * Double.BYTES * Presence.ORDINARY_VERTICES;

  public final StoredTable table;
  public final Segment segment;

  /** With -1 for NULL. */
  public final int[] rows;

  /** Keys among which all the rows are known to have their homes. */
  public final KeyRanges homes;

  final int column;
  private final Taken taken;

  /** The numbers that these rows were taken from, if those had been read already; or else null. */
  private DictionaryVector numbers;

  private KeyRanges span;
  private PointColumn plain;

  /**
   * The rows that were last taken. The columns of a batch share it, so a take is done once for all.
   */
  private static final class Taken {
    int[] positions;
    StoredColumn column;
  }

  public StoredColumn(StoredTable table, Segment segment, int column, int[] rows) {
    this(table, segment, column, rows, KeyRanges.ALL, new Taken());
  }

  private StoredColumn(
      StoredTable table, Segment segment, int column, int[] rows, KeyRanges homes, Taken taken) {
    this.homes = homes;
    this.taken = taken;
    this.table = table;
    this.segment = segment;
    this.column = column;
    this.rows = rows;
  }

  /** The stored tiled column that a vector is, or points into; otherwise null. */
  public static StoredColumn tiledBehind(Vector vector) {
    if (vector instanceof DictionaryVector pointers) {
      StoredColumn behind = tiledBehind(pointers.dictionary());
      return behind == null ? null : behind.take(pointers.ids());
    }
    return vector instanceof StoredColumn stored && stored.isTiled() ? stored : null;
  }

  /**
   * Returns the rows of all the vectors, unread; null unless they are one segment's tiled column.
   */
  public static StoredColumn concat(List<Vector> parts) {
    StoredColumn first = tiledBehind(parts.getFirst());
    IntArrayList rows = new IntArrayList();
    for (Vector part : parts) {
      StoredColumn stored = first == null ? null : tiledBehind(part);
      if (stored == null || !stored.segment.equals(first.segment)) {
        return null;
      }
      rows.addElements(rows.size(), stored.rows);
    }
    return first.at(rows.toIntArray());
  }

  /** Like {@link #tiledBehind}, for any other column that is likely to have only points. */
  static StoredColumn otherPointsBehind(Vector vector) {
    if (vector instanceof DictionaryVector pointers) {
      StoredColumn behind = otherPointsBehind(pointers.dictionary());
      return behind == null ? null : behind.take(pointers.ids());
    }
    return vector instanceof StoredColumn stored && !stored.isTiled() && stored.isPoints()
        ? stored
        : null;
  }

  private boolean isTiled() {
    return column != Scan.ROW_ID && column == segment.tiledColumn();
  }

  /** Another column at the same rows. */
  StoredColumn sibling(int otherColumn) {
    return new StoredColumn(table, segment, otherColumn, rows, homes, taken);
  }

  StoredColumn withHomesIn(KeyRanges ranges) {
    return new StoredColumn(table, segment, column, rows, ranges, new Taken());
  }

  /** The same column at other rows of the segment. */
  public StoredColumn at(int[] otherRows) {
    return new StoredColumn(table, segment, column, otherRows);
  }

  /** One range that holds the home keys of all the rows. */
  public KeyRanges span() {
    if (span == null) {
      int least = Integer.MAX_VALUE;
      int greatest = -1;
      for (int row : rows) {
        least = Math.min(least, row & Integer.MAX_VALUE);
        greatest = Math.max(greatest, row);
      }
      span =
          greatest < 0
              ? KeyRanges.NONE
              : KeyRanges.of(segment.homeKey(least), segment.homeKey(greatest) + 1);
    }
    return span;
  }

  /** A box around these points, none of which is read; null if some row may have no place. */
  public Box boundsOfPoints() {
    PackedRTree runs = SegmentIndex.of(segment).runs;
    Box bounds = Box.EMPTY;
    int lastRun = -1;
    int least = Integer.MAX_VALUE;
    for (int row : rows) {
      least = Math.min(least, row);
      if (row >= 0 && row / Segment.RUN_ROWS != lastRun) {
        lastRun = row / Segment.RUN_ROWS;
        bounds = bounds.union(runs.leaf(lastRun));
      }
    }
    return havePlaces(least) ? bounds : null;
  }

  private int leastRow() {
    int least = Integer.MAX_VALUE;
    for (int row : rows) {
      least = Math.min(least, row);
    }
    return least;
  }

  /** Whether all rows from this one on surely have a place; those that have none come first. */
  private boolean havePlaces(int least) {
    return least >= 0 && least < segment.rows() && !Grid.mayBePlaceless(segment.homeKey(least));
  }

  /** For the tiled column of a segment that has only points. */
  public PointTree points() {
    return points(segment, rows);
  }

  public static PointTree points(Segment segment, int[] rows) {
    double[] x = new double[rows.length];
    double[] y = new double[rows.length];
    segment.readPoints(rows, x, y);
    return new PointTree(x, y);
  }

  @Override
  public boolean hasNumbers() {
    PackedColumn packed = column == Scan.ROW_ID ? null : segment.packed(column);
    return packed != null && packed.values() != null && packed.dictionary() == null;
  }

  @Override
  public boolean hasDictionary() {
    PackedColumn packed = column == Scan.ROW_ID ? null : segment.packed(column);
    return packed != null && packed.dictionary() != null;
  }

  @Override
  public boolean isPoints() {
    return isTiled()
        ? segment.onlyPoints()
        : column != Scan.ROW_ID && segment.mayHavePlainPoints(column);
  }

  @Override
  public DoubleVector ordinates(int axis) {
    if (!isTiled()) {
      PointColumn points = asPoints();
      return points == null ? null : new DoubleVector(axis == 0 ? points.x() : points.y());
    }
    if (!havePlaces(leastRow())) {
      return null;
    }
    double[] ordinates = new double[rows.length];
    segment.readOrdinates(rows, axis, ordinates);
    return new DoubleVector(ordinates);
  }

  @Override
  public PointColumn asPoints() {
    if (!isTiled()) {
      plain = plain == null && isPoints() ? segment.plainPoints(column, rows) : plain;
      return plain;
    }
    if (!isPoints() || segment.srids().size() != 1 || !havePlaces(leastRow())) {
      return null;
    }
    for (int row : rows) {
      if (segment.shapeBytes(row) > 0) {
        return null;
      }
    }
    PointColumn points =
        new PointColumn(
            new double[rows.length], new double[rows.length], segment.srids().iterator().next());
    segment.readPoints(rows, points.x(), points.y());
    return points;
  }

  @Override
  public OptionalInt srid() {
    Set<Integer> srids = segment.srids();
    return isTiled() && srids.size() == 1 && havePlaces(leastRow())
        ? OptionalInt.of(srids.iterator().next())
        : OptionalInt.empty();
  }

  @Override
  public int size() {
    return rows.length;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The same array, not merely an equal one.
  public StoredColumn take(int[] positions) {
    if (taken.positions != positions) {
      taken.positions = positions;
      taken.column =
          new StoredColumn(
              table, segment, column, RowNumbers.take(rows, positions), homes, new Taken());
    }
    StoredColumn some = taken.column.sibling(column);
    some.numbers =
        isLoaded() && loaded() instanceof LongVector read
            ? new DictionaryVector(read, positions)
            : null;
    return some;
  }

  @Override
  protected Vector load() {
    if (numbers != null) {
      return numbers.flat();
    } else if (column == Scan.ROW_ID) {
      return loadRowIds();
    }
    if (hasRasters()) {
      DistinctRows distinct = DistinctRows.of(rows);
      return new DictionaryVector(
          segment.read(column, distinct.values()).flat(), distinct.positions());
    }
    return hasShapes()
        ? loadShapes(row -> isLarge(row) ? table.whole(segment, row) : null)
        : segment.read(column, rows);
  }

  @Override
  public Vector withShapesDeferred() {
    return hasShapes() ? loadShapes(this::deferred) : this;
  }

  /**
   * Returns this column if none of its values is stored in more than so many bytes. Otherwise it
   * returns a vector that can only be encoded, and reports the stand-ins that it has for those.
   */
  public Vector withLongValuesUnread(long bytes, Consumer<UnreadValue> found) {
    Map<Integer, UnreadValue> unread =
        column == Scan.ROW_ID || isLoaded() ? Map.of() : segment.longValues(column, rows, bytes);
    if (unread.isEmpty()) {
      return this;
    }
    int[] others = rows.clone();
    unread.keySet().forEach(position -> others[position] = -1);
    Object[] values = ((ObjectVector) at(others).flat()).values().clone();
    unread.forEach((position, value) -> values[position] = value);
    unread.values().forEach(found);
    return new ObjectVector(values);
  }

  /** Each different shape is one entry, which is read only if its values are not kept. */
  @Override
  public Vector unboxed() {
    if (!(hasShapes() || hasRasters()) || isLoaded()) {
      return super.unboxed();
    }
    DistinctRows distinct = DistinctRows.of(rows);
    return new DictionaryVector(at(distinct.values()), distinct.positions());
  }

  /** Only a shape without a place is read, since it may be NULL or empty. */
  @Override
  public Box[] boxes() {
    if (!hasShapes() || isLoaded()) {
      return null;
    }
    Box[] boxes = new Box[rows.length];
    for (int i = 0; i < rows.length; i++) {
      if (i > 0 && rows[i] == rows[i - 1]) {
        boxes[i] = boxes[i - 1];
      } else if (rows[i] >= 0) {
        Box box = SegmentIndex.box(segment, rows[i]);
        boxes[i] = box.isEmpty() && at(new int[] {rows[i]}).isNull(0) ? null : box;
      }
    }
    return boxes;
  }

  @Override
  public double[] distancesTo(Vector others, Metric metric) {
    return hasShapes() ? StoredDistances.between(this, others, metric) : null;
  }

  @Override
  public StoredShapes asStoredShapes() {
    return hasShapes() ? this : null;
  }

  @Override
  public int[] rows() {
    return rows;
  }

  @Override
  public Object segmentIdentity() {
    return cache().identity(segment);
  }

  @Override
  public KeptValues kept(Object key) {
    return cache().value(segment, key, KeptValues::new, KeptValues::heapBytes);
  }

  @Override
  public void keep(Object key, KeptValues values) {
    cache().put(segment, key, values, values.heapBytes());
  }

  private DerivedDataCache cache() {
    return table.derived(segment).cache();
  }

  private boolean hasRasters() {
    return column >= 0 && segment.rasters(column, new int[0]) != null;
  }

  @Override
  public Raster[] rasters() {
    if (isLoaded() || !hasRasters()) {
      return null;
    }
    DistinctRows distinct = DistinctRows.of(rows);
    Raster[] each = segment.rasters(column, distinct.values());
    Raster[] views = new Raster[rows.length];
    for (int i = 0; i < views.length; i++) {
      views[i] = distinct.positions()[i] < 0 ? null : each[distinct.positions()[i]];
    }
    return views;
  }

  private boolean hasShapes() {
    return isTiled() && !segment.onlyPoints();
  }

  private Vector loadRowIds() {
    long[] ids = new long[rows.length];
    boolean[] nulls = leastRow() < 0 ? new boolean[rows.length] : null;
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] < 0) {
        nulls[i] = true;
      } else {
        ids[i] = segment.rowId(rows[i]);
      }
    }
    return new LongVector(ids, nulls);
  }

  /**
   * A large shape that could not be cut into fragments is the same object in every batch, as a
   * giant is, so that functions keep its index.
   */
  private boolean isLarge(int row) {
    return segment.form(row) == SpatialForm.GIANT || segment.shapeBytes(row) > LARGE_SHAPE_BYTES;
  }

  private Object deferred(int row) {
    if (segment.form(row) == SpatialForm.GIANT) {
      return table.deferred(segment, row);
    }
    return isLarge(row) ? table.whole(segment, row) : table.derived(segment).outlined(row);
  }

  /**
   * Decodes each shape once, however often a join has repeated it.
   *
   * @param known gives what stands for a row, or null if it is to be decoded
   */
  private Vector loadShapes(IntFunction<Object> known) {
    DistinctRows distinct = DistinctRows.of(rows);
    int[] unknown = distinct.values().clone();
    Object[] standIns = new Object[unknown.length];
    for (int i = 0; i < unknown.length; i++) {
      standIns[i] = known.apply(unknown[i]);
      unknown[i] = standIns[i] == null ? unknown[i] : -1;
    }
    Object[] shapes = ((ObjectVector) segment.read(column, unknown).flat()).values();
    for (int i = 0; i < shapes.length; i++) {
      shapes[i] = standIns[i] == null ? shapes[i] : standIns[i];
    }
    return new DictionaryVector(new ObjectVector(shapes), distinct.positions());
  }
}
