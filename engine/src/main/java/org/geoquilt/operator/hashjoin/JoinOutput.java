package org.geoquilt.operator.hashjoin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.JoinKind;

/**
 * The end of every join: from candidate pairs to rows. It tests the residual condition and keeps
 * what the kind of join keeps. Right columns are dictionaries over the right batch's own vectors,
 * so they are never copied, and never read unless somebody looks. For one thread.
 */
public final class JoinOutput {
  private final JoinKind kind;
  private final List<Type> rightTypes;
  private final int[] residualColumns;
  private final Evaluator residual;
  private final Consumer<CandidatePairs> onMatch;
  private final Runnable checkpoint;

  /**
   * Prepares a join of kind INNER, LEFT, SEMI or ANTI.
   *
   * @param residual reads the left columns followed by the right ones; may be TRUE
   */
  public JoinOutput(JoinKind kind, List<Type> rightTypes, Expr residual, Runnable checkpoint) {
    this(kind, rightTypes, residual, checkpoint, _ -> {});
  }

  /** For RIGHT and FULL, whose caller hears of the matches and adds the right rows without any. */
  JoinOutput(
      JoinKind kind,
      List<Type> rightTypes,
      Expr residual,
      Runnable checkpoint,
      Consumer<CandidatePairs> onMatch) {
    this.checkpoint = checkpoint;

    this.kind = kind;
    this.rightTypes = rightTypes;
    this.onMatch = onMatch;
    int[] columns = residual.inputs().stream().toArray();
    this.residualColumns = columns;
    this.residual =
        residual.equals(Expr.TRUE)
            ? null
            : ExpressionCompiler.compile(
                residual.renumber(column -> Arrays.binarySearch(columns, column)));
  }

  /**
   * The output for one left batch, given all its candidates, each once, in any number of chunks.
   * Chunks are asked for only as needed. Pairs keep their order, and unmatched rows come last.
   */
  public BatchSource join(Batch left, Iterator<CandidatePairs> candidates) {
    return new ConcatenatedSource() {
      private final boolean[] matched = new boolean[left.size()];
      private boolean finished;

      @Override
      protected BatchSource nextPhase() {
        if (finished) {
          return null;
        }
        finished = !candidates.hasNext();
        if (finished) {
          return BatchSource.inSlices(remainder(left, matched));
        }
        CandidatePairs pairs = candidates.next();

        return BatchSource.inSlices(
            pairs.size(),
            2 * Batch.TARGET_ROWS,
            (from, to) -> matches(left, pairs.slice(from, to), matched));
      }
    }.withoutEmptyBatches();
  }

  private Batch matches(Batch left, CandidatePairs candidates, boolean[] matched) {
    checkpoint.run();
    CandidatePairs pairs =
        residual == null
            ? candidates
            : candidates.take(residual.select(operands(left, candidates)));
    onMatch.accept(pairs);
    if (kind != JoinKind.INNER) {
      for (int row : pairs.left()) {
        matched[row] = true;
      }
    }
    if (!kind.outputsRight()) {
      return new Batch(0, List.of());
    }
    List<Vector> columns = new ArrayList<>(take(left, pairs.left()).columns());
    boolean inStep = RowNumbers.areAll(pairs.right(), pairs.rightRows().size());
    for (Vector column : pairs.rightRows().columns()) {
      columns.add(inStep ? column : new DictionaryVector(column, pairs.right()));
    }
    return new Batch(pairs.size(), columns);
  }

  /** Only the columns that the residual reads. */
  private Batch operands(Batch left, CandidatePairs pairs) {
    int width = left.columns().size();
    List<Vector> columns = new ArrayList<>(residualColumns.length);
    for (int column : residualColumns) {
      columns.add(
          column < width
              ? atRows(left.column(column), pairs.left(), false)
              : atRows(pairs.rightRows().column(column - width), pairs.right(), true));
    }
    return new Batch(pairs.size(), columns);
  }

  /** Reads stored numbers once, if the pairs have most of them anyway, and copies none. */
  private static Vector atRows(Vector column, int[] rows, boolean isRight) {
    Vector values =
        column instanceof LazyVector lazy && lazy.hasNumbers() && 2 * rows.length >= lazy.size()
            ? lazy.loaded()
            : column;
    return values instanceof LongVector || isRight
        ? new DictionaryVector(values, rows)
        : values.take(rows);
  }

  /** The rows that can be told only after the last candidate. */
  private Batch remainder(Batch left, boolean[] matched) {
    if (kind == JoinKind.INNER || kind == JoinKind.RIGHT) {
      return new Batch(0, List.of());
    }
    boolean wanted = kind == JoinKind.SEMI;
    int[] rows = new int[matched.length];
    int count = 0;
    for (int row = 0; row < matched.length; row++) {
      rows[count] = row;
      count += matched[row] == wanted ? 1 : 0;
    }
    Batch kept = take(left, Arrays.copyOf(rows, count));
    return kind.outputsRight() ? kept.beside(nulls(rightTypes, count)) : kept;
  }

  static Batch nulls(List<Type> types, int size) {
    return new Batch(size, types.stream().map(type -> Vector.constant(type, null, size)).toList());
  }

  /** These rows, without copying if they are simply all of them. */
  private static Batch take(Batch left, int[] rows) {
    return RowNumbers.areAll(rows, left.size()) ? left : left.take(rows);
  }
}
