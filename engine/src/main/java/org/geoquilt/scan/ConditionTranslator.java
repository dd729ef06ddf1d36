package org.geoquilt.scan;

import static org.geoquilt.scan.PackedCondition.combine;
import static org.geoquilt.scan.PackedCondition.constant;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Guard;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.PackedCondition.Field;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.PackedColumn.Lanes;
import org.geoquilt.storage.Segment;

/**
 * Predicate pushdown into storage: turns a condition on a scan's columns into one on a segment's
 * packed lanes. Comparisons with constants, IN lists and tests for NULL become ranges of stored
 * numbers directly. Any other condition on one column is <em>tabulated</em>: it is evaluated once
 * for each value that the column can have, if those are few. Those include the values of hidden
 * rows, so in a scan that has any, only what {@link Guard#maySeeAllRows} is tabulated.
 *
 * @param mostValues how many values a condition may be evaluated for
 */
record ConditionTranslator(Scan scan, Segment segment, int mostValues) {
  /** The results of these functions are about as long as their arguments. */
  private static final Set<String> KEEPING_SIZE = Set.of("cast", "+", "-", "*", "/", "%", "abs");

  /** The rows for which a term of the filter is true; null if it cannot be translated. */
  PackedCondition translate(Expr term) {
    int values = scan.hidesRows() && !Guard.maySeeAllRows(term) ? 0 : mostValues;
    return new ConditionTranslator(scan, segment, values)
        .translate(Guard.of(term).map(Guard::condition).orElse(term), true);
  }

  /** The rows for which the condition has this truth value. Where it is NULL it has neither. */
  private PackedCondition translate(Expr condition, boolean truth) {
    PackedCondition direct =
        switch (condition) {
          case Expr.Constant(Object value, _) ->
              constant(value instanceof Long given && (given == 1) == truth);
          case Expr.Input input -> isIn(input, ValueRanges.between(1, 1), truth);
          case Expr.Call call -> ofCall(call, truth);
        };
    return direct != null ? direct : tabulate(condition, truth);
  }

