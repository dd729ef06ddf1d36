package org.geoquilt.scan;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/**
 * A secondary index, built on demand: a <em>chunk</em> of a segment's rows, in the curve order of
 * another spatial column than the tiled one. It poses as a segment of points that is tiled by that
 * column, so runtime filters, join indexes and pre-aggregation serve it unchanged. It holds only
 * row numbers and boxes, and reads every value from the segment.
 *
 * <p>The plain points come first. The other rows follow, in the order of their centres: they have
 * their boxes in {@link #runBounds}, but no key, and read as points that have no place.
 */
final class SecondaryIndex implements Segment {
  /** The unit of building and of eviction. */
  static final int CHUNK_ROWS = 1 << 18;

  /** The cache must not keep the segment alive. Whoever uses this holds it. */
  private final WeakReference<Segment> segment;

  private final int column;

  /** The segment's row for each of these. */
  final int[] origins;

  /** How many are plain points. */
  final int points;

  private final long[] runKeys;
  private final float[] runBounds;
  private final Set<Integer> srids = new HashSet<>();
  private boolean hasShapes;

  private record CacheKey(int column, int chunk) {}

  static SecondaryIndex of(Segment segment, int column, int chunk, TaskContext context) {
    return context
        .memory()
        .cache()
        .value(
            segment,
            new CacheKey(column, chunk),
            () -> new SecondaryIndex(segment, column, chunk * CHUNK_ROWS, context::checkpoint),
            index -> 4L * index.rows() + 32L * index.runKeys.length);
  }

  private SecondaryIndex(Segment base, int column, int first, Runnable checkpoint) {
    segment = new WeakReference<>(base);
    this.column = column;
    int count = Math.min(CHUNK_ROWS, base.rows() - first);
    long[] keys = new long[count];
    float[] boxes = new float[4 * count];
    int step = Math.clamp((1 << 20) / (1 + base.meanBytes(column)), 1, Batch.TARGET_ROWS);
    for (int from = 0; from < count; from += step) {
      checkpoint.run();
      measure(
          RowNumbers.range(first + from, first + Math.min(count, from + step)), from, keys, boxes);
    }
    origins = RowNumbers.range(0, count);
    LongArrays.radixSortIndirect(origins, keys, true);
    points = (int) Arrays.stream(keys).filter(key -> key < Grid.KEY_LIMIT).count();
    runKeys = new long[Math.ceilDiv(count, RUN_ROWS)];
    runBounds = new float[4 * runKeys.length];
    for (int row = 0; row < count; row++) {
      int run = row / RUN_ROWS;
      boolean starts = row % RUN_ROWS == 0;
      runKeys[run] = starts ? keys[origins[row]] : runKeys[run];
      for (int side = 0; side < 4; side++) {
        float own = boxes[4 * origins[row] + side];
        float others = starts ? own : runBounds[4 * run + side];
        runBounds[4 * run + side] = side < 2 ? Math.min(own, others) : Math.max(own, others);
      }
      origins[row] += first;
    }
  }

  /** Writes the sort keys and the boxes of some of the segment's rows, from a position on. */
  private void measure(int[] rows, int at, long[] keys, float[] boxes) {
    PointColumn plain = base().plainPoints(column, rows);
    Vector shapes = plain == null ? base().read(column, rows) : null;
    if (plain != null) {
      srids.add(plain.srid());
    }
    for (int i = 0; i < rows.length; i++) {
      Box box =
          plain != null
              ? new Box(plain.x()[i], plain.y()[i], plain.x()[i], plain.y()[i])
              : note((Geometry) shapes.get(i));
      boolean point = plain != null || isPlain(shapes.get(i));
      keys[at + i] =
          point
              ? Grid.key(box.minX(), box.minY())
              : Grid.KEY_LIMIT + (box.isEmpty() ? 0 : Grid.keyOfCentre(box));
      PackedRTree.setLeaf(boxes, at + i, box.minX(), box.minY(), box.maxX(), box.maxY());
    }
  }

  private Box note(Geometry shape) {
    if (shape == null || shape.isEmpty()) {
      return Box.EMPTY;
    }
    srids.add(shape.getSRID());
    hasShapes |= !isPlain(shape);
    Box box = Box.of(shape);
    return box.intersects(box) ? box : Box.EVERYWHERE;
  }

  private static boolean isPlain(Object shape) {
    return shape instanceof Point point
        && !point.isEmpty()
        && Dimensions.of(point) == Dimensions.XY
        && Double.isFinite(point.getX() + point.getY());
  }

  /** Whether a row that has a place is not a plain point. */
  boolean hasShapes() {
    return hasShapes;
  }

