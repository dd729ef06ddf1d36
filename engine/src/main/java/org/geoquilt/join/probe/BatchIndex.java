package org.geoquilt.join.probe;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeodesicShape;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.Horizon;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Irregularities;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.locationtech.jts.geom.Geometry;

/**
 * A packed R-tree over a column of geometries in memory, each box expanded by its distance. Stored
 * ones are not decoded if that can be helped.
 */
public final class BatchIndex implements GeometryIndex {
  /** The column behind the geometries; null if they were computed. */
  public final StoredColumn stored;

  private final Vector geometry;
  private final Vector distance;
  private final boolean byFragments;
  private final EnvelopeExpansion expansion;
  private final Box[] boxes;
  private final Box[] reaches;
  private final PreparedShape[] shapes;
  private final GeodesicShape[] onSphere;
  private final IndexedShape[] indexed;

  /** In degrees; all 0 on the plane. */
  private final double[] bulges;

  /** The rows with so many vertices that their box says little. */
  private final BitSet large = new BitSet();

  /** The row of each leaf. */
  private final int[] order;

  private final PackedRTree tree;

  /** The boxes as {@code &&} compares them, if the reaches are far wider; otherwise null. */
  private final PackedRTree compared;

  /**
   * Indexes geometries.
   *
   * @param distance may be null; a row whose distance is NULL reaches nothing
   * @param byFragments whether a stored giant is tested only by the fragments held here
   */
  public BatchIndex(
      Vector geometry, Vector distance, EnvelopeExpansion expansion, boolean byFragments) {
    stored = StoredColumn.tiledBehind(geometry);
    this.geometry = stored == null ? geometry.flat() : stored;
    this.distance = distance;
    this.byFragments = byFragments && stored != null && expansion.reach() == Reach.INTERSECTION;
    this.expansion = expansion;
    boxes = new Box[geometry.size()];
    reaches = new Box[boxes.length];
    shapes = new PreparedShape[boxes.length];
    indexed = new IndexedShape[expansion.reach() == Reach.INTERSECTION ? 0 : boxes.length];
    bulges = new double[indexed.length];
    onSphere = new GeodesicShape[expansion.needsGeometry() ? boxes.length : 0];
    DoubleVector x = stored != null && stored.segment.onlyPoints() ? stored.ordinates(0) : null;
    DoubleVector y = x == null ? null : stored.ordinates(1);
    for (int row = 0; row < boxes.length; row++) {
      if (distance != null && distance.isNull(row)) {
        boxes[row] = Box.EMPTY;
      } else if (x != null) {
        boxes[row] = new Box(x.values()[row], y.values()[row], x.values()[row], y.values()[row]);
      } else {
        boxes[row] = measure(row);
      }
      double by = distance == null || distance.isNull(row) ? 0 : (Double) distance.get(row);
      double bulge = 0;
      if (expansion.needsGeometry() && !boxes[row].isEmpty()) {
        bulge = bulge(row);
        bulges[row] = bulge;
      }
      reaches[row] = expansion.of(boxes[row], bulge, by);
    }
    if (expansion.reach() == Reach.BOXES) {
      large.clear();
    }
    order = stored == null ? inCurveOrder(boxes) : RowNumbers.range(0, boxes.length);
    Box[] leaves = new Box[order.length];
    for (int leaf = 0; leaf < leaves.length; leaf++) {
      leaves[leaf] = reaches[order[leaf]];
    }
    tree = PackedRTree.over(leaves);
    compared =
        expansion.reach() == Reach.BOXES && expansion.side().giants() > 0
            ? PackedRTree.over(Arrays.stream(order).mapToObj(row -> boxes[row]).toArray(Box[]::new))
            : null;
  }

  /** The probes of an edge. The distance may be null. */
  public static BatchIndex ofProbes(JoinEdge edge, Vector geometry, Vector distance) {
    Reach reach = edge.predicate().reach();
    return edge.side() instanceof JoinSide.IndexedSide table
        ? new BatchIndex(geometry, distance, new EnvelopeExpansion(reach, table.geometry()), true)
        : new BatchIndex(
            geometry, distance, new EnvelopeExpansion(reach, GeometrySummary.NONE), false);
  }

  private Box measure(int row) {
    if (stored == null) {
      Geometry decoded = decoded(row);
      large.set(row, decoded != null && decoded.getNumPoints() > Presence.ORDINARY_VERTICES);
      Box box = decoded == null ? Box.EMPTY : Box.of(decoded);
      boolean isOdd =
          box.hasNaN() || (expansion.reach() != Reach.BOXES && !Double.isFinite(box.margin()));
      return isOdd ? Box.of(Irregularities.placed(decoded)) : box;
    } else if (stored.rows[row] < 0) {
      return Box.EMPTY;
    }
    if (stored.segment.form(stored.rows[row]) == SpatialForm.GIANT) {
      large.set(row);
    }
    return SegmentIndex.box(stored.segment, stored.rows[row]);
  }

  private double bulge(int row) {
    if (stored == null) {
      return Geodesy.bulge(decoded(row));
    }
    Supplier<Geometry> whole = () -> (Geometry) geometry(new int[] {row}).get(0);
    return stored.table.derived(stored.segment).bulge(stored.rows[row], boxes[row], whole);
  }

  private static int[] inCurveOrder(Box[] boxes) {
    long[] keys = new long[boxes.length];
    for (int row = 0; row < keys.length; row++) {
      keys[row] = Grid.key(boxes[row].minX(), boxes[row].minY());
    }
    int[] order = RowNumbers.range(0, keys.length);
    IntArrays.quickSort(order, (left, right) -> Long.compare(keys[left], keys[right]));
    return order;
  }

