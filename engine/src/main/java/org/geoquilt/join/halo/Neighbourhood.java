package org.geoquilt.join.halo;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Metric;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.HaloScan;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.scan.RowsAtHome;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.scan.StoredTable;

/**
 * An indexed side as far as one task's probes reach: what its worker holds or has in its rim, and a
 * {@link Halo} that grows on demand until the task has no more memory for it. For one thread.
 *
 * <p>Law: every row that is present at a covered key is given exactly once, and so is every row
 * that strays from where it is present by more than {@link #bulge}.
 */
public final class Neighbourhood implements Surroundings, AutoCloseable {
  /** The rows as they came, and then indexed. */
  private static final int COPIES = 3;

  /** A rim is covered by cells this many levels finer than the tile that it surrounds. */
  private static final int RIM_DETAIL = 5;

  /** Cells this much finer than a probe's reach hold little else. */
  private static final int DETAIL = 3;

  private static final int MOST_RANGES = 512;

  /** A halo may have one part in this many of the query's memory. */
  private static final int MEMORY_SHARE = 3;

  public final Metric metric;

  /** In degrees; 0 on the plane. */
  public final double bulge;

  private final Box extent;
  final JoinSide.IndexedSide side;
  final PartialGiants giants;
  private final HaloScan request;
  private final long tableId;
  private final LookupSource held;
  private final TaskContext context;
  private final MemoryReservation memory;
  private final Halo halo;
  private final List<Neighbours> stored = new ArrayList<>();
  private final List<Neighbours> storedPoints = new ArrayList<>();
  private KeyRanges covered;
  private boolean isFull;

  /** The opener opens an edge's side in the given table. This closes it. */
  public Neighbourhood(
      JoinEdge edge,
      Metric metric,
      Function<JoinEdge, LookupSource> opener,
      StoredTable table,
      TaskContext context) {
    this.metric = metric;
    this.context = context;
    side = (JoinSide.IndexedSide) edge.side();
    bulge = metric.isGeodesic() ? Math.min(side.geometry().bulge(), side.longEdged().bulge()) : 0;
    extent = side.geometry().extent();
    request = HaloScan.of(edge, Double.NaN);
    tableId = table.id;
    held = opener.apply(request.edge());
    covered = held.held();
    memory = context.memory().reserve("the halo of a distance join");
    giants =
        new PartialGiants(table, side.scan().columns().getFirst(), metric, bulge, this::covers);
    List<SideIndex> ofShapes =
        held.indexes().stream().filter(index -> !index.scan().segment.onlyPoints()).toList();
    halo = new Halo(side, ofShapes, giants, metric, bulge);
    for (SideIndex index : held.indexes()) {
      if (index.scan().segment.onlyPoints()) {
        storedPoints.add(new StoredNeighbours(index, List.of(), halo.longEdged, giants, metric, 0));
      }
    }
    for (int i = 0; i < ofShapes.size(); i++) {
      boolean isAlone = ofShapes.get(i).scan().isAllOfItsPart;
      List<SideIndex> earlier =
          ofShapes.subList(0, i).stream()
              .filter(other -> !isAlone && !other.scan().isAllOfItsPart)
              .toList();
      stored.add(
          new StoredNeighbours(ofShapes.get(i), earlier, halo.longEdged, giants, metric, bulge));
    }
  }

  /** Whether a side's coordinates mean what the metric needs. */
  public static boolean suits(Metric metric, GeometrySummary side) {
    return metric.suits(side.extent())
        && (!metric.isGeodesic() || side.srids().stream().allMatch(Geometries::canBeGeography));
  }

  @Override
  public Box extent() {
    return extent;
  }

  @Override
  public boolean covers(Box box) {
    return covered.contains(box.intersection(extent));
  }

  @Override
  public List<Box> reach(Box box, double ownBulge, double distance) {
    return metric.reach(box, ownBulge + bulge, distance);
  }

  @Override
  public boolean cover(List<Box> boxes) {
    return cover(boxes, true);
  }

  /** The same, where shapes stay absent only if boxes suffice. */
  boolean cover(List<Box> boxes, boolean boxesSuffice) {
    return cover(boxes, DETAIL, boxesSuffice);
  }

  private boolean cover(List<Box> boxes, int detail, boolean boxesSuffice) {
    List<Cell> cells = new ArrayList<>();
    for (Box box : boxes) {
      Box wanted = box.intersection(extent);
      Cell.covering(wanted, 0).forEach(cell -> addMissing(cell, wanted, detail, cells));
    }
    KeyRanges missing = KeyRanges.of(cells).coarsen(MOST_RANGES).minus(covered);
    return missing.isEmpty() || pull(missing, boxesSuffice);
  }

  /**
   * The same for all within a distance of the task's ranges, once those are widened by a margin.
   */
  boolean coverRim(double margin, double distance, boolean boxesSuffice) {
    List<Box> boxes = new ArrayList<>();
    List<Box> near = reach(extent, 0, distance);
    for (Cell cell : context.ranges().cells()) {
      for (Box matters : near) {
        Box own = cell.box().widen(margin, margin).intersection(matters);
        boxes.addAll(reach(own, 0, distance));
      }
    }
    return cover(boxes, RIM_DETAIL, boxesSuffice);
  }

