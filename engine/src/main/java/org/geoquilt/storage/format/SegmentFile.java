package org.geoquilt.storage.format;

import static com.google.common.base.Preconditions.checkState;
import static org.geoquilt.storage.format.Blocks.FLOAT;
import static org.geoquilt.storage.format.Blocks.LONG;
import static org.geoquilt.storage.format.SegmentFields.FORM;
import static org.geoquilt.storage.format.SegmentFields.FRAGMENTS;
import static org.geoquilt.storage.format.SegmentFields.HOME_KEY;
import static org.geoquilt.storage.format.SegmentFields.MAX_X;
import static org.geoquilt.storage.format.SegmentFields.MAX_Y;
import static org.geoquilt.storage.format.SegmentFields.MIN_X;
import static org.geoquilt.storage.format.SegmentFields.MIN_Y;
import static org.geoquilt.storage.format.SegmentFields.ROW_ID;
import static org.geoquilt.storage.format.SegmentFields.SHAPE;
import static org.geoquilt.storage.format.SegmentFields.SRID;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.lang.foreign.MemorySegment;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.plan.Scan;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.buffer.BlockSource;
import org.locationtech.jts.geom.Geometry;

/** A segment, read from the bytes of its file. See {@link Blocks} for the format. */
public final class SegmentFile implements Segment {
  private static final SpatialForm[] FORMS =
      Arrays.stream(SpatialForm.values())
          .sorted(Comparator.comparingInt(SpatialForm::code))
          .toArray(SpatialForm[]::new);

  private final Blocks blocks;
  private final SegmentDescriptor descriptor;
  private final SegmentSchema schema;
  private final int placing;
  private final int storedColumns;
  private final PackedNumbers[] numbers;
  private final PackedBlobs[] blobs;
  private final PackedNumbers runKeys;
  private final SegmentFields fields;
  private final boolean onlyPoints;
  private final ColumnReader[] columns;
  private final Supplier<List<Segment>> strata = Suppliers.memoize(() -> Stratum.divide(this));
  private volatile SoftReference<float[]> runBounds = new SoftReference<>(null);

  private volatile boolean closed;

  public SegmentFile(MemorySegment bytes, String name) {
    this(new BlockSource.InMemory(bytes), name);
  }

  public SegmentFile(BlockSource source, String name) {
    this(new Blocks(source, name));
  }

  public SegmentFile(Blocks blocks) {
    this(blocks, Integer.MAX_VALUE, List.of());
  }

