package org.geoquilt.join.preaggregate;

import com.google.common.primitives.Booleans;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.plan.GroupJoin;
import org.geoquilt.scan.BlockRows;

/**
 * One aggregate of a {@link GroupJoin}, by group. A point adds all its joined rows in one step: the
 * sum, the least or the greatest of its shapes' values comes from prefixes of their match set.
 */
final class MeasureTotals {
  /**
   * A block's points that have joined rows.
   *
   * @param rows the first {@code count} are their places among the selected points
   * @param groups the group of each selected point
   * @param weights the number of joined rows of each selected point
   */
  record JoinedPoints(int[] rows, int count, int[] groups, long[] weights) {
    void addWeightsTo(long[] totals) {
      for (int i = 0; i < count; i++) {
        totals[groups[rows[i]]] += weights[rows[i]];
      }
    }

    private JoinedPoints withoutNulls(Vector values) {
      int[] present = Arrays.stream(rows, 0, count).filter(row -> !values.isNull(row)).toArray();
      return new JoinedPoints(present, present.length, groups, weights);
    }
  }

  private static final LongVector ZEROS = new LongVector(new long[BlockRows.SIZE]);

  private final GroupJoin.Measure measure;
  private final String function;
  private final boolean isExtreme;

  // Each of these is null if the measure lacks that part.
  private final Evaluator pointTerm;
  private final SortedMatches matches;
  private final Evaluator operation;

  private final Extremes pointRange = new Extremes();
  private final Extremes shapeRange = new Extremes();

  /** The corners of the two ranges, when the operation was last found exact on them. */
  private List<long[]> checked = List.of(new long[0], new long[0]);

  private LongVector points = ZEROS;

  /** The rows whose argument is NULL. */
  private long[] skipped = {};

  /** The sum, the least value, or the least negated value. */
  private long[] totals = {};

  private static final class Extremes {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;

    void add(LongVector column) {
      long[] values =
          column.nulls() == null
              ? column.values()
              : IntStream.range(0, column.size())
                  .filter(row -> !column.isNull(row))
                  .mapToLong(row -> column.values()[row])
                  .toArray();
      if (!isEmpty() && containsAll(values)) {
        return;
      }
      for (long value : values) {
        least = Math.min(least, value);
        greatest = Math.max(greatest, value);
      }
    }

    /** The compiler turns this loop into vector instructions. */
    private boolean containsAll(long[] values) {
      long signs = 0;
      for (long value : values) {
        signs |= (value - least) | (greatest - value);
      }
      return signs >= 0;
    }

    boolean isEmpty() {
      return least > greatest;
    }

    double magnitude() {
      return isEmpty() ? 0 : Math.max(-(double) least, (double) greatest);
    }
  }

  MeasureTotals(GroupJoin.Measure measure, List<SortedMatches> arms) {
    this.measure = measure;
    function = measure.call().function();
    isExtreme = function.equals("min") || function.equals("max");
    pointTerm = measure.point() == null ? null : ExpressionCompiler.compile(measure.point());
    matches = measure.shape() == null ? null : arms.get(measure.shape().arm());
    operation =
        measure.operation() == null ? null : ExpressionCompiler.compile(measure.operation());
  }

  /**
   * Reads a block's terms. Returns false if an argument or a sum might overflow.
   *
   * @param mostRows a bound on the joined rows of this block and all before it
   */
  boolean read(Batch block, double mostRows) {
    if (pointTerm != null) {
      points = (LongVector) pointTerm.evaluate(block).flat();
      pointRange.add(points);
    }
    if (matches != null) {
      shapeRange.add(new LongVector(matches.values(measure.shape().value())));
    }
    double magnitude = pointRange.magnitude() + shapeRange.magnitude();
    return magnitude * (isExtreme ? 1 : mostRows) < SortedMatches.VALUE_LIMIT
        && (operation == null
            || pointRange.isEmpty()
            || shapeRange.isEmpty()
            || isExactAtCorners());
  }

