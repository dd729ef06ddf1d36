package org.geoquilt.expression.function.comparison;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.JSON;
import static org.geoquilt.data.type.Type.UNKNOWN;
import static org.geoquilt.data.type.Type.VARCHAR;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.eval.ConstantValue;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.eval.RangeCheck;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.DecimalKernels;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.Kernel;
import org.geoquilt.expression.ir.Expr;

/** The six comparison operators. */
public final class ComparisonOperators extends Evaluator {
  /** Each operator is the set of outcomes that make it true. */
  private static final int LESS = 1;

  private static final int EQUAL = 2;
  private static final int GREATER = 4;
  private static final Map<String, Integer> OPERATORS =
      Map.of(
          "<",
          LESS,
          "=",
          EQUAL,
          ">",
          GREATER,
          "<=",
          LESS | EQUAL,
          ">=",
          GREATER | EQUAL,
          "<>",
          LESS | GREATER,
          "!=",
          LESS | GREATER);

  private final int outcomes;
  private final boolean comparesLongs;
  private final Evaluator left;
  private final Evaluator right;

  private ComparisonOperators(int outcomes, Evaluator left, Evaluator right, Type type) {
    comparesLongs = type.storage() == Type.Storage.LONG;
    this.outcomes = outcomes;
    this.left = left;
    this.right = right;
  }

  public static void defineIn(FunctionRegistry registry) {
    registry.define("is_single_row", BIGINT).returns(BOOLEAN, a -> requireSingleRow(a.integer(0)));
    String symbols = String.join(" ", OPERATORS.keySet());
    for (Type left : Type.values()) {
      for (Type right : Type.values()) {
        if (comparable(left, right)) {
          registry.define(symbols, left, right).compiles(BOOLEAN, ComparisonOperators::compile);
        }
      }
    }
    registry
        .define("not", BOOLEAN)
        .compiles(BOOLEAN, (_, operands) -> new RangeCheck(operands.getFirst(), 0, 0));
  }

  private static boolean comparable(Type left, Type right) {
    return left == right
        ? left != UNKNOWN
            && left != JSON
            && left != Type.XML
            && left != VARCHAR
            && !left.isNamedOid()
            && left != Type.BPCHAR
            && left != Type.JSON_ARRAY
            && left != BOX2D
        : (left.isInteger() && right.isInteger())
            || (left.storage() == Type.Storage.DOUBLE && right.storage() == Type.Storage.DOUBLE);
  }

  private static Evaluator compile(Expr.Call call, List<Evaluator> operands) {
    int outcomes = OPERATORS.get(call.function());
    Type type = call.arguments().getFirst().type();
    if (type.isSpatial() && (outcomes == EQUAL || outcomes == (LESS | GREATER))) {
      // Only equal bytes tie, and they are quicker to compare than places in the order.
      return BoxedCall.strict(
          call,
          operands,
          row -> {
            byte[] first = BinaryFormat.write(type, row.get(0));
            byte[] second = BinaryFormat.write(type, row.get(1));
            return truth(outcomes, Integer.signum(Arrays.compare(first, second)));
          });
    } else if (type.storage() == Type.Storage.OBJECT) {
      return BoxedCall.strict(
          call,
          operands,
          row -> truth(outcomes, Integer.signum(ValueOrder.compare(type, row.get(0), row.get(1)))),
          type == Type.NUMERIC
              ? DecimalKernels.comparing(sign -> truth(outcomes, sign))
              : Kernel.NONE);
    }
    Evaluator range = asRange(outcomes, operands.getFirst(), operands.getLast());
    if (range == null) {
      int mirrored = (outcomes & EQUAL) | (outcomes & LESS) << 2 | (outcomes & GREATER) >> 2;
      range = asRange(mirrored, operands.getLast(), operands.getFirst());
    }
    return range != null
        ? range
        : new ComparisonOperators(outcomes, operands.getFirst(), operands.getLast(), type);
  }