  /**
   * Reads the segment as if it had only so many of its table's columns, and then some with one
   * value each: that of a segment with one row and one column.
   */
  public SegmentFile(Blocks blocks, int keptColumns, List<SegmentFile> constants) {
    this.blocks = blocks;
    descriptor = SegmentDescriptor.of(blocks);
    int rows = descriptor.rows();
    List<Type> types = new ArrayList<>(descriptor.schema().types());
    List<PackedNumbers> allNumbers =
        new ArrayList<>(
            Lists.transform(
                descriptor.numbers(), packing -> new PackedNumbers(blocks, packing, rows)));
    List<PackedBlobs> allBlobs =
        new ArrayList<>(
            Lists.transform(descriptor.blobs(), packing -> new PackedBlobs(blocks, packing, rows)));
    int inFile = descriptor.schema().ofTable().types().size();
    for (int column = 0; column < inFile; column++) {
      // Earlier releases gave serial numbers that span over 2^63 false bounds, which merges have
      // passed on. Nothing tells those from true ones, but they all belong to whole lanes.
      if (types.get(column) == Type.BIGINT) {
        int field = SegmentFields.values(column);
        NumberPacking believed = descriptor.numbers().get(field).unboundedIfWhole();
        allNumbers.set(field, new PackedNumbers(blocks, believed, rows));
      }
    }
    storedColumns = Math.min(keptColumns, inFile);
    types.subList(storedColumns, inFile).clear();
    allNumbers.subList(SegmentFields.nulls(storedColumns), SegmentFields.nulls(inFile)).clear();
    allBlobs.subList(SegmentFields.objects(storedColumns), SegmentFields.objects(inFile)).clear();
    for (SegmentFile constant : constants) {
      // The column of versions stays the last.
      int column = types.size() - (descriptor.schema().layer().isPresent() ? 1 : 0);
      types.add(column, constant.schema.types().getFirst());
      allNumbers.add(
          SegmentFields.nulls(column), constant.numbers[SegmentFields.nulls(0)].repeated(rows));
      allNumbers.add(
          SegmentFields.values(column), constant.numbers[SegmentFields.values(0)].repeated(rows));
      allBlobs.add(
          SegmentFields.objects(column), constant.blobs[SegmentFields.objects(0)].repeated(rows));
    }
    SegmentSchema stored = descriptor.schema();
    schema =
        new SegmentSchema(
            types, stored.tiled(), stored.layer(), stored.writtenSince(), stored.ids());
    placing = schema.placing();
    numbers = allNumbers.toArray(PackedNumbers[]::new);
    blobs = allBlobs.toArray(PackedBlobs[]::new);
    runKeys = new PackedNumbers(blocks, descriptor.runKeys(), descriptor.runs());
    onlyPoints = new SegmentFields(List.of(numbers), List.of(blobs)).onlyPoints();
    if (onlyPoints) {
      numbers[MAX_X] = numbers[MIN_X];
      numbers[MAX_Y] = numbers[MIN_Y];
    }
    List<Numbers> all = new ArrayList<>(List.of(numbers));
    all.set(HOME_KEY, new HomeKeys());
    fields = new SegmentFields(all, List.of(blobs));
    // The versions get no reader, so they cannot pass for a column that the segment lacks.
    columns = new ColumnReader[storedColumns + constants.size()];
    Arrays.setAll(columns, this::reader);
  }

