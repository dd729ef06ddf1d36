package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BIGINT_ARRAY;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.GEOMETRY_ARRAY;
import static org.geoquilt.data.type.Type.NUMERIC;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.ExactTotal;
import org.geoquilt.expression.function.spatial.algorithm.NestedGrid;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;

/**
 * The functions with which the optimiser divides a {@link CellwiseUnion} or a clustering among the
 * cells of a square grid. A cell's index never falls as its ordinate rises, whatever the rounding,
 * so shapes that touch have a cell in common.
 */
public final class PartitioningFunctions {
  /** A cell's number has the low bits of its two indexes, so cells this far apart share one. */
  private static final int INDEX_BITS = 15;

  /** The outermost cells are unbounded, so that a cell is never narrower than the rounding. */
  private static final double MOST_INDEX = 0x1p40;

  /** With cells so many times as wide as a typical shape, few shapes cross a border. */
  private static final double SPANS_PER_CELL = 32;

  private PartitioningFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("cells_around", DOUBLE, DOUBLE, DOUBLE, DOUBLE)
        .returns(
            BIGINT_ARRAY, row -> cellsAround(row.real(0), row.real(1), row.real(2), row.real(3)));
    defineForUnions(registry);
  }

  private static void defineForUnions(FunctionRegistry registry) {
    registry
        .define("union_kind", GEOMETRY)
        .returns(BIGINT, row -> CellwiseUnion.kind(row.shape(0)));
    registry
        .define("is_united_in_cell", GEOMETRY)
        .returns(BOOLEAN, row -> CellwiseUnion.isUnitedInCell(row.shape(0)));
    registry
        .define("squared_span", GEOMETRY)
        .returns(DOUBLE, row -> Math.min(0x1p900, StrictMath.pow(span(Box.of(row.shape(0))), 2)));
    registry
        .define("first_union_level", DOUBLE, BOX2D, DOUBLE)
        .returns(BIGINT, PartitioningFunctions::firstLevel);
    registry
        .define("union_cells", GEOMETRY, GEOMETRY, BIGINT)
        .returnsGivenNulls(BIGINT_ARRAY, PartitioningFunctions::unionCells);
    registry
        .define("union_pieces", GEOMETRY_ARRAY, GEOMETRY_ARRAY, GEOMETRY)
        .returnsGivenNulls(
            GEOMETRY_ARRAY,
            row ->
                row.get(2) == null
                    ? CellwiseUnion.unite(shapes(row, 0), shapes(row, 1))
                    : List.of(row.shape(2)));
    registry
        .define("open_pieces", GEOMETRY_ARRAY, GEOMETRY_ARRAY)
        .returnsGivenNulls(GEOMETRY_ARRAY, row -> byBeingFinished(row).get(false));
    registry
        .define("finished_pieces", GEOMETRY_ARRAY, GEOMETRY_ARRAY)
        .returnsGivenNulls(GEOMETRY_ARRAY, row -> byBeingFinished(row).get(true));
    registry
        .define("union_of_pieces", GEOMETRY_ARRAY)
        .returns(GEOMETRY, row -> CellwiseUnion.assemble(shapes(row, 0)));
    registry.define("exact_term", DOUBLE).returns(NUMERIC, row -> ExactTotal.term(row.real(0)));
    registry
        .define("rounded_total", NUMERIC)
        .returns(DOUBLE, row -> ExactTotal.rounded((BigDecimal) row.get(0)));
  }

  /** The point's own cell, and then the others that lie within a distance of it. */
  private static List<Long> cellsAround(double x, double y, double distance, double side) {
    long own = number(index(x, side), index(y, side));
    if (!Double.isFinite(x) || !Double.isFinite(y)) {
      return List.of(own);
    }
    Box around = new Box(x, y, x, y).widen(distance, distance);
    List<Long> cells = cells(around, ordinate -> (double) index(ordinate, side));
    Collections.swap(cells, 0, cells.indexOf(own));
    return cells;
  }

  /** Those of a shape, or else the one of a piece, at a level. There are none without a level. */
  private static List<Long> unionCells(Arguments row) {
    if (row.get(2) == null || (row.get(0) == null && row.get(1) == null)) {
      return null;
    }
    int level = (int) row.integer(2);
    List<Long> cells =
        cells(
            Box.of(row.shape(row.get(0) == null ? 1 : 0)),
            ordinate -> NestedGrid.index(ordinate, level));
    return row.get(0) == null ? List.of(cells.getFirst()) : cells;
  }

  /** Each cell that a box touches, once; some one cell for an empty box. */
  private static List<Long> cells(Box box, DoubleUnaryOperator index) {
    Box around = box.isEmpty() ? new Box(0, 0, 0, 0) : box;
    int period = 1 << INDEX_BITS;
    double left = index.applyAsDouble(around.minX());
    double bottom = index.applyAsDouble(around.minY());
    double columns = Math.min(index.applyAsDouble(around.maxX()) - left + 1, period);
    double rows = Math.min(index.applyAsDouble(around.maxY()) - bottom + 1, period);
    List<Long> cells = new ArrayList<>(1);
    for (int column = 0; column < columns; column++) {
      for (int row = 0; row < rows; row++) {
        cells.add(number((long) (left % period) + column, (long) (bottom % period) + row));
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
   * From the shapes' mean squared span, their extent and the most cells wanted. By the first, they
   * touch few more cells than there are shapes, however large some are.
   */
  private static long firstLevel(Arguments row) {
    double side =
        Math.max(
            SPANS_PER_CELL * Math.sqrt(row.real(0)),
            span((Box) row.get(1)) / Math.sqrt(row.real(2)));
    return NestedGrid.levelOfSide(2 * side);
  }

  /**
   * A cell's pieces are finished if they meet none of some boxes, and are so many that the union is
   * sure to be measured by an {@link ExactTotal}.
   */
  private static Map<Boolean, List<Geometry>> byBeingFinished(Arguments row) {
    Predicate<Geometry> meets = CellwiseUnion.meetingAny(shapes(row, 1));
    Map<Boolean, List<Geometry>> pieces =
        shapes(row, 0).stream()
            .collect(Collectors.partitioningBy(piece -> !piece.isEmpty() && !meets.test(piece)));
    return pieces.get(true).size() < ExactTotal.LEAST_MEMBERS
        ? Map.of(true, List.of(), false, shapes(row, 0))
        : pieces;
  }

  private static List<Geometry> shapes(Arguments row, int argument) {
    List<?> array = row.array(argument);
    return array == null ? List.of() : array.stream().map(Geometry.class::cast).toList();
  }
}
