package org.geoquilt.storage.format;

import static org.geoquilt.storage.format.SegmentFields.FORM;
import static org.geoquilt.storage.format.SegmentFields.SRID;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.Segment;

/**
 * A masked view of a segment: those of its rows that are alike. Points are apart from other shapes,
 * and each from those that have an unusual SRID, so there are at most four. Rows that have no place
 * go with the largest. See journal/odd-rows.md.
 */
final class Stratum implements Segment {
  private final SegmentFile file;
  private final boolean onlyPoints;
  private final Set<Integer> srids;
  private final int ownRows;
  private final BitSet foreign;
  private final BitSet groups = new BitSet();

  /** The rows of one stratum, as they are found. */
  private static final class Members {
    final boolean points;
    final BitSet rows = new BitSet();
    final Set<Integer> srids = new HashSet<>();
    long lastSrid = Long.MIN_VALUE;

    Members(boolean points) {
      this.points = points;
    }

    void add(int row, long srid) {
      rows.set(row);
      if (srid != lastSrid) {
        lastSrid = srid;
        srids.add((int) srid);
      }
    }
  }

  private interface RowVisitor {
    void visit(int row, long form, long srid);
  }

  private Stratum(SegmentFile file, Members members) {
    this.file = file;
    onlyPoints = members.points;
    srids = Set.copyOf(members.srids);
    for (int row = members.rows.nextSetBit(0); row >= 0; ) {
      groups.set(row / GROUP_ROWS);
      row = members.rows.nextSetBit((int) Math.min(file.rows(), (row | GROUP_ROWS - 1) + 1L));
    }
    ownRows = members.rows.cardinality();
    members.rows.flip(0, file.rows());
    foreign = BitSet.valueOf(members.rows.toLongArray());
  }

  /** Reads no row of a file whose footer shows that all are alike. */
  static List<Segment> divide(SegmentFile file) {
    boolean oneForm =
        file.onlyPoints() || file.fields().number(FORM).least() > SpatialForm.POINT.code();
    if (oneForm && file.srids().size() == 1) {
      return List.of(file);
    }
    long usual = usualSrid(file);
    Members[] kinds = {
      new Members(true), new Members(true), new Members(false), new Members(false)
    };
    BitSet placeless = new BitSet();
    visit(
        file,
        (row, form, srid) -> {
          if (form == SpatialForm.PLACELESS.code()) {
            placeless.set(row);
          } else {
            kinds[(form == SpatialForm.POINT.code() ? 0 : 2) + (srid == usual ? 0 : 1)].add(
                row, srid);
          }
        });
    List<Members> found = new ArrayList<>(List.of(kinds));
    found.removeIf(members -> members.rows.isEmpty());
    if (found.isEmpty()) {
      return List.of(file);
    }
    found.sort(Comparator.comparingInt(members -> -members.rows.cardinality()));
    found.getFirst().rows.or(placeless);
    return found.stream().<Segment>map(members -> new Stratum(file, members)).toList();
  }

  /** Boyer and Moore's majority vote. If no SRID has a majority, it matters little which wins. */
  private static long usualSrid(SegmentFile file) {
    if (file.srids().size() == 1) {
      return file.srids().iterator().next();
    }
    long[] leader = new long[1];
    int[] lead = new int[1];
    visit(
        file,
        (_, form, srid) -> {
          if (form != SpatialForm.PLACELESS.code()) {
            leader[0] = lead[0] == 0 ? srid : leader[0];
            lead[0] += srid == leader[0] ? 1 : -1;
          }
        });
    return leader[0];
  }

  private static void visit(SegmentFile file, RowVisitor visitor) {
    long[] forms = new long[Math.min(file.rows(), Numbers.CHUNK)];
    long[] srids = new long[forms.length];
    for (int from = 0, count; from < file.rows(); from += count) {
      count = Math.min(forms.length, file.rows() - from);
      file.fields().number(FORM).copy(from, from + count, forms, 0);
      file.fields().number(SRID).copy(from, from + count, srids, 0);
      for (int i = 0; i < count; i++) {
        visitor.visit(from + i, forms[i], srids[i]);
      }
    }
  }

  @Override
  public BitSet foreignRows() {
    return foreign;
  }

  @Override
  public int ownRows() {
    return ownRows;
  }