  /** Release 0.3 could erase an added column's default from the catalog, beside an append. */
  private ColumnReader columnAt(int column) {
    if (column >= columns.length) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "some rows were stored without column %d of their table, and its default is lost"
              .formatted(column + 1),
          "Release 0.3 lost it after system.append. The other columns can be read. Drop this one, or bring back an earlier version with system.restore_table.",
          null);
    }
    return columns[column];
  }

  private ColumnReader reader(int column) {
    return new ColumnReader(
        schema().types().get(column),
        numbers[SegmentFields.nulls(column)],
        numbers[SegmentFields.values(column)],
        blobs[SegmentFields.objects(column)]);
  }

  private final class HomeKeys implements Numbers {
    @Override
    public long least() {
      return 0;
    }

    @Override
    public long greatest() {
      return Grid.KEY_LIMIT;
    }

    @Override
    public long get(int row) {
      return homeKey(row);
    }

    @Override
    public void copy(int from, int to, long[] values, int at) {
      if (!onlyPoints) {
        numbers[HOME_KEY].copy(from, to, values, at);
        return;
      }
      long[] x = new long[to - from];
      long[] y = new long[to - from];
      numbers[MIN_X].copy(from, to, x, 0);
      numbers[MIN_Y].copy(from, to, y, 0);
      numbers[ROW_ID].copy(from, to, values, at);
      for (int i = 0; i < x.length; i++) {
        values[at + i] =
            keyOfPoint(
                Double.longBitsToDouble(x[i]), Double.longBitsToDouble(y[i]), values[at + i]);
      }
    }
  }

  public Blocks blocks() {
    return blocks;
  }

  public SegmentFields fields() {
    return fields;
  }

  /**
   * The version at which each row came to its table. Only the segment of a merged layer has them.
   */
  public Numbers versions() {
    checkState(schema().layer().isPresent(), "a load's segment has no versions");
    return numbers[SegmentFields.values(schema().types().size() - 1)];
  }

  /** Returns how many of the table's columns are read from the file. */
  public int storedColumns() {
    return storedColumns;
  }

  public SegmentSchema schema() {
    return schema;
  }

  @Override
  public List<Segment> strata() {
    return strata.get();
  }

  public void markClosed() {
    closed = true;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public long part() {
    return descriptor.part().id();
  }

  public PartIdentity identity() {
    return descriptor.part();
  }

  @Override
  public KeyRanges coverage() {
    return descriptor.coverage();
  }

  @Override
  public int tiledColumn() {
    return placing;
  }

  @Override
  public int rows() {
    return descriptor.rows();
  }

  @Override
  public int firstRowFrom(long key) {
    int run = firstFrom(key, 0, descriptor.runs(), runKeys);
    return run == 0
        ? 0
        : firstFrom(
            key,
            (run - 1) * RUN_ROWS + 1,
            Math.min(run * RUN_ROWS, rows()),
            fields.number(HOME_KEY));
  }

  /** The home key of a run's first row. */
  public long runKey(int run) {
    return runKeys.get(run);
  }

  private static int firstFrom(long key, int from, int to, Numbers ascending) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (ascending.get(middle) < key) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  @Override
  public long leastRowId() {
    return numbers[ROW_ID].least();
  }

  @Override
  public long greatestRowId() {
    return numbers[ROW_ID].greatest();
  }

  @Override
  public long rowId(int row) {
    return numbers[ROW_ID].get(row);
  }

  @Override
  public long homeKey(int row) {
    return onlyPoints
        ? keyOfPoint(numbers[MIN_X].getDouble(row), numbers[MIN_Y].getDouble(row), rowId(row))
        : numbers[HOME_KEY].get(row);
  }

  /** The home key of a point, or of a placeless row. */
  public static long keyOfPoint(double x, double y, long rowId) {
    return Double.isNaN(x) ? Grid.placelessKey(rowId) : Grid.key(x, y, rowId);
  }

  @Override
  public SpatialForm form(int row) {
    long form = numbers[FORM].get(row);
    if (form < 0 || form >= FORMS.length) {
      throw blocks.corruption("a row has no form");
    }
    return FORMS[(int) form];
  }

  @Override
  public Set<Integer> srids() {
    int least = (int) numbers[SRID].least();
    int greatest = (int) numbers[SRID].greatest();
    return least == greatest ? Set.of(least) : Set.of(least, greatest);
  }

  @Override
  public boolean onlyPoints() {
    return onlyPoints;
  }

  @Override
  public Vector read(int column, int[] rows) {
    if (column != placing) {
      return columnAt(column).read(rows);
    }
    Object[] geometries = new Object[rows.length];
    HeapGuard guard = new HeapGuard();
    for (int i = 0; i < rows.length; i++) {
      if (i > 0 && rows[i] == rows[i - 1]) {
        geometries[i] = geometries[i - 1];
      } else if (rows[i] >= 0) {
        geometries[i] = geometry(rows[i]);
        guard.took(HeapSize.ofValue(geometries[i]));
      }
    }
    return new ObjectVector(geometries);
  }

  private Geometry geometry(int row) {
    if (!blobs[SHAPE].isBlank() && shapeBytes(row) > 0) {
      return Ewkb.readStored(blobs[SHAPE].copy(row));
    }
    return form(row) != SpatialForm.POINT
        ? null
        : Geometries.point(
            numbers[MIN_X].getDouble(row),
            numbers[MIN_Y].getDouble(row),
            (int) numbers[SRID].get(row));
  }

  @Override
  public Map<Integer, UnreadValue> longValues(int column, int[] rows, long bytes) {
    return column == placing
        ? blobs[SHAPE].longValues(Type.GEOMETRY, rows, bytes)
        : columnAt(column).longValues(rows, bytes);
  }

  @Override
  public Raster[] rasters(int column, int[] rows) {
    return column == placing ? null : columnAt(column).rasters(rows);
  }

  @Override
  public boolean mayHavePlainPoints(int column) {
    return column != placing
        && schema().types().get(column).isSpatial()
        && blobs[SegmentFields.objects(column)].ids() == null
        && blobs[SegmentFields.objects(column)].bytes() <= (long) PlainPoints.BYTES * rows();
  }

  @Override
  public PointColumn plainPoints(int column, int[] rows) {
    return mayHavePlainPoints(column)
        ? PlainPoints.read(blobs[SegmentFields.objects(column)], rows)
        : null;
  }

  @Override
  public boolean mayHaveNulls(int column) {
    // The rows that have no place come first.
    return column == tiledColumn()
        ? rows() > 0 && Grid.mayBePlaceless(homeKey(0))
        : numbers[SegmentFields.nulls(column)].greatest() != 0;
  }

  @Override
  public PackedColumn packed(int column) {
    return column == tiledColumn() ? null : columnAt(column).packed;
  }

  @Override
  public void readOrdinates(int[] rows, int axis, double[] values) {
    numbers[axis == 0 ? MIN_X : MIN_Y].readDoubles(RowSelection.of(rows), values);
  }

  @Override
  public void readPoints(int[] rows, double[] x, double[] y) {
    RowSelection selection = RowSelection.of(rows);
    numbers[MIN_X].readDoubles(selection, x);
    numbers[MIN_Y].readDoubles(selection, y);
  }

  @Override
  public void readBoxes(int from, int to, double[] boxes) {
    for (int side = 0; side < 4; side++) {
      numbers[MIN_X + side].readDoubles(from, to, boxes, side, 4);
    }
    if (numbers[FORM].least() == SpatialForm.PLACELESS.code()) {
      for (int at = 0; at < 4 * (to - from); at += 4) {
        if (Double.isNaN(boxes[at])) {
          Arrays.fill(boxes, at, at + 2, Double.POSITIVE_INFINITY);
          Arrays.fill(boxes, at + 2, at + 4, Double.NEGATIVE_INFINITY);
        }
      }
    }
  }

  @Override
  public float[] runBounds() {
    float[] bounds = runBounds.get();
    if (bounds == null) {
      bounds = readRunBounds();
      runBounds = new SoftReference<>(bounds);
    }
    return bounds;
  }

  private float[] readRunBounds() {
    float[] bounds = new float[4 * descriptor.runs()];
    blocks.copy(
        descriptor.runBounds(),
        Float.BYTES,
        bounds.length,
        (page, start, at, n) -> MemorySegment.copy(page, FLOAT, start, bounds, at, n));
    return bounds;
  }

  @Override
  public long meanBytes(int column) {
    return column == placing ? 0 : columnAt(column).heldBytes() / Math.max(1, rows());
  }

  @Override
  public long bytesBetween(int column, int from, int to) {
    return column == placing ? 0 : columnAt(column).bytesBetween(from, to);
  }

  @Override
  public long rasterBytes(int row) {
    return placing == Scan.HULL ? blobs[SegmentFields.objects(schema.tiled())].length(row) : 0;
  }

  @Override
  public long shapeBytes(int row) {
    return blobs[SHAPE].length(row);
  }

  @Override
  public MemorySegment wkb(int row) {
    return blobs[SHAPE].get(row);
  }

  @Override
  public KeyRanges footprint(int row) {
    MemorySegment bounds = blobs[SegmentFields.FOOTPRINT].get(row);
    try {
      return new KeyRanges(bounds.toArray(LONG));
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw blocks.corruption("a giant's footprint is malformed");
    }
  }

  @Override
  public List<Fragment> fragments(int row) {
    MemorySegment fragments = blobs[FRAGMENTS].get(row);
    try {
      return FragmentCodec.decode(fragments);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw blocks.corruption("a giant's fragments are malformed");
    }
  }
}
