package org.geoquilt.operator.aggregate;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.SortKey;

/** Gives an accumulator the rows that its call wants: past its FILTER and, for most, not NULL. */
public final class AccumulatorInput {
  private static final Set<String> SEE_NULLS =
      Set.of("array_agg", AggregateCall.HULL_OF_COLLECTION, AggregateCall.HULL_OF_UNION);

  private final List<Integer> columns;
  private final Evaluator filter;

  /** A row is skipped if any of this many first arguments is NULL. */
  private final int strictArguments;

  /** Distinct values are found faster from a dictionary, and a hull from stored coordinates. */
  private final boolean flattens;

  /** Whether the accumulator may be given a {@link DecimalVector}. */
  private final boolean sums;

  private final boolean ignoresRepeats;

  public AccumulatorInput(AggregateCall call) {
    columns = columns(call);
    filter =
        call.filter() < 0
            ? null
            : ExpressionCompiler.compile(new Expr.Input(call.filter(), Type.BOOLEAN));
    int strict =
        CollectedResults.of(call) == null && !ValueCounts.computes(call)
            ? call.arguments().size()
            : 1;
    ignoresRepeats = Accumulators.ignoresRepeats(call);
    strictArguments = SEE_NULLS.contains(call.function()) ? 0 : strict;
    sums =
        call.type() == Type.NUMERIC
            && !call.distinct()
            && Set.of("sum", "avg").contains(call.function());
    flattens = !call.distinct() && !ValueCounts.computes(call) && !HullAccumulator.computes(call);
  }

  /** The input columns that a call's accumulator takes: its arguments, then those to order by. */
  static List<Integer> columns(AggregateCall call) {
    if (ValueCounts.computes(call)) {
      return call.arguments();
    }
    Stream<Integer> ordering = call.order().stream().map(SortKey::column);
    return Stream.concat(call.arguments().stream(), ordering).toList();
  }

  /** Adds each wanted row to its group. */
  public void add(Batch rows, int[] groups, Accumulator accumulator) {
    if (filter == null) {
      addUnlessNull(prepare(rows.select(columns)), groups, accumulator);
    } else {
      int[] passed = filter.select(rows);
      Batch arguments = prepare(rows.select(columns).take(passed));
      addUnlessNull(arguments, RowNumbers.take(groups, passed), accumulator);
    }
  }

  /** Adds each wanted row as often as its weight says. */
  void addWeighted(Batch rows, int[] groups, long[] weights, Accumulator accumulator) {
    if (ignoresRepeats) {
      add(rows, groups, accumulator);
      return;
    }
    int[] wanted = filter == null ? null : filter.select(rows);
    Batch arguments =
        prepare(wanted == null ? rows.select(columns) : rows.select(columns).take(wanted));
    for (int i = 0; i < strictArguments; i++) {
      int[] present = notNull(arguments.column(i));
      if (present != null) {
        arguments = arguments.take(present);
        wanted = wanted == null ? present : RowNumbers.take(wanted, present);
      }
    }
    accumulator.addWeighted(
        wanted == null ? groups : RowNumbers.take(groups, wanted),
        arguments.columns(),
        wanted == null ? weights : new LongVector(weights).take(wanted).values());
  }

  void add(Batch rows, GroupRuns runs, Accumulator accumulator) {
    if (filter != null) {
      add(rows, runs.groupOfRow(), accumulator);
      return;
    }
    Batch arguments = prepare(rows.select(columns));
    for (int i = 0; i < strictArguments; i++) {
      if (notNull(arguments.column(i)) != null) {
        addUnlessNull(arguments, runs.groupOfRow(), accumulator);
        return;
      }
    }
    runs.addTo(accumulator, arguments.columns());
  }

  private Batch prepare(Batch arguments) {
    DecimalVector numbers = sums ? DecimalVector.of(arguments.column(0)) : null;
    if (numbers != null) {
      return new Batch(arguments.size(), List.of(numbers));
    }
    return flattens ? arguments.flat() : arguments;
  }

  private void addUnlessNull(Batch arguments, int[] groups, Accumulator accumulator) {
    if (strictArguments == 1
        && arguments.columns().size() == 1
        && nulls(arguments.column(0)) != null) {
      addPresentNumbers(arguments.column(0), groups, accumulator);
      return;
    }
    Batch kept = arguments;
    int[] keptGroups = groups;
    for (int i = 0; i < strictArguments; i++) {
      int[] present = notNull(kept.column(i));
      if (present != null) {
        kept = kept.take(present);
        keptGroups = RowNumbers.take(keptGroups, present);
      }
    }
    accumulator.add(keptGroups, kept.columns());
  }

  /** The usual case of the same, in one pass: one column of numbers that may have NULLs. */
  private static void addPresentNumbers(Vector numbers, int[] groups, Accumulator accumulator) {
    boolean[] nulls = nulls(numbers);
    int count = 0;
    for (int row = 0; row < numbers.size(); row++) {
      count += nulls[row] ? 0 : 1;
    }
    int[] keptGroups = new int[count];
    if (numbers instanceof LongVector(long[] values, _)) {
      long[] kept = new long[count];
      for (int row = 0, at = 0; at < count; at += nulls[row++] ? 0 : 1) {
        kept[at] = values[row];
        keptGroups[at] = groups[row];
      }
      accumulator.add(keptGroups, List.of(new LongVector(kept)));
    } else if (numbers instanceof DoubleVector(double[] values, _)) {
      double[] kept = new double[count];
      for (int row = 0, at = 0; at < count; at += nulls[row++] ? 0 : 1) {
        kept[at] = values[row];
        keptGroups[at] = groups[row];
      }
      GroupRuns.of(keptGroups).addTo(accumulator, List.of(new DoubleVector(kept)));
    }
  }

  /** Null unless these are flat numbers that may have NULLs. */
  private static boolean[] nulls(Vector vector) {
    return switch (vector) {
      case LongVector longs -> longs.nulls();
      case DoubleVector doubles -> doubles.nulls();
      default -> null;
    };
  }

  /** The rows that are not NULL, or null if that is all of them. */
  static int[] notNull(Vector vector) {
    Vector flat = vector instanceof DecimalVector numbers ? numbers.unscaled() : vector.flat();
    if ((flat instanceof LongVector longs && longs.nulls() == null)
        || (flat instanceof DoubleVector doubles && doubles.nulls() == null)) {
      return null;
    }
    int[] rows = new int[flat.size()];
    boolean[] nulls = nulls(flat);
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += (nulls == null ? flat.isNull(row) : nulls[row]) ? 0 : 1;
    }
    return count == rows.length ? null : Arrays.copyOf(rows, count);
  }
}
