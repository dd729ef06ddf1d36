package org.geoquilt.expression.function.math;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.DATE;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.REAL;
import static org.geoquilt.data.type.Type.SMALLINT;

import java.util.List;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.ir.Expr;

/** The operators on integers, dates and floating-point numbers, with PostgreSQL's range checks. */
public final class ArithmeticOperators extends Evaluator {
  private static final List<Type> INTEGERS = List.of(SMALLINT, INTEGER, BIGINT);

  private final char operator;
  private final Type type;
  private final Evaluator left;
  private final Evaluator right;

  /** The right operand if it is an integer constant that divides and is small, or else 0. */
  private final long divisor;

  private ArithmeticOperators(Expr.Call call, List<Evaluator> operands) {
    this.operator = call.function().equals("mod") ? '%' : call.function().charAt(0);
    this.type = call.type();
    this.left = operands.getFirst();
    this.right = operands.getLast();
    divisor =
        (operator == '/' || operator == '%')
                && call.arguments().getLast() instanceof Expr.Constant(Long constant, _)
                && constant >>> Integer.SIZE == 0
            ? constant
            : 0;
  }

  public static void defineIn(FunctionRegistry registry) {
    for (Type left : INTEGERS) {
      for (Type right : INTEGERS) {
        Type wider = INTEGERS.indexOf(left) < INTEGERS.indexOf(right) ? right : left;
        registry.define("+ - * / %", left, right).compiles(wider, ArithmeticOperators::new);
      }
      registry.define("mod", left, left).compiles(left, ArithmeticOperators::new);
    }
    registry.define("+ - * /", REAL, REAL).compiles(REAL, ArithmeticOperators::new);
    registry.define("+ - * /", REAL, DOUBLE).compiles(DOUBLE, ArithmeticOperators::new);
    registry.define("+ - * /", DOUBLE, REAL).compiles(DOUBLE, ArithmeticOperators::new);
    registry.define("+ - * /", DOUBLE, DOUBLE).compiles(DOUBLE, ArithmeticOperators::new);
    registry.define("+ -", DATE, INTEGER).compiles(DATE, ArithmeticOperators::new);
    registry.define("+", INTEGER, DATE).compiles(DATE, ArithmeticOperators::new);
    registry.define("-", DATE, DATE).compiles(INTEGER, ArithmeticOperators::new);
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Vector first = left.operand(batch, rows);
    Vector second = right.operand(batch, rows);
    return first instanceof LongVector longs
        ? onLongs(longs, (LongVector) second, count(batch, rows))
        : onDoubles((DoubleVector) first, (DoubleVector) second, count(batch, rows));
  }

  private LongVector onLongs(LongVector first, LongVector second, int count) {
    long[] a = first.values();
    long[] b = second.values();
    boolean[] nulls = eitherNull(first.nulls(), second.nulls(), count);
    long[] results = new long[count];
    if ((operator == '+' || operator == '-') && addsSmallNumbers(a, b, results)) {
      return new LongVector(results, nulls);
    }
    if (divisor > 1 && dividesSmallNumbers(a, results)) {
      return new LongVector(results, nulls);
    }
    long least = 0;
    long most = 0;
    try {
      for (int i = 0; i < count; i++) {
        long result = nulls != null && nulls[i] ? 0 : apply(a[i], b[i]);
        results[i] = result;
        least = Math.min(least, result);
        most = Math.max(most, result);
      }
    } catch (ArithmeticException e) {
      throw Numerics.outOfRange(type);
    }
    checkRange(least);
    checkRange(most);
    return new LongVector(results, nulls);
  }

  /**
   * Adds or subtracts in a loop that becomes vector instructions. The results count only if all the
   * operands, even those of NULL rows, are so small that no result needs a check.
   */
  private boolean addsSmallNumbers(long[] a, long[] b, long[] results) {
    long negation = operator == '-' ? -1 : 0;
    for (int i = 0; i < results.length; i++) {
      results[i] = a[i] + ((b[i] ^ negation) - negation);
    }
    long magnitudes = 0;
    for (int i = 0; i < results.length; i++) {
      magnitudes |= (a[i] ^ (a[i] >> 63)) | (b[i] ^ (b[i] >> 63));
    }
    return magnitudes >>> safeBits() == 0;
  }

  /**
   * Divides by multiplying with a reciprocal, after Lemire, Kaser and Kurz. The results count only
   * if all the operands have 32 bits and no sign.
   */
  private boolean dividesSmallNumbers(long[] a, long[] results) {
    long reciprocal = Long.divideUnsigned(-1, divisor) + 1;
    long by = divisor;
    boolean wantsRemainder = operator == '%';
    long bits = 0;
    for (int i = 0; i < results.length; i++) {
      long quotient = Math.unsignedMultiplyHigh(reciprocal, a[i]);
      results[i] = wantsRemainder ? a[i] - quotient * by : quotient;
      bits |= a[i];
    }
    return bits >>> Integer.SIZE == 0;
  }

  /** Two numbers of so many bits add up to one in range. The earliest date is -2,440,588. */
  private int safeBits() {
    return switch (type) {
      case SMALLINT -> 13;
      case DATE -> 20;
      case INTEGER -> 29;
      default -> 61;
    };
  }

  private long apply(long a, long b) {
    if (b == 0 && (operator == '/' || operator == '%')) {
      throw Numerics.divisionByZero();
    }
    return switch (operator) {
      case '+' -> Math.addExact(a, b);
      case '-' -> Math.subtractExact(a, b);
      case '*' -> Math.multiplyExact(a, b);
      case '/' -> Math.divideExact(a, b);
      default -> a % b;
    };
  }

  private void checkRange(long value) {
    if (type == DATE) {
      Times.checkedDate(value);
    } else {
      Numerics.checked(type, value);
    }
  }

  private DoubleVector onDoubles(DoubleVector first, DoubleVector second, int count) {
    double[] a = first.values();
    double[] b = second.values();
    boolean[] nulls = eitherNull(first.nulls(), second.nulls(), count);
    double[] results = new double[count];
    for (int i = 0; i < count; i++) {
      results[i] = nulls != null && nulls[i] ? 0 : apply(a[i], b[i]);
    }
    return new DoubleVector(results, nulls);
  }

  /** A double holds more than twice a float's digits, so rounding twice gives a real's result. */
  private double apply(double a, double b) {
    double exact =
        switch (operator) {
          case '+' -> a + b;
          case '-' -> a - b;
          case '*' -> a * b;
          default -> a / b;
        };
    double result = type == REAL ? (float) exact : exact;
    if (result != 0 && Double.isFinite(result)) {
      return result;
    }
    if (operator == '/' && b == 0 && !Double.isNaN(a)) {
      throw Numerics.divisionByZero();
    }
    boolean infinite = Double.isInfinite(a) || Double.isInfinite(b);
    return Numerics.checked(
        result, infinite, operator == '+' || operator == '-' || a == 0 || b == 0 || infinite);
  }
}