  private PackedCondition ofCall(Expr.Call call, boolean truth) {
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case "not" -> translate(arguments.getFirst(), !truth);
      case "and" -> connective(truth, arguments, truth);
      case "or" -> connective(!truth, arguments, truth);
      case "is_null" -> isNull(arguments.getFirst(), truth);
      case "is_not_null" -> isNull(arguments.getFirst(), !truth);
      case "in" -> inList(arguments.getFirst(), arguments.subList(1, arguments.size()), truth);
      case "=", "<>", "!=", "<", "<=", ">", ">=" -> comparison(call, truth);
      default -> null;
    };
  }

  private PackedCondition connective(boolean isAnd, List<Expr> arguments, boolean truth) {
    List<PackedCondition> terms = new ArrayList<>();
    for (Expr argument : arguments) {
      PackedCondition term = translate(argument, truth);
      if (term == null) {
        return null;
      }
      terms.add(term);
    }
    return combine(isAnd, terms);
  }

  private PackedCondition comparison(Expr.Call call, boolean truth) {
    boolean columnFirst = call.arguments().getLast() instanceof Expr.Constant;
    Expr operand = call.arguments().get(columnFirst ? 0 : 1);
    if (!(call.arguments().get(columnFirst ? 1 : 0) instanceof Expr.Constant bound)
        || !isComparable(operand.type(), bound)) {
      return null;
    }
    ValueRanges equal = ValueRanges.equalTo(bound.value());
    ValueRanges less = ValueRanges.lessThan(bound.value());
    ValueRanges before = columnFirst ? less : less.union(equal).complement();
    return switch (call.function()) {
      case "=" -> isIn(operand, equal, truth);
      case "<" -> isIn(operand, before, truth);
      case "<=" -> isIn(operand, before.union(equal), truth);
      case ">" -> isIn(operand, before.union(equal), !truth);
      case ">=" -> isIn(operand, before, !truth);
      default -> isIn(operand, equal, !truth);
    };
  }

  /** Whether the constant is a number that is stored as those of the type are. */
  private static boolean isComparable(Type type, Expr.Constant constant) {
    return switch (constant.value()) {
      case Long _ -> type == constant.type() || (type.isInteger() && constant.type().isInteger());
      case Double _ -> type.storage() == Type.Storage.DOUBLE;
      case null, default -> false;
    };
  }

  private PackedCondition inList(Expr operand, List<Expr> choices, boolean truth) {
    for (Expr choice : choices) {
      if (!(choice instanceof Expr.Constant listed && isComparable(operand.type(), listed))) {
        return null;
      }
    }
    return isIn(operand, union(choices), truth);
  }

  private static ValueRanges union(List<Expr> constants) {
    int half = constants.size() / 2;
    if (half == 0) {
      return constants.isEmpty()
          ? ValueRanges.NONE
          : ValueRanges.equalTo(((Expr.Constant) constants.getFirst()).value());
    }
    return union(constants.subList(0, half))
        .union(union(constants.subList(half, constants.size())));
  }

  /** The rows at which a number is not NULL, and is among the values, or else is not. */
  private PackedCondition isIn(Expr operand, ValueRanges values, boolean among) {
    int column = storedColumn(scan, operand);
    return packed(column) == null ? null : isIn(column, among ? values : values.complement());
  }

  private PackedCondition isIn(int column, ValueRanges values) {
    PackedCondition value =
        PackedCondition.of(new Field(column, false), packed(column).values(), values);
    return combine(true, List.of(value, isNull(column, false)));
  }

  private PackedCondition isNull(Expr operand, boolean wanted) {
    int column = storedColumn(scan, operand);
    return packed(column) == null ? null : isNull(column, wanted);
  }

  private PackedCondition isNull(int column, boolean wanted) {
    long flag = wanted ? 1 : 0;
    return PackedCondition.of(
        new Field(column, true), packed(column).nulls(), ValueRanges.between(flag, flag));
  }

  /** The table's column whose stored numbers are the operand's, or else {@link Scan#ROW_ID}. */
  static int storedColumn(Scan scan, Expr operand) {
    return switch (operand) {
      case Expr.Input input -> scan.columns().get(input.index());
      case Expr.Call(String function, List<Expr> arguments, Type type)
          when function.equals("cast") && Casts.changesNothing(arguments.getFirst().type(), type) ->
          storedColumn(scan, arguments.getFirst());
      default -> Scan.ROW_ID;
    };
  }

  private PackedColumn packed(int column) {
    return column == Scan.ROW_ID ? null : segment.packed(column);
  }

  private PackedCondition tabulate(Expr condition, boolean truth) {
    if (mostValues == 0
        || condition.inputs().cardinality() != 1
        || !Determinism.canMove(condition)
        || mayGrowWithNumber(condition)) {
      return null;
    }
    int input = condition.inputs().nextSetBit(0);
    int column = scan.columns().get(input);
    Type type = scan.types().get(input);
    Vector domain = domain(packed(column), type);
    if (domain == null || domain.size() == 0) {
      return null;
    }
    Evaluator evaluator = ExpressionCompiler.compile(condition.renumber(_ -> 0));
    Vector outcomes;
    Vector ofNull;
    try {
      outcomes = evaluator.evaluate(new Batch(domain.size(), List.of(domain))).flat();
      ofNull = evaluator.evaluate(new Batch(1, List.of(Vector.constant(type, null, 1)))).flat();
    } catch (SqlException _) {
      // Perhaps no wanted row has that value. If one does, the evaluator raises the error for it.
      return null;
    }
    long first = type.storage() == Type.Storage.LONG ? packed(column).values().least() : 0;
    ValueRanges.Builder passing = new ValueRanges.Builder();
    for (int i = 0; i < domain.size(); i++) {
      if (has(outcomes, i, truth)) {
        passing.add(first + i, first + i);
      }
    }
    PackedCondition nulls = has(ofNull, 0, truth) ? isNull(column, true) : constant(false);
    return combine(false, List.of(isIn(column, passing.build()), nulls));
  }

  /**
   * Whether a number from the column may set the size of a value, as in {@code repeat('x', n)}. A
   * table would evaluate it for numbers that no row has, or that another condition excludes.
   */
  private static boolean mayGrowWithNumber(Expr expression) {
    if (!(expression instanceof Expr.Call(String function, List<Expr> arguments, Type type))) {
      return false;
    }
    boolean mayGrow = type.storage() == Type.Storage.OBJECT && !KEEPING_SIZE.contains(function);
    return arguments.stream()
        .anyMatch(each -> (mayGrow && isNumberFromColumn(each)) || mayGrowWithNumber(each));
  }

  private static boolean isNumberFromColumn(Expr expression) {
    return (expression.type().isInteger() || expression.type() == Type.NUMERIC)
        && !expression.inputs().isEmpty();
  }

  private static boolean has(Vector truths, int row, boolean truth) {
    return !truths.isNull(row) && (((LongVector) truths).values()[row] == 1) == truth;
  }

  /** The values that a column can have, in the order of their stored numbers; null if too many. */
  private Vector domain(PackedColumn column, Type type) {
    Lanes values = column == null ? null : column.values();
    if (values == null
        || type.isSpatial()
        || Long.compareUnsigned(values.greatest() - values.least(), mostValues) >= 0) {
      return null;
    }
    return switch (type.storage()) {
      case LONG ->
          new LongVector(LongStream.rangeClosed(values.least(), values.greatest()).toArray());
      case DOUBLE -> null;
      case OBJECT -> column.dictionary().get();
    };
  }
}