  private Geometry decoded(int row) {
    return (Geometry) geometry.get(row);
  }

  public int size() {
    return boxes.length;
  }

  /** Of the shapes that have a place. */
  public Set<Integer> srids() {
    return SridCheck.sridsOf(geometry);
  }

  /** The form of a stored row, whatever the predicate; null for one that was computed. */
  public SpatialForm storedForm(int row) {
    return stored == null ? null : stored.segment.form(stored.rows[row]);
  }

  public long homeKey(int row) {
    return stored.segment.homeKey(stored.rows[row]);
  }

  public Box extent() {
    return tree.bounds();
  }

  boolean mayTouch(Box box) {
    return tree.any(box, leaf -> mayReach(order[leaf], box));
  }

  boolean mayTouch(Box box, IntPredicate among) {
    return tree.any(box, leaf -> among.test(order[leaf]) && mayReach(order[leaf], box));
  }

  /** Visits the rows whose reach meets the box, unless that only leads them to a giant's home. */
  void search(Box box, IntConsumer visitor) {
    IntConsumer ofLeaf =
        leaf -> {
          // A box without bounds meets even the empty one.
          if (reaches[order[leaf]].intersects(box) && !reaches[order[leaf]].isEmpty()) {
            visitor.accept(order[leaf]);
          }
        };
    if (compared == null) {
      tree.search(box, ofLeaf);
    } else {
      compared.search(box.inSinglePrecision(), ofLeaf);
    }
  }

  @Override
  public int[] search(Predicate<Box> test) {
    IntArrayList rows = new IntArrayList();
    tree.search(
        0,
        order.length,
        1,
        test,
        (leaf, next) -> {
          if (!reaches[order[leaf]].isEmpty()) {
            rows.add(order[leaf]);
          }
        });
    return rows.toIntArray();
  }

  /** Visits the rows whose reach is within the horizon, roughly the nearest first. */
  public void searchNearestFirst(Horizon horizon, IntConsumer visitor) {
    tree.searchNearestFirst(horizon, 0, leaf -> visitor.accept(order[leaf]));
  }

  @Override
  public Box reach(int row) {
    return reaches[row];
  }

  @Override
  public Box box(int row) {
    return stored != null ? boxes[row] : Box.of(decoded(row));
  }

  @Override
  public boolean mayReach(int row, Box box) {
    if (expansion.reach() == Reach.INTERSECTION && !large.get(row)) {
      return true;
    }
    Box own = boxes[row];
    Box reach = reaches[row];
    double byX = Math.max(own.minX() - reach.minX(), reach.maxX() - own.maxX());
    double byY = Math.max(own.minY() - reach.minY(), reach.maxY() - own.maxY());
    if (reach.isEmpty()) {
      return false;
    } else if (!EnvelopeExpansion.isFaithful(expansion.reach(), own)) {
      return true;
    } else if (expansion.isLoose(reach, byX)) {
      onSphere[row] =
          onSphere[row] == null ? Geodesy.prepare(decoded(row), Geodesy.SPHERE) : onSphere[row];
      return expansion.mayReach(onSphere[row], distance(row), box);
    } else if (expansion.reach() == Reach.PLANAR && isBeyond(own, box, Math.max(byX, byY))) {
      return false;
    }
    PreparedShape shape = large.get(row) ? shape(row) : null;
    return shape == null || shape.mayTouch(box.widen(byX, byY));
  }

  /** Rounds off the corners of a reach. */
  private static boolean isBeyond(Box own, Box other, double distance) {
    double across = Math.max(0, Math.max(own.minX() - other.maxX(), other.minX() - own.maxX()));
    double up = Math.max(0, Math.max(own.minY() - other.maxY(), other.minY() - own.maxY()));
    return across * across + up * up > distance * distance;
  }

  @Override
  public SpatialForm form(int row) {
    return byFragments && large.get(row) ? SpatialForm.GIANT : SpatialForm.ORDINARY;
  }

  @Override
  public PreparedShape shape(int row) {
    if (shapes[row] == null) {
      shapes[row] = stored == null ? PreparedShape.of(decoded(row)) : storedShape(row);
    }
    return shapes[row];
  }

  /** For a distance: holds the row as the metric sees it. */
  public Box bulgingBox(int row) {
    return bulges[row] == 0 ? boxes[row] : boxes[row].widen(bulges[row], bulges[row]);
  }

  /** The whole of a row that has a place; null if only SQL's functions can measure it. */
  public IndexedShape indexed(int row, Metric metric) {
    if (indexed[row] == null && metric.suits(boxes[row])) {
      if (!metric.isGeodesic()) {
        indexed[row] = IndexedShape.onPlane(shape(row));
      } else if (stored != null
          && stored.segment.srids().stream().allMatch(Geometries::canBeGeography)) {
        indexed[row] = stored.table.indexed(stored.segment, stored.rows[row], metric);
      } else if (Geometries.canBeGeography(decoded(row).getSRID())) {
        indexed[row] = IndexedShape.of(decoded(row), metric);
      }
    }
    return indexed[row];
  }

  private PreparedShape storedShape(int row) {
    return large.get(row) && !byFragments
        ? stored.table.wholeShape(stored.segment, stored.rows[row])
        : stored.table.shape(stored.segment, stored.rows[row], boxes[row]);
  }

  @Override
  public Vector geometry(int[] rows) {
    return stored != null && !stored.isLoaded() ? stored.take(rows) : geometry.flat().take(rows);
  }

  @Override
  public double distance(int row) {
    return distance == null ? 0 : (Double) distance.get(row);
  }

  @Override
  public Vector distance(int[] rows) {
    return distance == null ? null : distance.take(rows);
  }
}
