package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.IncrementalHull;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.plan.AggregateCall;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/**
 * The hull of hulls: stands in for ST_Collect or ST_Union where only their convex hull matters. Its
 * result is a shape with the same hull, and a group's state is that hull's vertices.
 *
 * <p>The hull of two places is a line that starts at the first, so a group that has no third also
 * keeps its first row. Shapes that are empty, not finite, or have Z or M are collected as they are.
 */
final class HullAccumulator implements Accumulator {
  /** A boxed row and its lists. */
  private static final int FIRST_ROW_BYTES = 512;

  private final AggregateCall call;

  /** Of the shape, and then of the columns to order by. */
  private final List<Type> types;

  private final RowComparator order;
  private final CollectingAccumulator odd;
  private IncrementalHull[] hulls = {};
  private int[] srids = {};
  private Batch[] firstRows = {};
  private long bytes;

  HullAccumulator(AggregateCall call, List<Type> types, boolean unordered, Runnable checkpoint) {
    this.call = call;
    this.types = types;
    this.order = new RowComparator(CollectingAccumulator.sortKeys(call, false), types);
    this.odd =
        new CollectingAccumulator(call, types, unordered, CollectedResults::values, checkpoint);
  }

  static boolean computes(AggregateCall call) {
    return call.function().equals(AggregateCall.HULL_OF_COLLECTION)
        || call.function().equals(AggregateCall.HULL_OF_UNION);
  }

  /** The hull's vertices, their SRID, the first row, and the odd rows. */
  @Override
  public List<Type> stateTypes() {
    return Stream.of(List.of(Type.BYTEA, Type.INTEGER), types, odd.stateTypes())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public void grow(int capacity) {
    hulls = Arrays.copyOf(hulls, capacity);
    srids = Arrays.copyOf(srids, capacity);
    firstRows = Arrays.copyOf(firstRows, capacity);
    odd.grow(capacity);
  }

  /** The shapes may be NULL, and are not read as objects if they are stored as coordinates. */
  @Override
  public void add(int[] groups, List<Vector> arguments) {
    Batch rows = new Batch(groups.length, arguments);
    PointColumn points = PointColumn.of(arguments.getFirst());
    int[] plain = points == null ? addShapes(groups, rows) : addPoints(groups, points);
    noteFirstRows(groups, rows, plain);
  }

  private int[] addPoints(int[] groups, PointColumn points) {
    for (int row = 0; row < groups.length; row++) {
      addVertex(groups[row], points.x()[row], points.y()[row], points.srid());
    }
    return RowNumbers.range(0, groups.length);
  }

  /** Returns the rows whose vertices went into a hull. */
  private int[] addShapes(int[] groups, Batch rows) {
    Vector shapes = rows.column(0).flat();
    IntArrayList plain = new IntArrayList();
    IntArrayList others = new IntArrayList();
    for (int row = 0; row < groups.length; row++) {
      if (shapes.get(row) instanceof Geometry shape) {
        Coordinate[] vertices = shape.getCoordinates();
        boolean isPlain =
            vertices.length > 0
                && Dimensions.of(shape) == Dimensions.XY
                && Stream.of(vertices).allMatch(Coordinate::isValid);
        for (int i = 0; isPlain && i < vertices.length; i++) {
          addVertex(groups[row], vertices[i].x, vertices[i].y, shape.getSRID());
        }
        (isPlain ? plain : others).add(row);
      }
    }
    int[] kept = others.toIntArray();
    odd.add(RowNumbers.take(groups, kept), rows.take(kept).columns());
    return plain.toIntArray();
  }

  private void addVertex(int group, double x, double y, int srid) {
    IncrementalHull hull = hulls[group];
    if (hull == null) {
      hull = new IncrementalHull();
      hulls[group] = hull;
      srids[group] = srid;
      bytes += hull.bytes();
    } else if (srids[group] != srid) {
      ShapeChecks.requireSameSrid(
          Geometries.point(x, y, srids[group]), Geometries.point(x, y, srid));
    }
    bytes -= hull.bytes();
    hull.add(x, y);
    bytes += hull.bytes();
  }

  /** Only here are the columns of the order read, and only for groups that need them. */
  private void noteFirstRows(int[] groups, Batch rows, int[] candidates) {
    if (call.order().isEmpty()) {
      return;
    }
    int[] wanted =
        Arrays.stream(candidates).filter(row -> hulls[groups[row]].hasFewPlaces()).toArray();
    Batch few = rows.take(wanted).flat();
    for (int i = 0; i < wanted.length; i++) {
      Batch first = firstRows[groups[wanted[i]]];
      if (first == null || order.compare(few, i, first, 0) < 0) {
        firstRows[groups[wanted[i]]] = few.slice(i, i + 1);
        bytes += first == null ? FIRST_ROW_BYTES : 0;
      }
    }
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    for (int row = 0; row < groups.length; row++) {
      if (states.getFirst().get(row) instanceof byte[] packed) {
        int srid = ((Long) states.get(1).get(row)).intValue();
        for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
          addVertex(groups[row], in.getDouble(), in.getDouble(), srid);
        }
      }
    }
    int end = 2 + types.size();
    Batch firsts = new Batch(groups.length, states.subList(2, end));
    noteFirstRows(
        groups,
        firsts,
        IntStream.range(0, groups.length).filter(row -> !firsts.column(0).isNull(row)).toArray());
    odd.merge(groups, states.subList(end, states.size()));
  }

