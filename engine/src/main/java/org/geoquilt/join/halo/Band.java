package org.geoquilt.join.halo;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;

/**
 * A band join inside a distance join: the equalities of a condition, as one hash, and its bounds on
 * one value of the side. With the side's rows sorted by the two, those that a probe can match are
 * one run. It is a filter, which may let too much through but never too little.
 */
final class Band {
  /** The side's value is at least, at most, or both, the probe's plus an offset. */
  private record Term(Expr side, Expr probe, long below, long above) {
    static final long OPEN = Long.MAX_VALUE;

    boolean isEquality() {
      return below == 0 && above == 0;
    }
  }

  private record Bound(Evaluator probe, long below, long above) {}

  private final List<Evaluator> equalOfSide = new ArrayList<>();
  private final List<Evaluator> equalOfProbe = new ArrayList<>();
  private final List<Bound> bounds = new ArrayList<>();

  /** Null if there are only equalities. */
  private Evaluator bounded;

  private Band(List<Term> terms) {
    List<Term> ranges = terms.stream().filter(term -> !term.isEquality()).toList();
    // A value that is bounded on both sides is likely to be the narrowest.
    Expr value =
        ranges.stream()
            .map(Term::side)
            .max(Comparator.comparingLong(side -> closedEnds(ranges, side)))
            .orElse(null);
    for (Term term : terms) {
      if (term.isEquality()) {
        equalOfSide.add(ExpressionCompiler.compile(term.side));
        equalOfProbe.add(ExpressionCompiler.compile(term.probe));
      } else if (term.side.equals(value)) {
        bounded = ExpressionCompiler.compile(value);
        bounds.add(new Bound(ExpressionCompiler.compile(term.probe), term.below, term.above));
      }
    }
  }

  private static long closedEnds(List<Term> terms, Expr side) {
    return terms.stream()
        .filter(term -> term.side.equals(side))
        .mapToLong(term -> (term.below == Term.OPEN ? 0 : 1) + (term.above == Term.OPEN ? 0 : 1))
        .sum();
  }

  /** Of a condition that reads so many of the probe's columns, then the side's. Null if none. */
  static Band of(Expr condition, int width) {
    List<Term> terms = new ArrayList<>();
    for (Expr conjunct : condition.conjuncts()) {
      if (conjunct instanceof Expr.Call(String symbol, List<Expr> operands, _)
          && operands.size() == 2
          && List.of("=", "<", "<=", ">", ">=").contains(symbol)) {
        long below = symbol.startsWith("<") ? Term.OPEN : 0;
        long above = symbol.startsWith(">") ? Term.OPEN : 0;
        addTerm(operands.get(0), operands.get(1), below, above, width, terms);
        addDifference(operands.get(0), operands.get(1), below, above, width, terms);
      }
    }
    return terms.isEmpty() ? null : new Band(terms);
  }

  /** For {@code right - below <= left <= right + above}. */
  private static void addTerm(
      Expr left, Expr right, long below, long above, int width, List<Term> terms) {
    Type type = left.type();
    boolean comparable =
        type.isInteger()
            ? right.type().isInteger()
            : type == right.type()
                && (type.storage() != Type.Storage.OBJECT
                    || (type == Type.TEXT && below == 0 && above == 0));
    if (comparable && isOfSide(left, width) && right.inputs().length() <= width) {
      terms.add(new Term(left.renumber(column -> column - width), right, below, above));
    } else if (comparable && isOfSide(right, width) && left.inputs().length() <= width) {
      terms.add(new Term(right.renumber(column -> column - width), left, above, below));
    }
  }

  /** For a difference of integers or dates, or its absolute value, and a constant. */
  private static void addDifference(
      Expr measure, Expr limit, long below, long above, int width, List<Term> terms) {
    if (!(measure instanceof Expr.Call(String function, List<Expr> operands, Type type))
        || !type.isInteger()
        || !(limit instanceof Expr.Constant(Long by, _) && Math.abs((double) by) < 0x1p62)) {
      return;
    }
    if (function.equals("-") && operands.size() == 2) {
      long from = below == Term.OPEN ? below : -by;
      addTerm(
          operands.get(0), operands.get(1), from, above == Term.OPEN ? above : by, width, terms);
    } else if (function.equals("abs")
        && above == 0
        && operands.getFirst() instanceof Expr.Call(String inner, List<Expr> both, _)
        && inner.equals("-")
        && both.size() == 2) {
      addTerm(both.get(0), both.get(1), by, by, width, terms);
    }
  }

