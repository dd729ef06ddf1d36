package org.geoquilt.scan;

import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.GeodesicShape;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.Outline;
import org.geoquilt.geometry.OutlinedShape;
import org.geoquilt.geometry.PartialGiant.LongEdges;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/** Prepared geometries and absent rows of one segment, read through the worker's cache. */
public record DerivedData(Segment segment, DerivedDataCache cache) {
  /** Shapes smaller than this are as quick to read again as to look up. */
  private static final int LEAST_BYTES_TO_KEEP = 512;

  /** The rows of fewer ranges are as quick to search for again. A window has so few. */
  private static final int LEAST_RANGES_TO_KEEP = 8;

  /**
   * In degrees. A shape whose box bounds its bulge so closely is not read to find a better bound.
   */
  private static final double NEGLIGIBLE_BULGE = 1e-4;

  /** Of a giant, as much as the segment holds. Null for a collection. */
  public PreparedShape shape(int row, Box box) {
    SpatialForm form = segment.form(row);
    if (form == SpatialForm.POINT) {
      return PreparedShape.of(geometry(row));
    }
    return form == SpatialForm.GIANT || segment.shapeBytes(row) >= LEAST_BYTES_TO_KEEP
        ? cache.rowValue(segment, row, () -> prepare(row, form, box), PreparedShape::heapBytes)
        : prepare(row, form, box);
  }

  private PreparedShape prepare(int row, SpatialForm form, Box box) {
    if (form == SpatialForm.GIANT) {
      return PreparedShape.of(segment.fragments(row), box);
    }
    Fragment whole = EdgeChains.of(segment.wkb(row));
    return whole == null ? null : PreparedShape.of(List.of(whole), box);
  }

  /** Of a row that is not a giant. Null for a collection on the plane. */
  IndexedShape indexed(int row, Metric metric) {
    if (!metric.isGeodesic()) {
      return IndexedShape.onPlane(shape(row, SegmentIndex.box(segment, row)));
    }
    Supplier<IndexedShape> make = () -> IndexedShape.of(geometry(row), metric);
    return segment.form(row) == SpatialForm.POINT || segment.shapeBytes(row) < LEAST_BYTES_TO_KEEP
        ? make.get()
        : cache.rowValue(segment, new OnGlobe(row), make, IndexedShape::heapBytes);
  }

  /** Of a giant's fragments here. */
  GeodesicShape arcs(int row, Box box) {
    return cache.rowValue(
        segment,
        new OnGlobe(row),
        () -> GeodesicShape.ofEdges(shape(row, box)),
        GeodesicShape::heapBytes);
  }

  private record OnGlobe(int row) {}

  /**
   * Returns a row that is no giant unread, or null unless it has an outline that is worth keeping.
   */
  OutlinedShape outlined(int row) {
    Outline outline =
        segment.form(row) != SpatialForm.ORDINARY || segment.shapeBytes(row) < LEAST_BYTES_TO_KEEP
            ? null
            : cache.rowValue(segment, new Outlined(row), () -> outline(row), Outline::heapBytes);
    return outline == null
        ? null
        : new OutlinedShape(outline, Suppliers.memoize(() -> geometry(row)));
  }

  private Outline outline(int row) {
    Geometry shape = geometry(row);
    return shape.getNumPoints() <= Presence.ORDINARY_VERTICES
            && Dimensions.of(shape) == Dimensions.XY
        ? Outline.of(shape)
        : null;
  }

  private record Outlined(int row) {}

  private Geometry geometry(int row) {
    return (Geometry) segment.read(segment.tiledColumn(), new int[] {row}).get(0);
  }

  /**
   * How far a shape's arcs stray from its edges.
   *
   * @param bulge in degrees; if it is {@link Geodesy#UNBOUNDED} no edges are given
   */
  public record Straying(double bulge, LongEdges edges) {}