  /** Null unless the bound is a constant long and the true values are one range, or none. */
  private static Evaluator asRange(int outcomes, Evaluator value, Evaluator bound) {
    if (!(bound instanceof ConstantValue constant && constant.value() instanceof Long limit)
        || outcomes == (LESS | GREATER)
        || limit == Long.MIN_VALUE
        || limit == Long.MAX_VALUE) {
      return null;
    }
    long strictness = (outcomes & EQUAL) == 0 ? 1 : 0;
    return new RangeCheck(
        value,
        (outcomes & LESS) != 0 ? Long.MIN_VALUE : limit + strictness,
        (outcomes & GREATER) != 0 ? Long.MAX_VALUE : limit - strictness);
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    long[] truths = new long[count(batch, rows)];
    Vector first = left.operand(batch, rows);
    Vector second = right.operand(batch, rows);
    if (first instanceof LongVector(long[] a, boolean[] aNulls)) {
      LongVector other = (LongVector) second;
      long[] b = other.values();
      for (int i = 0; i < truths.length; i++) {
        truths[i] = truth(outcomes, (a[i] > b[i] ? 1 : 0) - (a[i] < b[i] ? 1 : 0));
      }
      return new LongVector(truths, eitherNull(aNulls, other.nulls(), truths.length));
    }
    DoubleVector a = (DoubleVector) first;
    DoubleVector b = (DoubleVector) second;
    for (int i = 0; i < truths.length; i++) {
      truths[i] =
          truth(outcomes, Integer.signum(ValueOrder.compareDoubles(a.values()[i], b.values()[i])));
    }
    return new LongVector(truths, eitherNull(a.nulls(), b.nulls(), truths.length));
  }

  /** Two columns of longs, as in most conditions of joins, need no vector of truth values. */
  @Override
  public int[] select(Batch batch, int[] rows) {
    if (!comparesLongs) {
      return super.select(batch, rows);
    }
    int count = count(batch, rows);
    Vector one = left.evaluate(batch, rows);
    Vector other = right.evaluate(batch, rows);
    int[] positions = roomForPositions(count);
    if (one instanceof DictionaryVector(LongVector first, int[] firstIds)
        && other instanceof DictionaryVector(LongVector second, int[] secondIds)
        && hasNoNulls(first, firstIds)
        && hasNoNulls(second, secondIds)) {
      return rowsAt(
          rows,
          positions,
          selectByIds(first.values(), firstIds, second.values(), secondIds, positions),
          null);
    }
    LongVector first = (LongVector) one.flat();
    LongVector second = (LongVector) other.flat();
    long[] a = first.values();
    long[] b = second.values();
    int found = 0;
    for (int i = 0; i < count; i++) {
      positions[found] = i;
      found += holds(a[i], b[i]);
    }
    return rowsAt(rows, positions, found, eitherNull(first.nulls(), second.nulls(), count));
  }

  /** Compares a join's pairs where their values lie, and returns how many pass. */
  private int selectByIds(long[] a, int[] aIds, long[] b, int[] bIds, int[] positions) {
    int found = 0;
    for (int i = 0; i < aIds.length; i++) {
      positions[found] = i;
      found += holds(a[aIds[i]], b[bIds[i]]);
    }
    return found;
  }

  private static boolean hasNoNulls(LongVector dictionary, int[] ids) {
    int signs = 0;
    for (int id : ids) {
      signs |= id;
    }
    return signs >= 0 && dictionary.nulls() == null;
  }

  /** Returns 1 or 0, without a branch. */
  private int holds(long a, long b) {
    return outcomes >> (1 - isLess(a, b) + isLess(b, a)) & 1;
  }

  /** 1 or 0: the sign of the difference, corrected where that overflows. It has no branch. */
  private static int isLess(long a, long b) {
    long difference = a - b;
    return (int) ((difference ^ ((a ^ b) & (difference ^ a))) >>> (Long.SIZE - 1));
  }

  private static long truth(int outcomes, int sign) {
    return outcomes >> (sign + 1) & 1;
  }

  /** True, unless a scalar subquery has had too many rows. */
  private static long requireSingleRow(long rows) {
    if (rows > 1) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "more than one row returned by a subquery used as an expression");
    }
    return 1;
  }
}
