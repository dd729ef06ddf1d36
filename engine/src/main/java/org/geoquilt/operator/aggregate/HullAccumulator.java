package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.IncrementalHull;
import org.geoquilt.plan.AggregateCall;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/**
 * The hull of hulls: stands in for ST_Collect or ST_Union where only their convex hull matters. Its
 * result is a shape with the same hull, and a group's state is that hull's vertices.
 *
 * <p>The hull of two places is a line that starts at the first, so a group that has no third also
 * keeps its first row. Shapes that are empty, not finite, or have Z, M or a hole outside their box
 * are collected as they are.
 */
final class HullAccumulator implements Accumulator {
  private final AggregateCall call;

  /** Of a first row: the x of its first vertex, the columns to order by, and the vertex's y. */
  private final List<Type> firstTypes;

  private final GroupHulls hulls = new GroupHulls();
  private final FirstRows firsts;
  private final CollectingAccumulator odd;

  HullAccumulator(AggregateCall call, List<Type> types, boolean unordered, Runnable checkpoint) {
    this.call = call;
    this.firstTypes = asFirstRow(types, Type.DOUBLE, Type.DOUBLE);
    this.firsts = new FirstRows(firstTypes, CollectingAccumulator.sortKeys(call, false));
    this.odd =
        new CollectingAccumulator(call, types, unordered, CollectedResults::values, checkpoint);
  }

  private static <T> List<T> asFirstRow(List<T> arguments, T x, T y) {
    List<T> columns = new ArrayList<>(arguments);
    columns.set(0, x);
    columns.add(y);
    return columns;
  }

  static boolean computes(AggregateCall call) {
    return call.function().equals(AggregateCall.HULL_OF_COLLECTION)
        || call.function().equals(AggregateCall.HULL_OF_UNION);
  }

  /**
   * The hull's vertices (NULL if there is only the first row's), their SRID, the first row, and the
   * odd rows.
   */
  @Override
  public List<Type> stateTypes() {
    return Stream.of(List.of(Type.BYTEA, Type.INTEGER), firstTypes, odd.stateTypes())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public void grow(int capacity) {
    hulls.grow(capacity);
    firsts.grow(capacity);
    odd.grow(capacity);
  }

  /** The shapes may be NULL, and are not read as objects if they are stored as coordinates. */
  @Override
  public void add(int[] groups, List<Vector> arguments) {
    Batch rows = new Batch(groups.length, arguments);
    PointColumn points = PointColumn.of(arguments.getFirst());
    if (points == null) {
      addShapes(groups, rows);
      return;
    }
    for (int row = 0; row < groups.length; row++) {
      hulls.add(groups[row], points.x()[row], points.y()[row], points.srid());
    }
    noteFirstRows(
        groups, asFirstRow(arguments, new DoubleVector(points.x()), new DoubleVector(points.y())));
  }

  private void addShapes(int[] groups, Batch rows) {
    Vector shapes = rows.column(0).flat();
    Object[] firstX = new Object[groups.length];
    Object[] firstY = new Object[groups.length];
    IntArrayList others = new IntArrayList();
    for (int row = 0; row < groups.length; row++) {
      if (shapes.get(row) instanceof Geometry shape) {
        Coordinate[] vertices = shape.getCoordinates();
        Box box = Box.of(shape);
        boolean isPlain =
            vertices.length > 0
                && Dimensions.of(shape) == Dimensions.XY
                && Stream.of(vertices).allMatch(at -> at.isValid() && box.contains(at.x, at.y));
        for (int i = 0; isPlain && i < vertices.length; i++) {
          hulls.add(groups[row], vertices[i].x, vertices[i].y, shape.getSRID());
        }
        if (isPlain) {
          firstX[row] = vertices[0].x;
          firstY[row] = vertices[0].y;
        } else {
          others.add(row);
        }
      }
    }
    int[] kept = others.toIntArray();
    odd.add(RowNumbers.take(groups, kept), rows.take(kept).columns());
    noteFirstRows(
        groups,
        asFirstRow(rows.columns(), Vector.of(Type.DOUBLE, firstX), Vector.of(Type.DOUBLE, firstY)));
  }

  /** Only here are the columns of the order read, and only for groups that need them. */
  private void noteFirstRows(int[] groups, List<Vector> columns) {
    IntArrayList wanted = new IntArrayList();
    for (int row = 0; row < groups.length; row++) {
      if (hulls.mayHaveFewPlaces(groups[row]) && !columns.getFirst().isNull(row)) {
        wanted.add(row);
      }
    }
    int[] rows = wanted.toIntArray();
    firsts.offer(
        RowNumbers.take(groups, rows), new Batch(groups.length, columns).take(rows).flat());
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    int end = 2 + firstTypes.size();
    long[] srids = ((LongVector) states.get(1).flat()).values();
    DoubleVector x = (DoubleVector) states.get(2).flat();
    DoubleVector y = (DoubleVector) states.get(end - 1).flat();
    hulls.prefetch(groups);
    for (int row = 0; row < groups.length; row++) {
      if (states.getFirst().get(row) instanceof byte[] packed) {
        for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
          hulls.add(groups[row], in.getDouble(), in.getDouble(), (int) srids[row]);
        }
      } else if (!x.isNull(row)) {
        hulls.add(groups[row], x.values()[row], y.values()[row], (int) srids[row]);
      }
    }
    noteFirstRows(groups, states.subList(2, end));
    odd.merge(groups, states.subList(end, states.size()));
  }