  @Override
  public BitSet occupiedGroups() {
    return groups;
  }

  @Override
  public SpatialForm form(int row) {
    return foreign.get(row) ? SpatialForm.PLACELESS : file.form(row);
  }

  @Override
  public Set<Integer> srids() {
    return srids;
  }

  @Override
  public boolean onlyPoints() {
    return onlyPoints;
  }

  @Override
  public void readBoxes(int from, int to, double[] boxes) {
    file.readBoxes(from, to, boxes);
    for (int row = from; row < to; row++) {
      if (foreign.get(row)) {
        int at = 4 * (row - from);
        boxes[at] = boxes[at + 1] = Double.POSITIVE_INFINITY;
        boxes[at + 2] = boxes[at + 3] = Double.NEGATIVE_INFINITY;
      }
    }
  }

  /** Only the runs that it shares with another stratum are measured again. */
  @Override
  public float[] runBounds() {
    float[] bounds = file.runBounds().clone();
    double[] boxes = new double[4 * RUN_ROWS];
    for (int row = foreign.nextSetBit(0); row >= 0; ) {
      int from = row - row % RUN_ROWS;
      int count = Math.min(RUN_ROWS, rows() - from);
      Box own = Box.EMPTY;
      if (groups.get(row / GROUP_ROWS)) {
        readBoxes(from, from + count, boxes);
        for (int at = 0; at < 4 * count; at += 4) {
          own = own.union(new Box(boxes[at], boxes[at + 1], boxes[at + 2], boxes[at + 3]));
        }
      }
      PackedRTree.setLeaf(bounds, row / RUN_ROWS, own.minX(), own.minY(), own.maxX(), own.maxY());
      row = foreign.nextSetBit(from + count);
    }
    return bounds;
  }

  @Override
  public boolean isClosed() {
    return file.isClosed();
  }

  @Override
  public long part() {
    return file.part();
  }

  @Override
  public KeyRanges coverage() {
    return file.coverage();
  }

  @Override
  public int rows() {
    return file.rows();
  }

  @Override
  public int tiledColumn() {
    return file.tiledColumn();
  }

  @Override
  public int firstRowFrom(long key) {
    return file.firstRowFrom(key);
  }

  @Override
  public long leastRowId() {
    return file.leastRowId();
  }

  @Override
  public long greatestRowId() {
    return file.greatestRowId();
  }

  @Override
  public long rowId(int row) {
    return file.rowId(row);
  }

  @Override
  public long homeKey(int row) {
    return file.homeKey(row);
  }

  @Override
  public Vector read(int column, int[] rows) {
    return file.read(column, rows);
  }

  @Override
  public Map<Integer, UnreadValue> longValues(int column, int[] rows, long bytes) {
    return file.longValues(column, rows, bytes);
  }

  @Override
  public Raster[] rasters(int column, int[] rows) {
    return file.rasters(column, rows);
  }

  @Override
  public boolean mayHavePlainPoints(int column) {
    return file.mayHavePlainPoints(column);
  }

  @Override
  public PointColumn plainPoints(int column, int[] rows) {
    return file.plainPoints(column, rows);
  }

  @Override
  public boolean mayHaveNulls(int column) {
    return file.mayHaveNulls(column);
  }

  @Override
  public PackedColumn packed(int column) {
    return file.packed(column);
  }

  @Override
  public void readOrdinates(int[] rows, int axis, double[] values) {
    file.readOrdinates(rows, axis, values);
  }

  @Override
  public void readPoints(int[] rows, double[] x, double[] y) {
    file.readPoints(rows, x, y);
  }

  @Override
  public MemorySegment wkb(int row) {
    return file.wkb(row);
  }

  @Override
  public long rasterBytes(int row) {
    return file.rasterBytes(row);
  }

  @Override
  public long shapeBytes(int row) {
    return file.shapeBytes(row);
  }

  @Override
  public long meanBytes(int column) {
    return file.meanBytes(column);
  }

  @Override
  public long bytesBetween(int column, int from, int to) {
    return file.bytesBetween(column, from, to);
  }

  @Override
  public List<Fragment> fragments(int row) {
    return file.fragments(row);
  }

  @Override
  public KeyRanges footprint(int row) {
    return file.footprint(row);
  }
}