  private Segment base() {
    return Objects.requireNonNull(segment.get());
  }

  @Override
  public boolean isClosed() {
    Segment base = segment.get();
    return base == null || base.isClosed();
  }

  @Override
  public long part() {
    return base().part();
  }

  @Override
  public KeyRanges coverage() {
    return KeyRanges.NONE;
  }

  @Override
  public int rows() {
    return origins.length;
  }

  @Override
  public int tiledColumn() {
    return column;
  }

  @Override
  public int firstRowFrom(long key) {
    int run = 0;
    for (int end = runKeys.length; run < end; ) {
      int middle = (run + end) >>> 1;
      if (runKeys[middle] < key) {
        run = middle + 1;
      } else {
        end = middle;
      }
    }
    if (run == 0) {
      return 0;
    }
    int[] rows = RowNumbers.range((run - 1) * RUN_ROWS, Math.min(points, run * RUN_ROWS));
    return rows[0] + (int) Arrays.stream(keys(rows)).filter(each -> each < key).count();
  }

  private long[] keys(int[] rows) {
    double[] x = new double[rows.length];
    double[] y = new double[rows.length];
    readPoints(rows, x, y);
    long[] keys = new long[rows.length];
    Arrays.setAll(keys, i -> Double.isNaN(x[i]) ? Grid.KEY_LIMIT - 1 : Grid.key(x[i], y[i]));
    return keys;
  }

  @Override
  public long rowId(int row) {
    return base().rowId(origins[row]);
  }

  @Override
  public long homeKey(int row) {
    return keys(new int[] {row})[0];
  }

  @Override
  public SpatialForm form(int row) {
    return row < points ? SpatialForm.POINT : SpatialForm.PLACELESS;
  }

  @Override
  public Set<Integer> srids() {
    return srids;
  }

  @Override
  public boolean onlyPoints() {
    return true;
  }

  @Override
  public Vector read(int other, int[] rows) {
    return base().read(other, RowNumbers.take(origins, rows));
  }

  @Override
  public Map<Integer, UnreadValue> longValues(int other, int[] rows, long bytes) {
    return base().longValues(other, RowNumbers.take(origins, rows), bytes);
  }

  @Override
  public boolean mayHavePlainPoints(int other) {
    return false;
  }

  @Override
  public PointColumn plainPoints(int other, int[] rows) {
    return null;
  }

  @Override
  public boolean mayHaveNulls(int other) {
    return base().mayHaveNulls(other);
  }

  @Override
  public PackedColumn packed(int other) {
    return null;
  }

  @Override
  public void readPoints(int[] rows, double[] x, double[] y) {
    int[] stored = new int[rows.length];
    Arrays.setAll(stored, i -> rows[i] < 0 || rows[i] >= points ? -1 : origins[rows[i]]);
    PointColumn plain = base().plainPoints(column, stored);
    if (plain != null) {
      System.arraycopy(plain.x(), 0, x, 0, rows.length);
      System.arraycopy(plain.y(), 0, y, 0, rows.length);
      return;
    }
    Vector shapes = base().read(column, stored);
    for (int i = 0; i < rows.length; i++) {
      Point point = (Point) shapes.get(i);
      x[i] = point == null ? Double.NaN : point.getX();
      y[i] = point == null ? Double.NaN : point.getY();
    }
  }

  @Override
  public void readBoxes(int from, int to, double[] boxes) {
    double[] x = new double[to - from];
    double[] y = new double[x.length];
    readPoints(RowNumbers.range(from, to), x, y);
    for (int i = 0; i < x.length; i++) {
      Box box = Double.isNaN(x[i]) ? Box.EMPTY : new Box(x[i], y[i], x[i], y[i]);
      boxes[4 * i] = box.minX();
      boxes[4 * i + 1] = box.minY();
      boxes[4 * i + 2] = box.maxX();
      boxes[4 * i + 3] = box.maxY();
    }
  }

  @Override
  public float[] runBounds() {
    return runBounds;
  }

  @Override
  public long shapeBytes(int row) {
    return 0;
  }

  @Override
  public long meanBytes(int other) {
    return base().meanBytes(other);
  }

  /** Its rows are not adjacent in the base, so this is only an estimate. */
  @Override
  public long bytesBetween(int other, int from, int to) {
    return meanBytes(other) * (to - from);
  }

  @Override
  public MemorySegment wkb(int row) {
    throw noShapes();
  }

  @Override
  public List<Fragment> fragments(int row) {
    throw noShapes();
  }

  @Override
  public KeyRanges footprint(int row) {
    throw noShapes();
  }

  private static IllegalStateException noShapes() {
    return new IllegalStateException("a secondary index has only points");
  }
}