  @Override
  public List<Vector> states(int from, int to) {
    long[] srids = new long[to - from];
    Arrays.setAll(srids, i -> hulls.srid(from + i));
    List<Vector> states = new ArrayList<>();
    states.add(Accumulator.tabulate(Type.BYTEA, from, to, this::packedVertices));
    states.add(new LongVector(srids));
    states.addAll(firsts.rows().take(RowNumbers.range(from, to)).columns());
    states.addAll(odd.states(from, to));
    return states;
  }

  private byte[] packedVertices(int group) {
    if (!hulls.hasSeveralVertices(group)) {
      return null;
    }
    double[] vertices = hulls.hull(group).vertices();
    ByteBuffer out = ByteBuffer.allocate(Double.BYTES * vertices.length);
    out.asDoubleBuffer().put(vertices);
    return out.array();
  }

  /** Only a grouping uses this aggregate, and it adds no row once it has asked for results. */
  @Override
  public Vector results(int from, int to) {
    return new DeferredResults(RowNumbers.range(from, to), this::result);
  }

  private Object result(int group) {
    List<Geometry> parts = new ArrayList<>();
    IncrementalHull hull = hulls.hull(group);
    List<Vector> first = firsts.rows().columns();
    if (!call.order().isEmpty()
        && hull.hasFewPlaces()
        && first.getFirst().get(group) instanceof Double x) {
      parts.add(Geometries.point(x, (Double) first.getLast().get(group), hulls.srid(group)));
    }
    double[] vertices = hull.vertices();
    for (int i = 0; i < vertices.length; i += 2) {
      parts.add(Geometries.point(vertices[i], vertices[i + 1], hulls.srid(group)));
    }
    if (odd.isEmpty() || !(odd.results(group, group + 1).get(0) instanceof List<?> others)) {
      return parts.isEmpty() ? null : ShapeBuilders.collect(GeometryType.MULTIPOINT, parts);
    }
    others.forEach(shape -> parts.add((Geometry) shape));
    return ScalarCalls.call(
        call.function().equals(AggregateCall.HULL_OF_UNION) ? "union_of_rows" : "st_collect",
        new Expr.Constant(parts, Type.GEOMETRY_ARRAY));
  }

  @Override
  public long bytes() {
    return hulls.bytes() + firsts.bytes() + odd.bytes();
  }
}