  /** The shapes with their home here that have an edge which strays more than so many degrees. */
  public Map<Integer, Straying> straying(double bulge) {
    return cache.value(
        segment,
        new Straying(bulge, LongEdges.NONE),
        () -> findStraying(bulge),
        rows ->
            rows.values().stream().mapToLong(each -> 128 + 8L * each.edges.ends().length).sum());
  }

  private Map<Integer, Straying> findStraying(double least) {
    Map<Integer, Straying> found = new HashMap<>();
    for (int row = 0; row < segment.rows(); row++) {
      Checkpoint.poll();
      Box box = SegmentIndex.box(segment, row);
      if (!box.isEmpty()
          && (Geodesy.bulge(box, box.margin()) > least || mayLeaveItsBox(segment, row))
          && segment.coverage().contains(segment.homeKey(row))) {
        Geometry shape = geometry(row);
        double bulge = Geodesy.storedBulge(shape, segment.form(row));
        boolean bounded = bulge < Geodesy.UNBOUNDED;
        LongEdges edges = bounded && bulge > least ? LongEdges.of(shape, least) : LongEdges.NONE;
        if (!bounded || !edges.isEmpty()) {
          found.put(row, new Straying(bulge, edges));
        }
      }
    }
    return found;
  }

  /** Returns at least the {@link Geodesy#bulge} of every shape in the segment but the giants. */
  public double greatestBulge() {
    return cache.value(segment, Straying.class, this::findGreatestBulge, _ -> Double.BYTES);
  }

  private double findGreatestBulge() {
    double greatest = 0;
    for (int row = 0; row < segment.rows() && greatest < Geodesy.UNBOUNDED; row++) {
      Checkpoint.poll();
      Box box = SegmentIndex.box(segment, row);
      if (segment.form(row) == SpatialForm.ORDINARY) {
        int own = row;
        greatest = Math.max(greatest, bulge(row, box, () -> geometry(own)));
      }
    }
    return greatest;
  }

  /**
   * Returns at least the {@link Geodesy#bulge} of a row with a place. A small shape is not read,
   * since no edge is longer than its box.
   */
  public double bulge(int row, Box box, Supplier<Geometry> whole) {
    double rough = Geodesy.bulge(box, box.margin());
    return rough < NEGLIGIBLE_BULGE && Metric.SPHERE.suits(box) && !mayLeaveItsBox(segment, row)
        ? rough
        : Geodesy.bulge(whole.get());
  }

  /** Otherwise no edge is longer than the shape's box, which bounds its bulge. */
  private static boolean mayLeaveItsBox(Segment segment, int row) {
    return switch (segment.form(row)) {
      case PLACELESS, POINT -> false;
      case ORDINARY -> EdgeChains.mayHaveHoles(segment.wkb(row));
      case GIANT -> true;
    };
  }

  /** Tasks have the same ranges again and again, so the walk along their border is kept. */
  public RunsInRanges runsIn(KeyRanges ranges) {
    return cache.value(
        segment,
        new InRanges(RunsInRanges.class, ranges),
        () -> RunsInRanges.of(segment, ranges),
        runs -> bytesOf(ranges) + (runs.meeting().size() + runs.inside().size()) / Byte.SIZE);
  }

  /** Returns the rows whose homes are in the ranges. They must not be changed or used up. */
  public RowRanges rowsAtHome(KeyRanges ranges) {
    Supplier<RowRanges> find = () -> RowRanges.atHome(segment, ranges);
    return ranges.size() < LEAST_RANGES_TO_KEEP || segment.rows() < LEAST_RANGES_TO_KEEP
        ? find.get()
        : cache.value(
            segment, new InRanges(RowRanges.class, ranges), find, _ -> 2 * bytesOf(ranges));
  }

  /** Returns a bit for each row whose box meets the ranges. The array must not be changed. */
  public long[] rowsMeeting(KeyRanges ranges) {
    return cache.value(
        segment,
        new InRanges(BitSet.class, ranges),
        () -> findRowsMeeting(ranges),
        words -> bytesOf(ranges) + (long) Long.BYTES * words.length);
  }