  /**
   * If SQL's operator is plain arithmetic for the extremes of both terms, it is so between them.
   */
  private boolean isExactAtCorners() {
    long[] first = {pointRange.least, pointRange.least, pointRange.greatest, pointRange.greatest};
    long[] second = {shapeRange.least, shapeRange.greatest, shapeRange.least, shapeRange.greatest};
    if (Arrays.equals(first, checked.getFirst()) && Arrays.equals(second, checked.getLast())) {
      return true;
    }
    Vector results =
        operation.evaluate(
            new Batch(first.length, List.of(new LongVector(first), new LongVector(second))));
    for (int corner = 0; corner < first.length; corner++) {
      long plain = measure.sign(0) * first[corner] + measure.sign(1) * second[corner];
      if (!Objects.equals(results.get(corner), plain)) {
        return false;
      }
    }
    checked = List.of(first, second);
    return true;
  }

  void grow(int capacity) {
    int known = totals.length;
    totals = Arrays.copyOf(totals, capacity);
    skipped = Arrays.copyOf(skipped, capacity);
    Arrays.fill(totals, known, capacity, isExtreme ? Long.MAX_VALUE : 0);
  }

  /** Adds the block that was last read. */
  void add(JoinedPoints joined) {
    JoinedPoints present = joined;
    if (points.nulls() != null) {
      present = joined.withoutNulls(points);
      for (int row = 0; row < points.size(); row++) {
        skipped[joined.groups[row]] += points.isNull(row) ? joined.weights[row] : 0;
      }
    }
    if (isExtreme) {
      addExtremes(present);
    } else if (!function.equals("count")) {
      addSums(present);
    }
  }

  private void addSums(JoinedPoints joined) {
    long[] terms = points.values();
    int sign = measure.sign(0);
    for (int i = 0; i < joined.count; i++) {
      int row = joined.rows[i];
      totals[joined.groups[row]] += sign * terms[row] * joined.weights[row];
    }
    if (matches == null) {
      return;
    }
    // A prefix may wrap around, but the differences that are taken of them fit.
    long[] shapes = signedShapes(measure.sign(1));
    long[] before = new long[shapes.length + 1];
    for (int entry = 0; entry < shapes.length; entry++) {
      before[entry + 1] = before[entry] + shapes[entry];
    }
    for (int i = 0; i < joined.count; i++) {
      int row = joined.rows[i];
      int from = matches.from[row];
      int to = matches.to[row];
      totals[joined.groups[row]] += joined.weights[row] / (to - from) * (before[to] - before[from]);
    }
  }

  private void addExtremes(JoinedPoints joined) {
    int direction = function.equals("min") ? 1 : -1;
    int sign = direction * measure.sign(0);
    long[] terms = points.values();
    long[] least = totals;
    RangeMinimum shapes =
        matches == null
            ? null
            : new RangeMinimum(signedShapes(direction * measure.sign(1)), matches.starts());
    for (int i = 0; i < joined.count; i++) {
      int row = joined.rows[i];
      long value =
          sign * terms[row] + (shapes == null ? 0 : shapes.of(matches.from[row], matches.to[row]));
      if (value < least[joined.groups[row]]) {
        least[joined.groups[row]] = value;
      }
    }
  }

  private long[] signedShapes(int sign) {
    long[] signed = matches.values(measure.shape().value()).clone();
    for (int entry = 0; entry < signed.length; entry++) {
      signed[entry] *= sign;
    }
    return signed;
  }

  /** Returns the accumulator's states for some groups, given the joined rows of every group. */
  List<Vector> states(int[] groups, long[] rowsOfGroup) {
    long[] counts = new long[groups.length];
    long[] values = new long[groups.length];
    boolean[] empty = new boolean[groups.length];
    int sign = function.equals("max") ? -1 : 1;
    for (int i = 0; i < groups.length; i++) {
      counts[i] = rowsOfGroup[groups[i]] - skipped[groups[i]];
      values[i] = sign * totals[groups[i]];
      empty[i] = counts[i] == 0;
    }
    Vector total = new LongVector(values, Booleans.contains(empty, true) ? empty : null);
    return Accumulators.statesOfIntegers(function, new LongVector(counts), total);
  }
}
