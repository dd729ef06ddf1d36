package org.geoquilt.expression.function;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.BPCHAR;
import static org.geoquilt.data.type.Type.BYTEA;
import static org.geoquilt.data.type.Type.CHAR;
import static org.geoquilt.data.type.Type.DATE;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.INTERVAL;
import static org.geoquilt.data.type.Type.JSON;
import static org.geoquilt.data.type.Type.JSONB;
import static org.geoquilt.data.type.Type.NAME;
import static org.geoquilt.data.type.Type.NUMERIC;
import static org.geoquilt.data.type.Type.OID;
import static org.geoquilt.data.type.Type.REAL;
import static org.geoquilt.data.type.Type.SMALLINT;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.TIME;
import static org.geoquilt.data.type.Type.TIMESTAMP;
import static org.geoquilt.data.type.Type.TIMESTAMPTZ;
import static org.geoquilt.data.type.Type.UNKNOWN;
import static org.geoquilt.data.type.Type.VARCHAR;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.List;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.GeoJsonWriter;
import org.geoquilt.data.format.Json;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.NamedOid;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;

/** The casts, as in {@code pg_cast}: which types convert to which, when, and how. */
public final class Casts {
  /** Where a conversion may happen. Each allows all that those before it do. */
  public enum Context {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
  }

