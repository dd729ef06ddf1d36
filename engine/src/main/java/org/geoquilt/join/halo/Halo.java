package org.geoquilt.join.halo;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.plan.HaloScan;
import org.geoquilt.plan.JoinSide;
import org.locationtech.jts.geom.Geometry;

/**
 * The rows of a side that came from other workers, indexed in memory. A shape counts only if it is
 * not held here, and then as the first task that gave it did.
 */
final class Halo {
  final List<Neighbours> shapes = new ArrayList<>();
  final List<PointChunk> points = new ArrayList<>();

  /** The same points. */
  final List<Neighbours> singlePoints = new ArrayList<>();

  /** The ids of the shapes that have come. */
  private final LongSet seen = new LongOpenHashSet();

  /** Of those that came with the plan, and count here even if they are held. */
  final LongSet longEdged = new LongOpenHashSet();

  final AbsentShapes absent;

  private final JoinSide.IndexedSide side;
  private final List<SideIndex> held;
  private final PartialGiants giants;
  private final Metric metric;
  private final double bulge;

  /** The bulge is that of any shape that has no long edges. */
  Halo(
      JoinSide.IndexedSide side,
      List<SideIndex> held,
      PartialGiants giants,
      Metric metric,
      double bulge) {
    this.bulge = bulge;
    absent = new AbsentShapes(metric);
    this.side = side;
    this.held = held;
    this.giants = giants;
    this.metric = metric;
    if (side.longEdged().rows().size() > 0) {
      addShapes(side.longEdged().rows(), true);
      longEdged.addAll(seen);
    }
  }

  /** All the rows of one {@link HaloScan}, flat. */
  void add(Batch rows) {
    IntArrayList ofPoints = new IntArrayList();
    IntArrayList ofShapes = new IntArrayList();
    Vector x = rows.column(HaloScan.X);
    for (int row = 0; row < rows.size(); row++) {
      (x.isNull(row) ? ofShapes : ofPoints).add(row);
    }
    for (int from = 0; from < ofPoints.size(); from += Batch.TARGET_ROWS) {
      int to = Math.min(ofPoints.size(), from + Batch.TARGET_ROWS);
      addPoints(rows.take(ofPoints.subList(from, to).toIntArray()));
    }
    if (!ofShapes.isEmpty()) {
      addShapes(rows.take(ofShapes.toIntArray()), false);
    }
  }

  private void addPoints(Batch rows) {
    PointTree tree =
        new PointTree(
            ((DoubleVector) rows.column(HaloScan.X).flat()).values(),
            ((DoubleVector) rows.column(HaloScan.Y).flat()).values());
    singlePoints.add(new PulledPoints(tree, rows.column(HaloScan.GEOMETRY), outputs(rows), metric));
    points.add(
        new PointChunk(tree, side.withGeometry(outputs(rows), rows.column(HaloScan.GEOMETRY))));
  }

  private void addShapes(Batch rows, boolean areLongEdged) {
    long[] ids = longs(rows, HaloScan.ROW_ID);
    long[] homes = longs(rows, HaloScan.HOME);
    long[] witnesses = longs(rows, HaloScan.WITNESS);
    List<Neighbour> added = new ArrayList<>();
    Long2IntMap firstRows = new Long2IntOpenHashMap();
    Set<Object> parts = Collections.newSetFromMap(new IdentityHashMap<>());
    int[] shapeOfOutput = new int[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      Neighbour giant =
          rows.column(HaloScan.GIANT).get(row) instanceof byte[] part && parts.add(part)
              ? giants.add(ids[row], homes[row], GiantPart.CODEC.decode(part))
              : null;
      shapeOfOutput[row] = -1;
      if (seen.add(ids[row]) && (areLongEdged || !isHeld(homes[row], ids[row]))) {
        firstRows.put(ids[row], row);
        shapeOfOutput[row] = added.size();
        Geometry shape = (Geometry) rows.column(HaloScan.GEOMETRY).get(row);
        if (rows.column(HaloScan.BOX).get(row) instanceof byte[] encoded) {
          Box box = HaloScanOperator.BOXES.decode(encoded);
          added.add(absent.add(ids[row], homes[row], box.widen(bulge, bulge)));
        } else {
          added.add(shape == null ? giant : ordinary(shape));
        }
      } else if (firstRows.containsKey(ids[row])) {
        int first = firstRows.get(ids[row]);
        shapeOfOutput[row] = witnesses[first] == witnesses[row] ? shapeOfOutput[first] : -1;
      }
    }
    shapes.add(new PulledNeighbours(added, shapeOfOutput, outputs(rows)));
  }

  private boolean isHeld(long home, long id) {
    return held.stream().anyMatch(index -> StoredNeighbours.has(index, home, id));
  }

  private Neighbour ordinary(Geometry shape) {
    double bulge = metric.isGeodesic() ? Geodesy.bulge(shape) : 0;
    return new Neighbour(
        Box.of(shape).widen(bulge, bulge), metric, () -> shape, by -> IndexedShape.of(shape, by));
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongVector) rows.column(column).flat()).values();
  }

  private static Batch outputs(Batch rows) {
    return new Batch(
        rows.size(), rows.columns().subList(HaloScan.SIDE_COLUMNS, rows.columns().size()));
  }
}
