package org.geoquilt.join.halo;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.DistanceRing;
import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.Vicinity;
import org.geoquilt.join.probe.DistanceTest;
import org.geoquilt.plan.JoinKind;

/**
 * A batch of a distance join's probes under a tree. Points that all have the same distance are a
 * {@link DistanceRing}; otherwise each probe has a box of its own.
 */
final class Probes {
  /** A shape that is so many times smaller than another is first compared by its box. */
  static final int SIZE_RATIO = 4;

  final Places places;

  /** The rows that may have matches, but cannot be searched for in a neighbourhood. */
  final IntArrayList unsuited = new IntArrayList();

  /** Null unless the probes are points with one distance. */
  final DistanceRing ring;

  private final Neighbourhood side;
  private final double[] distances;
  private final PointTree points;

  /** Where the matches of each row are present; empty for a row that is not searched for. */
  private final Box[] reaches;

  private final PackedRTree tree;

  /** Over the boxes of probes that are small shapes with one distance; null for any others. */
  private final PackedRTree shapes;

  private final DistanceTest test;

  /** The distances may be null, for none. */
  Probes(Vector geometry, Vector given, Neighbourhood side, DistanceTest test, JoinKind kind) {
    this.side = side;
    this.test = test;
    places = new Places(geometry, test.metric());
    DoubleVector limits =
        given == null ? new DoubleVector(new double[places.size()]) : (DoubleVector) given.flat();
    distances = limits.values();
    boolean[] searched = new boolean[places.size()];
    boolean haveOneDistance = DistanceTest.suits(distances[0]);
    boolean hasGiants = false;
    // Few shapes have many points near them, so they had better go to those.
    boolean shapesStay = side.side.geometry().isMostlyShapes();
    // A giant that needs one match mostly finds it close by, and then need not look along its
    // length.
    boolean giantsStay = kind.outputsRight() && shapesStay;
    for (int row = 0; row < searched.length; row++) {
      boolean matters = (places.isPoint(row) || places.isShape(row)) && !limits.isNull(row);
      searched[row] =
          matters
              && (giantsStay ? places.suitsInPieces(row) : places.suits(row))
              && DistanceTest.suits(distances[row])
              && (shapesStay || !places.isShape(row));
      haveOneDistance &= !searched[row] || distances[row] == distances[0];
      hasGiants |= searched[row] && places.isGiant(row);
      if (matters && !searched[row]) {
        unsuited.add(row);
      }
      if (!searched[row]) {
        places.x[row] = Double.NaN;
      }
    }
    boolean alike = haveOneDistance && !places.hasShapes();
    points = alike ? new PointTree(places.x, places.y) : null;
    ring = alike ? test.ring(points, distances[0]) : null;
    reaches = new Box[alike ? 0 : searched.length];
    Arrays.setAll(
        reaches,
        row -> searched[row] ? reachOf(row).stream().reduce(Box.EMPTY, Box::union) : Box.EMPTY);
    tree = alike ? null : PackedRTree.over(reaches);
    Box[] boxes = new Box[haveOneDistance && !alike && !hasGiants ? reaches.length : 0];
    Arrays.setAll(boxes, row -> searched[row] ? places.bulgingBox(row) : Box.EMPTY);
    shapes = boxes.length == 0 ? null : PackedRTree.over(boxes);
  }

  /**
   * Sorts the probes that are shapes by the boxes of their runs, where those are much smaller than
   * a row of the side. It gives those that surely match the row, and the others that may.
   */
  void sortNear(Neighbour large, IntConsumer matching, IntConsumer doubtful) {
    Box window = shapes == null ? Box.EMPTY : shapes.bounds();
    Box around =
        side.reach(large.box, 0, distances[0]).stream()
            .reduce(Box.EMPTY, Box::union)
            .intersection(window);
    if (around.isEmpty() || !test.metric().suits(around)) {
      Arrays.stream(near(large.box)).forEach(doubtful);
      return;
    }
    Supplier<Vicinity> vicinity =
        Suppliers.memoize(
            () ->
                large.shape() == null
                    ? null
                    : test.vicinity(large.shape(), large.box, around, distances[0]));
    shapes.sort(
        box -> {
          Box shared = box.intersection(around);
          if (shared.isEmpty()) {
            return Verdict.FARTHER;
          }
          Verdict verdict =
              SIZE_RATIO * box.margin() < large.box.margin() && vicinity.get() != null
                  ? vicinity.get().ofAny(shared)
                  : Verdict.TOO_CLOSE_TO_CALL;
          return verdict == Verdict.NEARER && !around.contains(box)
              ? Verdict.TOO_CLOSE_TO_CALL
              : verdict;
        },
        ifSearched(matching),
        ifSearched(doubtful));
  }

  private IntConsumer ifSearched(IntConsumer action) {
    return row -> {
      if (!reaches[row].isEmpty()) {
        action.accept(row);
      }
    };
  }

  double distance(int row) {
    return distances[row];
  }

  List<Box> reachOf(int row) {
    if (!places.isGiant(row)) {
      return side.reach(places.box(row), places.bulge(row), distances[row]);
    }
    return places.pieces(row).stream()
        .flatMap(piece -> side.reach(piece, places.bulge(row), distances[row]).stream())
        .toList();
  }

  /** Whether a row of the side that is present in the box may match some probe. */
  boolean mayReach(Box box) {
    if (box.isEmpty()) {
      return false;
    }
    return ring == null
        ? tree.any(box, row -> !reaches[row].isEmpty())
        : points.mayTouch(ring.around(box.widen(side.bulge, side.bulge)));
  }

  /** The probes that may match something in the box, and few others. */
  int[] near(Box box) {
    IntArrayList rows = new IntArrayList();
    if (ring != null) {
      points.findIn(ring.around(box), rows);
    } else {
      tree.search(box, row -> rows.add(row));
      rows.removeIf(row -> reaches[row].isEmpty());
    }
    return rows.toIntArray();
  }

  /** The probes that reach keys which the neighbourhood does not cover. */
  int[] uncovered() {
    IntArrayList rows = new IntArrayList();
    if (ring != null) {
      points.findIn(
          Box.EVERYWHERE, box -> !box.isEmpty() && !side.covers(box, 0, distances[0]), rows);
    } else {
      tree.search(0, reaches.length, 1, box -> !side.covers(box), (row, _) -> rows.add(row));
    }
    rows.removeIf(
        row ->
            (ring == null && reaches[row].isEmpty())
                || reachOf(row).stream().allMatch(side::covers));
    return rows.toIntArray();
  }

  List<Box> reachOf(int[] rows) {
    List<Box> boxes = new ArrayList<>();
    Arrays.stream(rows).forEach(row -> boxes.addAll(reachOf(row)));
    return boxes;
  }
}