  private void addMissing(Cell cell, Box box, int detail, List<Cell> cells) {
    if (covered.contains(cell) || !cell.box().intersects(box)) {
      return;
    }
    if (detail == 0 || cell.level() >= Grid.SPATIAL_LEVELS || box.contains(cell.box())) {
      cells.add(cell);
    } else {
      cell.children().forEach(child -> addMissing(child, box, detail - 1, cells));
    }
  }

  private boolean pull(KeyRanges missing, boolean boxesSuffice) {
    context.wantInRim(tableId, () -> missing);
    Batch rows = fetch(missing, boxesSuffice ? request.withBoxes() : request);
    if (rows != null) {
      halo.add(rows);
      covered = covered.union(missing);
    }
    return rows != null;
  }

  @Override
  public boolean load(List<Neighbour> absent) {
    if (absent.isEmpty()) {
      return true;
    }
    AbsentShapes.Request wanted = halo.absent.request(absent);
    RowsAtHome named = wanted.rows();
    Batch shapes = fetch(named.ranges(), named.shapes(tableId, side.scan().columns().getFirst()));
    if (shapes != null) {
      wanted.fulfil(shapes);
    }
    return shapes != null;
  }

  /** Returns the absent shapes whose boxes pass a test that also holds of any larger box. */
  List<Neighbour> absentNear(Predicate<Box> test) {
    return halo.absent.isEmpty()
        ? List.of()
        : halo.shapes.stream()
            .flatMap(source -> Arrays.stream(source.near(test)).mapToObj(source::get))
            .filter(Neighbour::isAbsent)
            .toList();
  }

  /** Returns the rows of other workers' tasks, or null if there is no room for them. */
  private Batch fetch(KeyRanges keys, Plan plan) {
    if (isFull) {
      return null;
    }
    long before = memory.bytes();
    BufferedRows rows = new BufferedRows(plan.types());
    try (BatchSource response = context.delegate(keys, plan)) {
      for (Batch batch = response.next(); batch != null; batch = response.next()) {
        rows.add(batch);
        long wanted = before + COPIES * rows.bytes();
        if (wanted > context.memory().limit() / MEMORY_SHARE || !memory.tryResize(wanted)) {
          memory.resize(before);
          isFull = true;
          return null;
        }
      }
    }
    return rows.drain();
  }

  @Override
  public List<Neighbours> all() {
    return Stream.of(stored, storedPoints, halo.shapes, halo.singlePoints)
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public Batch withGeometry(Batch outputs, Neighbour[] shapes, Measured measured) {
    return side.withGeometry(outputs, new NeighbourColumn(this, shapes, measured));
  }

  /** All but the points that {@link #points} gives. */
  List<Neighbours> shapes() {
    List<Neighbours> all = new ArrayList<>(stored);
    all.addAll(halo.shapes);
    return all;
  }

  List<Neighbours> pulledShapes() {
    return List.copyOf(halo.shapes);
  }

  /** At least the points in the boxes that pass a test which also holds of any larger box. */
  Iterator<PointChunk> points(Predicate<Box> test) {
    List<Iterator<PointChunk>> all = new ArrayList<>();
    for (SideIndex index : held.indexes()) {
      SegmentScan scan = index.scan();
      if (scan.segment.onlyPoints()) {
        Iterator<int[]> batches = scan.passing(scan.atHome(KeyRanges.ALL, test));
        all.add(Iterators.concat(Iterators.transform(batches, rows -> chunks(index, rows))));
      }
    }
    all.add(
        halo.points.stream().filter(chunk -> test.test(chunk.points.bounds())).toList().iterator());
    return Iterators.concat(all.iterator());
  }

  private Iterator<PointChunk> chunks(SideIndex index, int[] passing) {
    int[] rows = index.resolve(passing);
    return Iterators.transform(
        Iterators.filter(index.expand(rows, rows), pairs -> pairs.size() > 0),
        pairs -> {
          StoredColumn geometry = index.scan().geometry(pairs.left());
          Batch outputs = pairs.rightRows().take(pairs.right());
          return new PointChunk(geometry.points(), side.withGeometry(outputs, geometry));
        });
  }

  /** Each probe with all the output of its row of the source, which has that shape. */
  public Iterator<CandidatePairs> expand(
      Neighbours source, int[] probes, int[] rows, Neighbour[] shapes) {
    if (!side.outputsGeometry()) {
      return source.expand(probes, rows);
    }
    NeighbourColumn geometry = new NeighbourColumn(this, shapes, Measured.NOTHING);
    return Iterators.transform(
        source.expand(RowNumbers.range(0, rows.length), rows),
        pairs ->
            new CandidatePairs(
                RowNumbers.take(probes, pairs.left()),
                side.withGeometry(
                    pairs.rightRows().take(pairs.right()), geometry.take(pairs.left())),
                RowNumbers.range(0, pairs.size())));
  }

  @Override
  public void close() {
    memory.close();
    held.close();
  }
}