  private static boolean isOfSide(Expr value, int width) {
    return value.inputs().nextSetBit(0) >= width;
  }

  /**
   * Longs in the values' order, or for text with their equality. NULL, which never matches, is any.
   */
  private static long[] codes(Evaluator evaluator, Batch rows) {
    Vector values = evaluator.evaluate(rows).flat();
    if (values instanceof LongVector longs) {
      return longs.values();
    }
    long[] codes = new long[rows.size()];
    for (int row = 0; row < codes.length; row++) {
      if (values instanceof DoubleVector doubles) {
        long bits = Double.doubleToLongBits(doubles.values()[row] + 0.0);
        codes[row] = bits < 0 ? bits ^ Long.MAX_VALUE : bits;
      } else {
        codes[row] = values.isNull(row) ? 0 : values.get(row).hashCode();
      }
    }
    return codes;
  }

  private static long[] hashes(List<Evaluator> values, Batch rows) {
    long[] hashes = new long[rows.size()];
    for (Evaluator value : values) {
      long[] codes = codes(value, rows);
      Arrays.setAll(hashes, row -> HashCommon.mix(hashes[row]) + codes[row]);
    }
    return hashes;
  }

  /**
   * Whether an error is one of the data, which the join must raise only for pairs that are near.
   */
  static boolean isOfData(SqlException failure) {
    return failure.state().code().startsWith("22");
  }

  /** Null if some probe's cannot be computed. */
  Bounds bounds(Batch probes) {
    try {
      return new Bounds(probes);
    } catch (SqlException failure) {
      if (isOfData(failure)) {
        return null;
      }
      throw failure;
    }
  }

  /** What each probe of a batch demands. */
  final class Bounds {
    private final long[] hashes;
    private final long[] least;
    private final long[] greatest;

    private Bounds(Batch probes) {
      hashes = hashes(equalOfProbe, probes);
      least = new long[probes.size()];
      greatest = new long[probes.size()];
      Arrays.fill(least, Long.MIN_VALUE);
      Arrays.fill(greatest, Long.MAX_VALUE);
      for (Bound bound : bounds) {
        long[] codes = codes(bound.probe, probes);
        for (int row = 0; row < least.length; row++) {
          if (bound.below != Term.OPEN) {
            least[row] = Math.max(least[row], LongMath.saturatedSubtract(codes[row], bound.below));
          }
          if (bound.above != Term.OPEN) {
            greatest[row] = Math.min(greatest[row], LongMath.saturatedAdd(codes[row], bound.above));
          }
        }
      }
    }

    /** Null if some row's cannot be computed. */
    Keys keysOf(Batch side) {
      try {
        long[] values = bounded == null ? new long[side.size()] : codes(bounded, side);
        return new Keys(Band.hashes(equalOfSide, side), values);
      } catch (SqlException failure) {
        if (isOfData(failure)) {
          return null;
        }
        throw failure;
      }
    }

    @SuppressWarnings("ShortCircuitBoolean") // No branch on the data.
    boolean admits(int probe, Keys keys, int row) {
      return keys.hashes[row] == hashes[probe]
          & keys.values[row] >= least[probe]
          & keys.values[row] <= greatest[probe];
    }

    /** Where the probe's run begins in the keys' {@link Keys#order}. */
    int first(int probe, Keys keys) {
      return keys.countBefore(hashes[probe], least[probe], false);
    }

    int end(int probe, Keys keys) {
      return keys.countBefore(hashes[probe], greatest[probe], true);
    }
  }

  /** What some rows of the side offer. */
  static final class Keys {
    private final long[] hashes;
    private final long[] values;

    /** The rows by hash and value; null until they are sorted. */
    int[] order;

    private Keys(long[] hashes, long[] values) {
      this.hashes = hashes;
      this.values = values;
    }

    void sort() {
      order = IntStream.range(0, hashes.length).toArray();
      IntArrays.unstableSort(order, (one, other) -> compare(one, hashes[other], values[other]));
    }

    private int compare(int row, long hash, long value) {
      return hashes[row] == hash
          ? Long.compare(values[row], value)
          : Long.compare(hashes[row], hash);
    }

    private int countBefore(long hash, long value, boolean orEqual) {
      int low = 0;
      int high = order.length;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compare(order[middle], hash, value) < (orEqual ? 1 : 0)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
