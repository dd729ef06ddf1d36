package org.geoquilt.expression.function.math;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.REAL;
import static org.geoquilt.data.type.Type.SMALLINT;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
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
  /** Makes a number like {@code random()}'s from two of those. Only the planner calls it. */
  public static final String HASH_OF_DRAWS = "hash_of_draws";

  /** Makes a value like {@code gen_random_uuid()}'s from such a number. */
  public static final String UUID_OF_DRAW = "uuid_of_draw";

  private static final double RADIANS_PER_DEGREE = Math.PI / 180;

  private MathFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    for (Type type : List.of(SMALLINT, INTEGER, BIGINT)) {
      defineOnIntegers(registry, type);
    }
    for (Type type : List.of(REAL, DOUBLE)) {
      registry.define("+", type).returns(type, row -> row.get(0));
      registry.define("-", type).returns(type, row -> -row.real(0));
      registry.define("abs @", type).returns(type, row -> Math.abs(row.real(0)));
    }
    unary(registry, "round", Math::rint);
    unary(registry, "floor", Math::floor);
    unary(registry, "ceil ceiling", Math::ceil);
    unary(registry, "trunc", x -> x < 0 ? Math.ceil(x) : Math.floor(x));
    unary(registry, "sign", x -> x > 0 ? 1 : x < 0 ? -1 : 0);
    unary(registry, "sqrt |/", x -> Math.sqrt(radicand(x)));
    unary(registry, "cbrt ||/", StrictMath::cbrt);
    unary(
        registry,
        "exp",
        x -> Numerics.checked(StrictMath.exp(x), Double.isInfinite(x), Double.isInfinite(x)));
    unary(registry, "ln", x -> StrictMath.log(logarithmand(x)));
    unary(registry, "log log10", x -> StrictMath.log10(logarithmand(x)));
    defineTrigonometry(registry);
    registry
        .define("power pow ^", DOUBLE, DOUBLE)
        .returns(DOUBLE, row -> power(row.real(0), row.real(1)));
    registry
        .define("width_bucket", DOUBLE, DOUBLE, DOUBLE, INTEGER)
        .returns(INTEGER, MathFunctions::widthBucket);
    registry.define("gen_random_uuid").returnsAnew(Type.UUID, _ -> UUID.randomUUID().toString());
    registry.defineVariadic(
        "num_nulls", INTEGER, row -> Stream.of(row.values()).filter(Objects::isNull).count());
    registry.defineVariadic(
        "num_nonnulls", INTEGER, row -> Stream.of(row.values()).filter(Objects::nonNull).count());
    registry.define("random").returnsAnew(DOUBLE, _ -> ThreadLocalRandom.current().nextDouble());
    registry
        .define(HASH_OF_DRAWS, DOUBLE, DOUBLE)
        .returns(DOUBLE, row -> hashOfDraws(row.real(0), row.real(1)));
    registry.define(UUID_OF_DRAW, DOUBLE).returns(Type.UUID, row -> uuidOfDraw(row.real(0)));
  }

  /** The fixed bits say that it is a random one. */
  private static String uuidOfDraw(double draw) {
    SplittableRandom bits = new SplittableRandom(Double.doubleToLongBits(draw));
    return new UUID((bits.nextLong() & ~0xF000L) | 0x4000, (bits.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }

  private static double hashOfDraws(double one, double other) {
    long seed =
        HashCommon.murmurHash3(Double.doubleToLongBits(one)) + Double.doubleToLongBits(other);
    return (HashCommon.murmurHash3(seed) >>> 11) * 0x1p-53;
  }

  private static void defineOnIntegers(FunctionRegistry registry, Type type) {
    int shiftMask = (type == BIGINT ? Long.SIZE : Integer.SIZE) - 1;
    registry.define("+", type).returns(type, row -> row.get(0));
    registry
        .define("-", type)
        .returns(type, row -> Numerics.checked(type, Math.negateExact(row.integer(0))));
    registry
        .define("abs @", type)
        .returns(type, row -> Numerics.checked(type, Math.absExact(row.integer(0))));
    registry.define("~", type).returns(type, row -> ~row.integer(0));
    registry.define("&", type, type).returns(type, row -> row.integer(0) & row.integer(1));
    registry.define("|", type, type).returns(type, row -> row.integer(0) | row.integer(1));
    registry.define("#", type, type).returns(type, row -> row.integer(0) ^ row.integer(1));
    registry
        .define(">>", type, INTEGER)
        .returns(type, row -> row.integer(0) >> (row.integer(1) & shiftMask));
    registry
        .define("<<", type, INTEGER)
        .returns(type, row -> wrap(type, row.integer(0) << (row.integer(1) & shiftMask)));
    registry
        .define("gcd", type, type)
        .returns(
            type,
            row ->
                Numerics.checked(
                    type,
                    LongMath.gcd(Math.absExact(row.integer(0)), Math.absExact(row.integer(1)))));
  }

  private static void defineTrigonometry(FunctionRegistry registry) {
    registry.define("pi").returns(DOUBLE, _ -> Math.PI);
    unary(registry, "radians", x -> x * RADIANS_PER_DEGREE);
    unary(
        registry,
        "degrees",
        x -> Numerics.checked(x / RADIANS_PER_DEGREE, Double.isInfinite(x), x == 0));
    unary(registry, "sin", x -> StrictMath.sin(within(x, Double.MAX_VALUE)));
    unary(registry, "cos", x -> StrictMath.cos(within(x, Double.MAX_VALUE)));
    unary(registry, "tan", x -> StrictMath.tan(within(x, Double.MAX_VALUE)));
    unary(registry, "cot", x -> 1 / StrictMath.tan(within(x, Double.MAX_VALUE)));
    unary(registry, "asin", x -> StrictMath.asin(within(x, 1)));
    unary(registry, "acos", x -> StrictMath.acos(within(x, 1)));
    unary(registry, "atan", StrictMath::atan);
    unary(registry, "sinh", StrictMath::sinh);
    unary(registry, "cosh", StrictMath::cosh);
    unary(registry, "tanh", StrictMath::tanh);
    registry
        .define("atan2", DOUBLE, DOUBLE)
        .returns(DOUBLE, row -> StrictMath.atan2(row.real(0), row.real(1)));
  }

  private static void unary(FunctionRegistry registry, String names, DoubleUnaryOperator function) {
    registry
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
