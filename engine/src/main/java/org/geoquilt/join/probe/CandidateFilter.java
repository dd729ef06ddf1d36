package org.geoquilt.join.probe;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.DistanceRing;
import org.geoquilt.geometry.EdgeDistance;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.join.index.PairList;

/**
 * Filter and refine, for some probes and one {@link SideIndex}. Cheap geometric tests sort each
 * pair into a true hit, a false hit or a candidate, and only the candidates go to {@link
 * Refinement}.
 */
final class CandidateFilter {
  /** What the predicate needs of the probes, if it must be evaluated. */
  record Probes(Function<int[], Vector> geometry, Function<int[], Vector> distance) {}

  /** Items between two checkpoints; each takes about a microsecond. */
  private static final int ITEMS_A_STEP = 512;

  private final Refinement refinement;
  private final Probes probes;
  private final SideIndex side;
  private final PairList trueHits = new PairList();
  private final PairList candidates = new PairList();
  private final IntArrayList found = new IntArrayList();
  private int boxedRow = -1;
  private Box rowBox;

  CandidateFilter(Refinement refinement, Probes probes, SideIndex side) {
    this.refinement = refinement;
    this.probes = probes;
    this.side = side;
  }

  /** Adds the pair if its shapes may satisfy the predicate; returns whether they surely do. */
  boolean addShapes(GeometryIndex probeIndex, int probe, int row, PreparedShape rowShape) {
    PreparedShape probeShape = rowShape == null ? null : probeIndex.shape(probe);
    PairList list = candidates;
    Box probeReach = reachOfBox(probeIndex, probe);
    Box box = probeReach == null ? null : sideBox(row);
    if (box != null && !box.hasNaN()) {
      list = !box.isEmpty() && probeReach.intersects(box) ? trueHits : null;
    } else if (probeShape != null && refinement.needsIntersection()) {
      list = !probeShape.meets(rowShape) ? null : refinement.isIntersects() ? trueHits : candidates;
    } else if (probeShape != null) {
      GeometryIndex geometries = side.geometries();
      double distance = probeIndex.distance(probe) + geometries.distance(row);
      EdgeDistance nearness =
          new EdgeDistance(distance, probeIndex.reach(probe).union(geometries.reach(row)));
      if (nearness.isUsable()) {
        list =
            probeShape.meets(rowShape)
                ? trueHits
                : listFor(nearness.ofShapes(probeShape, rowShape));
      }
    }
    if (list != null) {
      list.add(probe, row);
    }
    return trueHits.equals(list);
  }

  /** A row of the side meets all its probes in turn. */
  private Box sideBox(int row) {
    if (row != boxedRow) {
      boxedRow = row;
      rowBox = side.geometries().box(row);
    }
    return rowBox;
  }

  /** Returns what a box must meet to overlap a row's, or null if that does not settle the pair. */
  private Box reachOfBox(GeometryIndex shapes, int row) {
    Box box = refinement.isOverlapOfBoxes() ? shapes.box(row) : null;
    return box == null ? null : box.reachInSinglePrecision();
  }

  /** Null for a pair that is ruled out. */
  private PairList listFor(EdgeDistance.Verdict verdict) {
    return switch (verdict) {
      case NEARER -> trueHits;
      case FARTHER -> null;
      case TOO_CLOSE_TO_CALL -> candidates;
    };
  }

  /** Adds the pairs of one shape with the points, which are the probes. */
  void addProbePoints(PointTree points, int row) {
    findPoints(points, side.geometries(), row, true, (list, point) -> list.add(point, row));
  }

  /** Adds the pairs of one probe with the points, which are these rows of the side. */
  void addSidePoints(PointTree points, int[] rows, GeometryIndex probeIndex, int probe) {
    findPoints(points, probeIndex, probe, false, (list, point) -> list.add(probe, rows[point]));
  }

