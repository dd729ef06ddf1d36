package org.geoquilt.join.star;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.AdaptiveBatchSize;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.eval.Let;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.StarJoin;

/**
 * A star's conditions and columns, split into <em>operands</em> that read only the points or only
 * the shapes, and what is left to compute from those for each pair.
 */
final class StarExpressions {
  /** An operand, or a value of a pair, whose evaluator is made when it is first needed. */
  static final class Value {
    final Expr expression;
    final BitSet inputs;
    private final AdaptiveBatchSize stride;
    private Evaluator evaluator;

    private Value(Expr expression) {
      this.expression = expression;
      inputs = expression.inputs();
      stride = AdaptiveBatchSize.isNeededFor(expression) ? new AdaptiveBatchSize() : null;
    }

    Evaluator evaluator() {
      evaluator = evaluator == null ? ExpressionCompiler.compile(expression) : evaluator;
      return evaluator;
    }

    /** A costly expression takes a few rows at a time, since its steps may make large objects. */
    Vector of(Batch rows) {
      if (expression instanceof Expr.Input(int column, _)) {
        return rows.column(column);
      } else if (stride == null || rows.size() == 0) {
        return evaluator().evaluate(rows);
      }
      List<Batch> parts = new ArrayList<>();
      for (int done = 0; done < rows.size(); done += parts.getLast().size()) {
        int from = done;
        Vector part =
            stride.take(
                rows.size() - from, count -> evaluator().evaluate(rows.slice(from, from + count)));
        parts.add(new Batch(part.size(), List.of(part)));
      }
      return parts.size() == 1
          ? parts.getFirst().column(0)
          : Batch.concat(expression.type(), rows.size(), parts, 0);
    }
  }

  private final int slotColumn;
  private final boolean hoists;
  private final List<Value> operands = new ArrayList<>();
  private final Value tupleCondition;

  /** The operands that read the points. */
  final BitSet ofPoints = new BitSet();

  /** These read the operands. */
  final List<Value> pairConditions = new ArrayList<>();

  final List<Value> columns;

  /**
   * Splits a star's expressions.
   *
   * @param hoists if false, the operands are plain columns. Nothing is then computed for a row for
   *     which the ordinary operators would not compute it, so every error counts
   */
  StarExpressions(StarJoin star, boolean hoists) {
    this.hoists = hoists;
    slotColumn = star.slotColumn();
    List<Expr> ofTuples = new ArrayList<>();
    for (Expr condition : star.conditions()) {
      List<Expr> ofPairs = new ArrayList<>();
      for (Expr term : condition.conjuncts()) {
        (hoists && term.inputs().nextSetBit(0) > slotColumn ? ofTuples : ofPairs).add(term);
      }
      if (!ofPairs.isEmpty()) {
        pairConditions.add(new Value(split(Expr.and(ofPairs))));
      }
    }
    tupleCondition = ofTuples.isEmpty() ? null : new Value(Expr.and(ofTuples));
    columns = star.columns().stream().map(column -> new Value(split(column))).toList();
  }

  private Expr split(Expr expression) {
    BitSet read = expression.inputs();
    if (read.isEmpty()) {
      return expression;
    }
    boolean isOneSided = read.length() <= slotColumn || read.nextSetBit(0) > slotColumn;
    if (!(expression instanceof Expr.Call call)
        || (hoists && isOneSided && !StarJoin.mayBeLarge(call))) {
      return operand(expression);
    } else if (call.function().equals(Let.NAME)) {
      // No part of its body means anything outside it.
      return call.substitute(this::operand);
    }
    return new Expr.Call(
        call.function(), call.arguments().stream().map(this::split).toList(), call.type());
  }

  private Expr operand(Expr expression) {
    int index = 0;
    // Equal constants may differ in their scale, so only plain columns are shared.
    while (index < operands.size()
        && !(expression instanceof Expr.Input
            && operands.get(index).expression.equals(expression))) {
      index++;
    }
    if (index == operands.size()) {
      operands.add(new Value(expression));
      ofPoints.set(index, operands.getLast().inputs.length() <= slotColumn);
    }
    return new Expr.Input(index, expression.type());
  }

  int operandCount() {
    return operands.size();
  }

  /** Returns the operands that some columns read. */
  BitSet readBy(List<Integer> some) {
    BitSet read = new BitSet();
    some.forEach(column -> read.or(columns.get(column).inputs));
    return read;
  }

  /** Drops the tuples that fail a condition on the shapes alone. */
  Batch passing(Batch tuples) {
    int[] kept = tupleCondition == null ? null : tupleCondition.evaluator().select(tuples);
    return kept == null || kept.length == tuples.size() ? tuples : tuples.take(kept);
  }

  /** Returns those of the wanted operands that read the points, or else those that do not. */
  Vector[] evaluate(Batch rows, BitSet wanted, boolean arePoints) {
    Vector[] values = new Vector[operands.size()];
    for (int i = wanted.nextSetBit(0); i >= 0; i = wanted.nextSetBit(i + 1)) {
      if (ofPoints.get(i) == arePoints) {
        Value operand = operands.get(i);
        values[i] = read(operand.of(rows), operand.expression.type());
      }
    }
    return values;
  }

  /** Reads all but shapes now, so that no pair reads them again. A stored dictionary is kept. */
  static Vector read(Vector values, Type type) {
    if (type.isSpatial() || type == Type.NUMERIC) {
      return values;
    } else if (type.storage() != Type.Storage.OBJECT) {
      // Computed doubles are grouped faster by their entries than by their bits.
      return values instanceof DictionaryVector(DoubleVector _, _) ? values : values.flat();
    }
    return switch (values) {
      case LazyVector stored -> stored.loaded();
      case DictionaryVector(Vector entries, int[] ids)
          when entries instanceof DictionaryVector
              || (entries instanceof LazyVector stored && stored.hasDictionary()) ->
          read(entries.take(ids), type);
      default -> values;
    };
  }
}
