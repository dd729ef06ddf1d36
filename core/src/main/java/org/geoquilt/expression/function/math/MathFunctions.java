package org.geoquilt.expression.function.math;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.REAL;
import static org.geoquilt.data.type.Type.SMALLINT;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.eval.DoubleFunctionCall;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;

/** Functions of integers and floating-point numbers. StrictMath gives every node the same bits. */
public final class MathFunctions {
  private static final double RADIANS_PER_DEGREE = Math.PI / 180;

  private MathFunctions() {}

  public static void defineIn(FunctionRegistry library) {
    for (Type type : List.of(SMALLINT, INTEGER, BIGINT)) {
      defineOnIntegers(library, type);
    }
    for (Type type : List.of(REAL, DOUBLE)) {
      library.define("+", type).returns(type, row -> row.get(0));
      library.define("-", type).returns(type, row -> -row.real(0));
      library.define("abs @", type).returns(type, row -> Math.abs(row.real(0)));
    }
    unary(library, "round", Math::rint);
    unary(library, "floor", Math::floor);
    unary(library, "ceil ceiling", Math::ceil);
    unary(library, "trunc", x -> x < 0 ? Math.ceil(x) : Math.floor(x));
    unary(library, "sign", x -> x > 0 ? 1 : x < 0 ? -1 : 0);
    unary(library, "sqrt |/", x -> Math.sqrt(radicand(x)));
    unary(library, "cbrt ||/", StrictMath::cbrt);
    unary(
        library,
        "exp",
        x -> Numerics.checked(StrictMath.exp(x), Double.isInfinite(x), Double.isInfinite(x)));
    unary(library, "ln", x -> StrictMath.log(logarithmand(x)));
    unary(library, "log log10", x -> StrictMath.log10(logarithmand(x)));
    defineTrigonometry(library);
    library
        .define("power pow ^", DOUBLE, DOUBLE)
        .returns(DOUBLE, row -> power(row.real(0), row.real(1)));
    library
        .define("width_bucket", DOUBLE, DOUBLE, DOUBLE, INTEGER)
        .returns(INTEGER, MathFunctions::widthBucket);
    library.define("gen_random_uuid").returnsAnew(Type.UUID, _ -> UUID.randomUUID().toString());
    library.defineVariadic(
        "num_nulls", INTEGER, row -> Stream.of(row.values()).filter(Objects::isNull).count());
    library.defineVariadic(
        "num_nonnulls", INTEGER, row -> Stream.of(row.values()).filter(Objects::nonNull).count());
    library.define("random").returnsAnew(DOUBLE, _ -> ThreadLocalRandom.current().nextDouble());
  }

  private static void defineOnIntegers(FunctionRegistry library, Type type) {
    int shiftMask = (type == BIGINT ? Long.SIZE : Integer.SIZE) - 1;
    library.define("+", type).returns(type, row -> row.get(0));
    library
        .define("-", type)
        .returns(type, row -> Numerics.checked(type, Math.negateExact(row.integer(0))));
    library
        .define("abs @", type)
        .returns(type, row -> Numerics.checked(type, Math.absExact(row.integer(0))));
    library.define("~", type).returns(type, row -> ~row.integer(0));
    library.define("&", type, type).returns(type, row -> row.integer(0) & row.integer(1));
    library.define("|", type, type).returns(type, row -> row.integer(0) | row.integer(1));
    library.define("#", type, type).returns(type, row -> row.integer(0) ^ row.integer(1));
    library
        .define(">>", type, INTEGER)
        .returns(type, row -> row.integer(0) >> (row.integer(1) & shiftMask));
    library
        .define("<<", type, INTEGER)
        .returns(type, row -> wrap(type, row.integer(0) << (row.integer(1) & shiftMask)));
    library
        .define("gcd", type, type)
        .returns(
            type,
            row ->
                Numerics.checked(
                    type,
                    LongMath.gcd(Math.absExact(row.integer(0)), Math.absExact(row.integer(1)))));
  }