  private static final List<Type> NUMBERS =
      List.of(SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE);
  public static final List<Type> TIMES = List.of(DATE, TIMESTAMP, TIMESTAMPTZ);
  public static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);
  public static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private static final MathContext HALF_UP_DIGITS = new MathContext(15, RoundingMode.HALF_UP);
  private static final MathContext HALF_DOWN_DIGITS = new MathContext(15, RoundingMode.HALF_DOWN);

  private Casts() {}

  public static boolean allows(Type from, Type to, Context context) {
    Context needed = from == to || from == UNKNOWN ? Context.IMPLICIT : needed(from, to);
    return needed != null && needed.compareTo(context) <= 0;
  }

  /** Null if there is no such cast. */
  private static Context needed(Type from, Type to) {
    for (List<Type> ladder : List.of(NUMBERS, TIMES)) {
      if (ladder.contains(from) && ladder.contains(to)) {
        return ladder.indexOf(from) < ladder.indexOf(to) ? Context.IMPLICIT : Context.ASSIGNMENT;
      }
    }
    if ((from == CHAR || to == CHAR) && !(from.isString() && to.isString())) {
      return null;
    }
    if (from.element() != null && to.element() != null) {
      if (to.isVector()) {
        return null;
      }
      return from.element() == to.element()
          ? Context.IMPLICIT
          : needed(from.element(), to.element());
    }
    if ((from.isString() && to.isString() && to != CHAR)
        || ((from.isInteger() || from.isNamedOid()) && to == OID)
        || (from == TIME && to == INTERVAL)
        || (to == GEOMETRY && (from == TEXT || from == VARCHAR || from == BYTEA || from == BOX2D))
        || (from == GEOMETRY && (to == GEOGRAPHY || to == BOX2D || to == BYTEA))) {
      return Context.IMPLICIT;
    }
    if (to.isString()
        || (from == Type.RASTER && (to == GEOMETRY || to == BYTEA))
        || ((from == OID || from.isNamedOid()) && to.isInteger())
        || (to == TIME && (from == TIMESTAMP || from == TIMESTAMPTZ || from == INTERVAL))
        || EnumSet.of(from, to).equals(EnumSet.of(JSON, JSONB))) {
      return Context.ASSIGNMENT;
    }
    boolean explicit =
        (from.isString() && to != UNKNOWN)
            || (from == GEOGRAPHY && (to == GEOMETRY || to == BYTEA))
            || (from == BYTEA && to == GEOGRAPHY)
            || (from == GEOMETRY && (to == JSON || to == JSONB))
            || (from == JSONB && (NUMBERS.contains(to) || to == BOOLEAN))
            || EnumSet.of(from, to).equals(EnumSet.of(BIGINT, Type.H3INDEX))
            || EnumSet.of(from, to).equals(EnumSet.of(BOOLEAN, INTEGER));
    return explicit ? Context.EXPLICIT : null;
  }

  /** Whether every value stays the very same object, in UTC. */
  public static boolean changesNothing(Type from, Type to) {
    return from == to
        || (from.isInteger() && (to == BIGINT || (to == INTEGER && from == SMALLINT)))
        || (from == REAL && to == DOUBLE)
        || (from.isString() && from != BPCHAR && (to == TEXT || to == VARCHAR))
        || (from != DATE && to != DATE && TIMES.contains(from) && TIMES.contains(to))
        || (from == GEOGRAPHY && to == GEOMETRY);
  }

  /** Returns an expression without the casts around it that change no value. */
  public static Expr withoutIdleCasts(Expr expression) {
    return expression instanceof Expr.Call(String function, List<Expr> arguments, Type type)
            && function.equals("cast")
            && changesNothing(arguments.getFirst().type(), type)
        ? withoutIdleCasts(arguments.getFirst())
        : expression;
  }

  /** Converts a value that is not NULL, by a cast that {@link #allows} has. */
  public static Object convert(Object value, Type from, Type to) {
    if (from == TIMESTAMPTZ && (to == TIMESTAMP || to == DATE || to == TIME)) {
      return convert(SessionZone.wallClock((Long) value), TIMESTAMP, to);
    }
    if (to == TIMESTAMPTZ && (from == TIMESTAMP || from == DATE)) {
      return SessionZone.instant((Long) convert(value, from, TIMESTAMP));
    }
    if (changesNothing(from, to)) {
      return value;
    }
    if (from == BPCHAR && to.isString()) {
      return convert(CharMatcher.is(' ').trimTrailingFrom((String) value), TEXT, to);
    }
    if (from == JSONB && to == BOOLEAN && !Json.kind((String) value).equals("boolean")) {
      throw Arguments.invalid(
          "cannot cast jsonb " + Json.kind((String) value) + " to type boolean");
    }
    if (from == JSONB && NUMBERS.contains(to)) {
      return convert(TextFormat.parse(NUMERIC, (String) value), NUMERIC, to);
    }
    if (to.isString()) {
      if (to == CHAR || to == NAME) {
        return TextFormat.parse(to, TextFormat.print(from, value));
      }
      return from == BOOLEAN ? String.valueOf((Long) value != 0) : TextFormat.print(from, value);
    }
    return switch (value) {
      case String _ when from.isNamedOid() -> fromLong(NamedOid.oid(value), to);
      case String text -> TextFormat.parse(to, text);
      case Long number -> fromLong(number, to);
      case Double number -> fromDouble(number, from, to);
      case BigDecimal number -> fromNumeric(number, to);
      case Geometry shape -> fromShape(shape, to);
      case Interval span -> Math.floorMod(span.micros(), Times.MICROS_PER_DAY);
      case Box box -> Geometries.ofBox(box, 0);
      case byte[] bytes when from == Type.RASTER && to == GEOMETRY -> Raster.of(bytes).hull();
      case byte[] bytes -> BinaryFormat.read(to, bytes, 0, bytes.length);
      case List<?> elements ->
          elements.stream()
              .map(each -> each == null ? null : convert(each, from.element(), to.element()))
              .toList();
      default -> throw new IllegalArgumentException("no cast from " + from + " to " + to);
    };
  }

  private static Object fromLong(long value, Type to) {
    return switch (to) {
      case NUMERIC -> BigDecimal.valueOf(value);
      case REAL -> (double) (float) value;
      case DOUBLE -> (double) value;
      case BOOLEAN -> value == 0 ? 0L : 1L;
      case DATE -> Math.floorDiv(value, Times.MICROS_PER_DAY);
      case TIMESTAMP -> Times.timestamp(value, 0);
      case TIME -> Math.floorMod(value, Times.MICROS_PER_DAY);
      case INTERVAL -> new Interval(0, 0, value);
      default -> Numerics.checked(to, value);
    };
  }

  private static Object fromDouble(double value, Type from, Type to) {
    if (to == REAL) {
      return Numerics.checked((float) value, Double.isInfinite(value), value == 0);
    }
    if (to == NUMERIC) {
      if (!Double.isFinite(value)) {
        throw Numerics.notFinite();
      }
      BigDecimal digits = from == REAL ? new BigDecimal(value, REAL_DIGITS) : fifteenDigits(value);
      return Numerics.checked(digits.stripTrailingZeros());
    }
    return Numerics.rounded(to, value);
  }

  /** The shortest decimal is quick to find, and rounds as the exact one does unless it is a tie. */
  private static BigDecimal fifteenDigits(double value) {
    BigDecimal shortest = BigDecimal.valueOf(value);
    BigDecimal up = shortest.round(HALF_UP_DIGITS);
    return Math.abs(value) >= Double.MIN_NORMAL
            && up.compareTo(shortest.round(HALF_DOWN_DIGITS)) == 0
        ? up
        : new BigDecimal(value, DOUBLE_DIGITS);
  }

  private static Object fromNumeric(BigDecimal value, Type to) {
    if (!to.isInteger()) {
      double nearest = to == REAL ? value.floatValue() : value.doubleValue();
      return Numerics.checked(nearest, false, value.signum() == 0);
    }
    BigInteger rounded = value.setScale(0, RoundingMode.HALF_UP).toBigInteger();
    if (rounded.bitLength() >= Long.SIZE) {
      throw Numerics.outOfRange(to);
    }
    return Numerics.checked(to, rounded.longValue());
  }

  private static Object fromShape(Geometry shape, Type to) {
    return switch (to) {
      case GEOGRAPHY -> Geometries.toGeography(shape);
      case BOX2D -> shape.isEmpty() ? null : Box.of(shape);
      case JSON ->
          GeoJsonWriter.write(
              shape, WktWriter.DEFAULT_DECIMALS, GeoJsonWriter.SHORT_CRS, CrsTables::authority);
      case JSONB -> Json.normalised((String) fromShape(shape, JSON));
      default -> Ewkb.write(shape);
    };
  }
}
