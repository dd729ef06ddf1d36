package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BIGINT_ARRAY;
import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.GEOMETRY_ARRAY;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;

/**
 * The functions with which the optimiser divides a union or a clustering among the cells of a
 * square grid. A cell's index never falls as its ordinate rises, whatever the rounding, so shapes
 * that touch have a cell in common.
 */
public final class PartitioningFunctions {
  /** A cell's number has the low bits of its two indexes, so cells this far apart share one. */
  private static final int INDEX_BITS = 15;

  /** The outermost cells are unbounded, so that a cell is never narrower than the rounding. */
  private static final double MOST_INDEX = 0x1p40;

  /** With cells so many times as wide as a typical shape, few shapes cross a border. */
  private static final double SPANS_PER_CELL = 32;

  private static final double SHAPES_PER_CELL = 1024;

  private PartitioningFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("cells_around", DOUBLE, DOUBLE, DOUBLE, DOUBLE)
        .returns(
            BIGINT_ARRAY, row -> cellsAround(row.real(0), row.real(1), row.real(2), row.real(3)));
    registry
        .define("cells_touching", GEOMETRY, DOUBLE)
        .returns(BIGINT_ARRAY, row -> cells(Box.of(row.shape(0)), row.real(1)));
    registry
        .define("squared_span", GEOMETRY)
        .returns(DOUBLE, row -> Math.min(0x1p900, StrictMath.pow(span(Box.of(row.shape(0))), 2)));
    registry
        .define("centroid_weight", GEOMETRY, BIGINT)
        .returns(DOUBLE, row -> weight(row.shape(0), row.integer(1)));
    registry
        .define("cell_side", DOUBLE, BOX2D, BIGINT)
        .returnsGivenNulls(DOUBLE, PartitioningFunctions::side);
    registry
        .define("parts_apart_from", GEOMETRY, GEOMETRY_ARRAY)
        .returnsGivenNulls(
            GEOMETRY, row -> row.get(0) == null ? null : together(parts(row, false)));
    registry
        .define("parts_to_unite", GEOMETRY, GEOMETRY_ARRAY, GEOMETRY_ARRAY)
        .returnsGivenNulls(GEOMETRY_ARRAY, PartitioningFunctions::partsToUnite);
    registry
        .define("disjoint_union", GEOMETRY, GEOMETRY_ARRAY)
        .returnsGivenNulls(GEOMETRY, DimensionRule.KEEP_Z.on(PartitioningFunctions::disjointUnion));
  }

  /** What a shape weighs in a centroid, if nothing has weight in a higher dimension. */
  private static double weight(Geometry shape, long dimension) {
    return dimension == 2
        ? shape.getArea()
        : dimension == 1
            ? shape.getLength()
            : Geodesy.simpleParts(shape).stream().filter(part -> !part.isEmpty()).count();
  }

  /** The point's own cell, and then the others that lie within a distance of it. */
  private static List<Long> cellsAround(double x, double y, double distance, double side) {
    long own = number(index(x, side), index(y, side));
    if (!Double.isFinite(x) || !Double.isFinite(y)) {
      return List.of(own);
    }
    List<Long> cells = cells(new Box(x, y, x, y).widen(distance, distance), side);
    Collections.swap(cells, 0, cells.indexOf(own));
    return cells;
  }

  /** Each cell that a box touches, once; some one cell for an empty box. */
  private static List<Long> cells(Box box, double side) {
    Box around = box.isEmpty() ? new Box(0, 0, 0, 0) : box;
    long left = index(around.minX(), side);
    long bottom = index(around.minY(), side);
    long right = Math.min(index(around.maxX(), side), left + (1 << INDEX_BITS) - 1);
    long top = Math.min(index(around.maxY(), side), bottom + (1 << INDEX_BITS) - 1);
    List<Long> cells = new ArrayList<>(1);
    for (long column = left; column <= right; column++) {
      for (long row = bottom; row <= top; row++) {
        cells.add(number(column, row));
      }
    }
    return cells;
  }

  /** With the offset, grids whose sides differ by a power of two share no line. */
  private static long index(double ordinate, double side) {
    return (long) Math.floor(Math.clamp(ordinate / side + 1 / 7.0, -MOST_INDEX, MOST_INDEX));
  }

  private static long number(long column, long row) {
    long mask = (1 << INDEX_BITS) - 1;
    return (column & mask) << INDEX_BITS | (row & mask);
  }

  private static double span(Box box) {
    double span = box.isEmpty() ? 0 : Math.max(box.maxX() - box.minX(), box.maxY() - box.minY());
    return Double.isNaN(span) ? Double.POSITIVE_INFINITY : span;
  }

  /**
   * From the shapes' mean squared span, their extent and their number. By the first, they touch few
   * more cells than there are shapes, however large some are.
   */
  private static double side(Arguments row) {
    double side =
        row.get(1) instanceof Box extent
            ? Math.max(
                SPANS_PER_CELL * Math.sqrt(row.real(0)),
                span(extent) * Math.sqrt(SHAPES_PER_CELL / (double) row.integer(2)))
            : 0;
    return side > 0x1p400
        ? Double.POSITIVE_INFINITY
        : side > 0x1p-400 ? Math.scalb(1.0, Math.getExponent(side)) : 1;
  }

  /** The parts of a union whose boxes meet one of some other shapes, or those that do not. */
  private static List<Geometry> parts(Arguments row, boolean meeting) {
    STRtree others = new STRtree();
    shapes(row.array(1)).forEach(shape -> others.insert(shape.getEnvelopeInternal(), shape));
    return Geodesy.simpleParts(row.shape(0)).stream()
        .filter(
            part ->
                !part.isEmpty() && others.query(part.getEnvelopeInternal()).isEmpty() != meeting)
        .toList();
  }

  /**
   * What a cell leaves to the next level: the shapes that cross its border, the parts that may meet
   * one, and an empty shape, by which the last union knows the SRID.
   */
  private static List<Geometry> partsToUnite(Arguments row) {
    List<Geometry> open = new ArrayList<>(shapes(row.array(2)));
    if (row.get(0) instanceof Geometry union) {
      open.addAll(parts(row, true));
      open.add(union.isEmpty() ? union : union.getFactory().createPoint());
    }
    return open;
  }

  /** The union of shapes that do not touch each other. */
  private static Geometry disjointUnion(Arguments row) {
    List<Geometry> parts =
        row.shapes().stream()
            .flatMap(shape -> Geodesy.simpleParts(shape).stream())
            .filter(part -> !part.isEmpty())
            .toList();
    Geometry union = together(parts);
    return union == null ? row.shape(0) : union.getDimension() == 0 ? union.norm() : union;
  }

  private static Geometry together(List<Geometry> parts) {
    return parts.isEmpty() ? null : parts.getFirst().getFactory().buildGeometry(parts);
  }

  private static List<Geometry> shapes(List<?> array) {
    return array == null ? List.of() : array.stream().map(Geometry.class::cast).toList();
  }
}