  @Override
  public List<Vector> states(int from, int to) {
    List<Vector> states = new ArrayList<>();
    states.add(Accumulator.tabulate(Type.BYTEA, from, to, this::packedVertices));
    states.add(Accumulator.tabulate(Type.INTEGER, from, to, group -> (long) srids[group]));
    for (int i = 0; i < types.size(); i++) {
      int column = i;
      states.add(Accumulator.tabulate(types.get(i), from, to, group -> ofFirstRow(group, column)));
    }
    states.addAll(odd.states(from, to));
    return states;
  }

  private Object ofFirstRow(int group, int column) {
    return firstRows[group] != null && hulls[group].hasFewPlaces()
        ? firstRows[group].column(column).get(0)
        : null;
  }

  private byte[] packedVertices(int group) {
    if (hulls[group] == null) {
      return null;
    }
    double[] vertices = hulls[group].vertices();
    ByteBuffer out = ByteBuffer.allocate(Double.BYTES * vertices.length);
    out.asDoubleBuffer().put(vertices);
    return out.array();
  }

  @Override
  public Vector results(int from, int to) {
    return Accumulator.tabulate(Type.GEOMETRY, from, to, this::result);
  }

  private Object result(int group) {
    List<Geometry> parts = new ArrayList<>();
    if (ofFirstRow(group, 0) instanceof Geometry first) {
      parts.add(Geometries.point(first.getCoordinate().x, first.getCoordinate().y, srids[group]));
    }
    double[] vertices = hulls[group] == null ? new double[0] : hulls[group].vertices();
    for (int i = 0; i < vertices.length; i += 2) {
      parts.add(Geometries.point(vertices[i], vertices[i + 1], srids[group]));
    }
    if (!(odd.results(group, group + 1).get(0) instanceof List<?> others)) {
      return parts.isEmpty() ? null : ShapeBuilders.collect(GeometryType.MULTIPOINT, parts);
    }
    others.forEach(shape -> parts.add((Geometry) shape));
    return ScalarCalls.call(
        call.function().equals(AggregateCall.HULL_OF_UNION) ? "union_of_rows" : "st_collect",
        new Expr.Constant(parts, Type.GEOMETRY_ARRAY));
  }

  @Override
  public long bytes() {
    return bytes + 3L * Integer.BYTES * hulls.length + odd.bytes();
  }
}