  private static void defineTrigonometry(FunctionRegistry library) {
    library.define("pi").returns(DOUBLE, _ -> Math.PI);
    unary(library, "radians", x -> x * RADIANS_PER_DEGREE);
    unary(
        library,
        "degrees",
        x -> Numerics.checked(x / RADIANS_PER_DEGREE, Double.isInfinite(x), x == 0));
    unary(library, "sin", x -> StrictMath.sin(within(x, Double.MAX_VALUE)));
    unary(library, "cos", x -> StrictMath.cos(within(x, Double.MAX_VALUE)));
    unary(library, "tan", x -> StrictMath.tan(within(x, Double.MAX_VALUE)));
    unary(library, "cot", x -> 1 / StrictMath.tan(within(x, Double.MAX_VALUE)));
    unary(library, "asin", x -> StrictMath.asin(within(x, 1)));
    unary(library, "acos", x -> StrictMath.acos(within(x, 1)));
    unary(library, "atan", StrictMath::atan);
    unary(library, "sinh", StrictMath::sinh);
    unary(library, "cosh", StrictMath::cosh);
    unary(library, "tanh", StrictMath::tanh);
    library
        .define("atan2", DOUBLE, DOUBLE)
        .returns(DOUBLE, row -> StrictMath.atan2(row.real(0), row.real(1)));
  }

  private static void unary(FunctionRegistry library, String names, DoubleUnaryOperator function) {
    library
        .define(names, DOUBLE)
        .compiles(DOUBLE, (_, arguments) -> new DoubleFunctionCall(arguments.getFirst(), function));
  }

  private static long wrap(Type type, long value) {
    return type == SMALLINT ? (short) value : type == INTEGER ? (int) value : value;
  }

  private static double within(double x, double limit) {
    if (Math.abs(x) > limit) {
      throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "input is out of range");
    }
    return x;
  }

  static double radicand(double x) {
    if (x < 0) {
      throw new SqlException(
          SqlState.INVALID_POWER_ARGUMENT, "cannot take square root of a negative number");
    }
    return x;
  }

  static double logarithmand(double x) {
    if (x <= 0) {
      throw new SqlException(
          SqlState.INVALID_LOGARITHM_ARGUMENT,
          "cannot take logarithm of " + (x == 0 ? "zero" : "a negative number"));
    }
    return x;
  }

  static void checkPower(double base, double exponent) {
    if (base == 0 && exponent < 0) {
      throw new SqlException(
          SqlState.INVALID_POWER_ARGUMENT, "zero raised to a negative power is undefined");
    }
    if (base < 0 && Math.floor(exponent) < exponent) {
      throw new SqlException(
          SqlState.INVALID_POWER_ARGUMENT,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  private static double power(double base, double exponent) {
    checkPower(base, exponent);
    boolean infinite = Double.isInfinite(base) || Double.isInfinite(exponent);
    return base == 1 || (base == -1 && infinite)
        ? 1
        : Numerics.checked(StrictMath.pow(base, exponent), infinite, infinite || base == 0);
  }

  private static long widthBucket(Arguments row) {
    double value = row.real(0);
    double from = row.real(1);
    double to = row.real(2);
    long buckets = row.integer(3);
    checkBuckets(buckets, from != to && Double.isFinite(to - from) && !Double.isNaN(value));
    if (from < to ? value < from : value > from) {
      return 0;
    }
    boolean beyond = from < to ? value >= to : value <= to;
    double bucket = beyond ? buckets + 1.0 : buckets * (value - from) / (to - from) + 1;
    return Numerics.checked(INTEGER, (long) bucket);
  }

  static void checkBuckets(long buckets, boolean boundsAreValid) {
    if (buckets <= 0 || !boundsAreValid) {
      throw Arguments.invalid(
          "width_bucket needs a positive count and two different finite bounds");
    }
  }
}