  private void findPoints(
      PointTree points,
      GeometryIndex shapes,
      int row,
      boolean pointsProbe,
      ObjIntConsumer<PairList> add) {
    found.clear();
    PreparedShape shape = refinement.needsIntersection() ? shapes.shape(row) : null;
    PairList list = candidates;
    Box reach = reachOfBox(shapes, row);
    if (reach != null) {
      points.findIn(reach, found);
      list = trueHits;
    } else if (shape != null) {
      Where where = refinement.wherePointMustBeInArea(pointsProbe);
      boolean settles = where != null && (where == Where.ANYWHERE || shape.isArea());
      points.findIn(shape, settles ? where : Where.ANYWHERE, found);
      list = settles ? trueHits : candidates;
    } else if (shapes instanceof BatchIndex whole && findNear(points, whole, row, add)) {
      return;
    } else {
      points.findIn(shapes.reach(row), box -> shapes.mayReach(row, box), found);
      if (shapes.hasPieces() && sortOutByPiece(points, shapes, row, add)) {
        return;
      }
    }
    list.reserve(found.size());
    for (int i = 0; i < found.size(); i++) {
      add.accept(list, found.getInt(i));
    }
  }

  /** By a planar distance from a piece's edges, so that its giant need not be fetched. */
  private boolean sortOutByPiece(
      PointTree points, GeometryIndex pieces, int row, ObjIntConsumer<PairList> add) {
    EdgeDistance nearness = new EdgeDistance(pieces.distance(row), pieces.reach(row));
    if (found.isEmpty() || !refinement.isPlanarDistance() || !nearness.isUsable()) {
      return false;
    }
    IntArrayList touching = new IntArrayList();
    points.findIn(pieces.shape(row), Where.ANYWHERE, touching);
    BitSet touches = new BitSet();
    touching.forEach(touches::set);
    for (int point : found.toIntArray()) {
      PairList list =
          touches.get(point)
              ? trueHits
              : listFor(nearness.ofPoint(pieces.shape(row), points.x(point), points.y(point)));
      if (list != null) {
        add.accept(list, point);
      }
    }
    return true;
  }

  /** By a distance, a run of points at a time. False if only the predicate itself can tell. */
  private boolean findNear(
      PointTree points, BatchIndex shapes, int row, ObjIntConsumer<PairList> add) {
    DistanceTest test = refinement.distanceTest;
    double distance = shapes.distance(row);
    if (test == null || !DistanceTest.suits(distance) || !test.metric().suits(points.bounds())) {
      return false;
    }
    if (!points.mayTouch(shapes.reach(row))) {
      return true;
    }
    IndexedShape shape = shapes.indexed(row, test.metric());
    if (shape == null) {
      return false;
    }
    DistanceRing ring = test.ring(points, distance);
    ring.sort(shape, shapes.bulgingBox(row));
    ring.within.forEach(point -> add.accept(trueHits, point));
    ring.unsure.forEach(
        point -> {
          PairList list = listFor(test.measure(shape, points.x(point), points.y(point), distance));
          if (list != null) {
            add.accept(list, point);
          }
        });
    return true;
  }

  /** Calls {@code add} for each item, and gives what is found in chunks of about a batch. */
  Iterator<Matches> collect(int[] items, IntConsumer add, Runnable checkpoint) {
    return new AbstractIterator<>() {
      private int next;

      @Override
      protected Matches computeNext() {
        if (next == items.length) {
          return endOfData();
        }
        checkpoint.run();
        int end = Math.min(items.length, next + ITEMS_A_STEP);
        while (next < end && trueHits.size() + candidates.size() < Batch.TARGET_ROWS) {
          add.accept(items[next++]);
        }
        return drain();
      }
    };
  }

  /** Each side may give a distance, which is never NULL for a candidate. */
  private static Vector sum(Vector some, Vector others) {
    if (some == null || others == null) {
      return some == null ? others : some;
    }
    double[] sums = new double[some.size()];
    Arrays.setAll(sums, pair -> (Double) some.get(pair) + (Double) others.get(pair));
    return new DoubleVector(sums, null);
  }

  private Matches drain() {
    if (candidates.size() > 0) {
      Matches unsure = Matches.drain(candidates, side);
      Vector distance =
          sum(probes.distance.apply(unsure.probes()), side.geometries().distance(unsure.rows()));
      for (int pair :
          refinement.select(
              probes.geometry.apply(unsure.probes()),
              side.geometries().geometry(unsure.rows()),
              distance)) {
        trueHits.add(unsure.probes()[pair], unsure.rows()[pair]);
      }
    }
    return Matches.drain(trueHits, side);
  }
}