  private long[] findRowsMeeting(KeyRanges ranges) {
    RunsInRanges runs = runsIn(ranges);
    BitSet rows = new BitSet();
    boolean placed = false;
    for (int run = runs.meeting().nextSetBit(0);
        run >= 0;
        run = runs.meeting().nextSetBit(run + 1)) {
      int first = run * Segment.RUN_ROWS;
      // The rows that have no place come first.
      placed = placed || !Grid.mayBePlaceless(segment.homeKey(first));
      if (placed && runs.inside().get(run)) {
        rows.set(first, first + Math.min(Segment.RUN_ROWS, segment.rows() - first));
      } else {
        Checkpoint.poll();
        SegmentIndex.searchRun(segment, run, ranges::intersects, (row, _) -> rows.set(row));
      }
    }
    return rows.toLongArray();
  }

  /**
   * Returns a bit for each shape that is whole in the segment and lies only in the region, so that
   * all its matches are there. The array is shared, and must not be changed.
   */
  public long[] shapesWithin(KeyRanges region) {
    return cache.value(
        segment,
        new InRanges(long[].class, region),
        () -> findShapesWithin(region),
        words -> bytesOf(region) + (long) Long.BYTES * words.length);
  }

  /** Returns the rows that are giants. The set is shared, and must not be changed. */
  public BitSet giants() {
    Supplier<BitSet> make =
        () ->
            IntStream.range(0, segment.rows())
                .filter(row -> segment.form(row) == SpatialForm.GIANT)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    return cache.value(segment, SpatialForm.GIANT, make, set -> set.size() / Byte.SIZE);
  }

  private record InRanges(Class<?> kind, KeyRanges ranges) {}

  private static long bytesOf(KeyRanges ranges) {
    return 2L * Long.BYTES * ranges.size();
  }

  private long[] findShapesWithin(KeyRanges region) {
    RunsInRanges runs = runsIn(region);
    KeyRanges covered = region.intersection(segment.coverage());
    long[] words = new long[Math.ceilDiv(segment.rows(), Long.SIZE)];
    for (int row = 0; row < segment.rows(); row++) {
      int run = row / Segment.RUN_ROWS;
      if (!runs.meeting().get(run)) {
        row = (run + 1) * Segment.RUN_ROWS - 1;
        continue;
      }
      boolean within =
          switch (segment.form(row)) {
            case PLACELESS, POINT -> false;
            case ORDINARY ->
                runs.inside().get(run) || region.contains(SegmentIndex.box(segment, row));
            // A fragment's cell may be far larger than the giant, which matches nothing there.
            case GIANT ->
                covered.contains(segment.footprint(row))
                    || covered.contains(SegmentIndex.box(segment, row));
          };
      words[row / Long.SIZE] |= (within ? 1L : 0) << row;
    }
    return words;
  }

  /** The rows that are present at none of these keys. */
  BitSet absentFrom(KeyRanges keys) {
    return cache.value(
        segment, keys, () -> findAbsentFrom(keys), set -> bytesOf(keys) + set.size() / Byte.SIZE);
  }

  /** Rows are in the order of their homes, so only shapes with a home elsewhere need be read. */
  private BitSet findAbsentFrom(KeyRanges keys) {
    KeyRanges others = KeyRanges.ALL.minus(keys);
    BitSet absent = new BitSet(0);
    for (int range = 0; range < others.size(); range++) {
      absent.set(
          segment.firstRowFrom(others.firstKey(range)), segment.firstRowFrom(others.endKey(range)));
    }
    if (!segment.onlyPoints()) {
      for (int row = absent.nextSetBit(0); row >= 0; row = absent.nextSetBit(row + 1)) {
        absent.set(row, !reaches(row, keys));
      }
    }
    return absent;
  }

  private boolean reaches(int row, KeyRanges keys) {
    Checkpoint.poll();
    return switch (segment.form(row)) {
      case PLACELESS, POINT -> false;
      case ORDINARY -> keys.intersects(SegmentIndex.box(segment, row));
      case GIANT -> segment.fragments(row).stream().anyMatch(each -> keys.intersects(each.cell()));
    };
  }
}
