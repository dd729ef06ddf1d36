package org.geoquilt.join.rollup;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.JoinContext;
import org.geoquilt.operator.aggregate.GroupTable;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.operator.key.RowsByCode;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.PlanBuilder;

/**
 * Makes a grouping's rows from cells. It merges the slices that the query's filters want, joins
 * what is left to the pivot's outputs, and evaluates the outer expressions. For one task.
 */
final class KeptTotals extends AbstractIterator<Iterator<WeightedRows>> implements AutoCloseable {
  /** More merged groups are handed on before the next chunk is added. */
  private static final int MOST_GROUPS = 1 << 16;

  /** Some cells, and the slices that pass the scan's filter; null for all. */
  record Selection(Cells cells, int[] slices) {}

  private final RollupPlan plan;
  private final PivotShapes pivot;
  private final JoinContext task;
  private final Iterator<List<Selection>> chunks;
  private final MemoryReservation memory;

  /** Whether the merged rows begin with the number of a shape. */
  private final boolean hasShapes;

  private final GroupingSpec merged;

  /** Where the states of each of the cells' calls begin in the merged rows, and then their end. */
  private final int[] firstStates;

  private final Evaluator outerCondition;
  private final Map<Integer, Evaluator> outerColumns = new HashMap<>();
  private final BitSet outerCalls;

  /** Each chunk comes with its layers and its correction. */
  KeptTotals(RollupPlan plan, PivotShapes pivot, List<List<Selection>> chunks, JoinContext task) {
    this.plan = plan;
    this.pivot = pivot;
    this.task = task;
    this.chunks = chunks.iterator();
    memory = task.context.memory().reserve("an aggregation");
    hasShapes =
        plan.expandsPivot() || (plan.pivot != RollupPlan.NONE && !plan.dimensions.isEmpty());
    merged = plan.mergedGrouping(hasShapes);
    firstStates = merged.firstStates();
    outerCondition =
        plan.outerConditions.isEmpty()
            ? null
            : ExpressionCompiler.compile(Expr.and(plan.outerConditions));
    plan.outerColumns.forEach(
        (column, value) -> outerColumns.put(column, ExpressionCompiler.compile(value)));
    outerCalls = PlanBuilder.range(0, plan.grouping.calls().size());
    plan.innerCalls.forEach(outerCalls::clear);
  }

  @Override
  protected Iterator<WeightedRows> computeNext() {
    if (!chunks.hasNext()) {
      return endOfData();
    }
    GroupTable table = new GroupTable(merged, false, () -> {});

    do {
      for (Selection each : chunks.next()) {
        task.context.checkpoint();
        each.cells.addTo(table, slicesOf(each), hasShapes);
      }
    } while (chunks.hasNext() && table.size() < MOST_GROUPS && memory.tryResize(table.peakBytes()));
    return rowsOf(withEmptySumsNull(table.states(0, table.size())));
  }

  private int[] slicesOf(Selection selection) {
    long[] shapes = selection.cells.shapes;
    if (shapes == null) {
      return selection.slices == null
          ? RowNumbers.range(0, selection.cells.slices)
          : selection.slices;
    }
    int[] slices = new int[shapes.length];
    int count = 0;
    for (int slice = 0; slice < shapes.length; slice++) {
      slices[count] = slice;
      count += pivot.wanted.get((int) shapes[slice]) ? 1 : 0;
    }
    return Arrays.copyOf(slices, count);
  }

  /** A correction may have taken away all the values of a sum. */
  private Batch withEmptySumsNull(Batch states) {
    List<Vector> columns = new ArrayList<>(states.columns());
    plan.countOfSum.forEach(
        (sum, count) -> {
          long[] counts = ((LongVector) states.column(firstStates[count])).values();
          int[] rows = new int[counts.length];
          Arrays.setAll(rows, row -> counts[row] == 0 ? -1 : row);
          for (int column = firstStates[sum]; column < firstStates[sum + 1]; column++) {
            columns.set(column, states.column(column).take(rows));
          }
        });
    return new Batch(states.size(), columns);
  }

  private Iterator<WeightedRows> rowsOf(Batch states) {
    long[] counts = ((LongVector) states.column(firstStates[0])).values();
    long[] shapes = hasShapes ? ((LongVector) states.column(0).flat()).values() : null;
    int[] kept = new int[counts.length];
    int size = 0;
    long pairs = 0;
    for (int row = 0; row < counts.length; row++) {
      if (counts[row] > 0 && (shapes == null || pivot.wanted.get((int) shapes[row]))) {
        kept[size++] = row;
        pairs += counts[row];
      }
    }
    task.context.count("pre-aggregation", pairs);
    task.context.count("rollup", pairs);
    int[] wanted = Arrays.copyOf(kept, size);
    if (size == 0) {
      return Collections.emptyIterator();
    } else if (!plan.expandsPivot()) {
      return Iterators.singletonIterator(rows(states, wanted, null));
    }
    int[] places = Arrays.stream(wanted).map(row -> pivot.indexOf((int) shapes[row])).toArray();
    RowsByCode byPlace = RowsByCode.of(places, pivot.indexes.size());
    Iterator<Iterator<CandidatePairs>> expansions =
        Iterators.transform(
            IntStream.range(0, pivot.indexes.size()).iterator(),
            place -> {
              int[] left = RowNumbers.take(wanted, byPlace.rowsOf(place));
              return left.length == 0
                  ? Collections.emptyIterator()
                  : pivot
                      .indexes
                      .get(place)
                      .expand(
                          left,
                          Arrays.stream(left).map(row -> pivot.rowOf((int) shapes[row])).toArray());
            });
    return Iterators.transform(Iterators.concat(expansions), found -> rows(states, found));
  }

  private WeightedRows rows(Batch states, CandidatePairs pairs) {
    task.context.checkpoint();
    Batch outputs = pairs.rightRows().take(pairs.right());
    if (outerCondition == null || outputs.size() == 0) {
      return rows(states, pairs.left(), outputs);
    }
    int[] passing = outerCondition.select(outputs);
    return rows(states, RowNumbers.take(pairs.left(), passing), outputs.take(passing));
  }

  /** Returns some of the merged rows, each beside the pivot's outputs if those are needed. */
  private WeightedRows rows(Batch states, int[] some, Batch outputs) {
    Batch taken = RowNumbers.areAll(some, states.size()) ? states : states.take(some);
    List<Vector> columns = new ArrayList<>();
    for (Expr column : plan.chain.columns()) {
      int key = plan.innerKeys.indexOf(columns.size());
      Evaluator outer = outerColumns.get(columns.size());
      columns.add(
          key >= 0
              ? taken.column(key + (hasShapes ? 1 : 0))
              : outer != null && some.length > 0
                  ? outer.evaluate(outputs)
                  : Vector.constant(column.type(), null, some.length));
    }
    Map<Integer, Batch> inner = new HashMap<>();
    for (int call = 1; call <= plan.innerCalls.size(); call++) {
      inner.put(
          plan.innerCalls.get(call - 1),
          taken.select(PlanBuilder.positions(firstStates[call], firstStates[call + 1])));
    }
    long[] weights = ((LongVector) taken.column(firstStates[0]).flat()).values();
    return new WeightedRows(new Batch(some.length, columns), weights, outerCalls, inner, false);
  }

  @Override
  public void close() {
    memory.close();
  }
}
