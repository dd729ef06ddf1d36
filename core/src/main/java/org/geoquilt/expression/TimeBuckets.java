package org.geoquilt.expression;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.geoquilt.data.type.CalendarUnit;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.WallClock;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.eval.ColumnValue;
import org.geoquilt.expression.eval.DictionaryEvaluator;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.eval.Let;
import org.geoquilt.expression.function.time.TimeFunctions;
import org.geoquilt.expression.ir.Expr;

/**
 * Timestamps are nearly all different, but most expressions tell few of them apart. One that reads
 * only the date, or only the hour and the minute, of one zone's clocks is evaluated once for each
 * such <em>bucket</em>, through a {@link DictionaryEvaluator}.
 */
record TimeBuckets(Grain grain, ZoneId zone) {
  enum Grain {
    DAYS,
    MINUTES_OF_DAY
  }

  private static final Set<String> FIELDS_OF_DATE = Set.of("dow", "isodow", "doy", "isoyear");

  /** The buckets of an expression of one column, or null if it may read all of that column. */
  static TimeBuckets of(Expr expr) {
    for (Grain grain : Grain.values()) {
      Set<ZoneId> zones = new HashSet<>();
      if (suffice(grain, expr, zones) && zones.size() == 1) {
        return new TimeBuckets(grain, zones.iterator().next());
      }
    }
    return null;
  }

  /** Adds the zones in which the expression reads its buckets. */
  private static boolean suffice(Grain grain, Expr expr, Set<ZoneId> zones) {
    if (!(expr instanceof Expr.Call given)) {
      return expr instanceof Expr.Constant;
    }
    boolean hasSettings = given.function().equals(InZone.NAME);
    Expr.Call call = hasSettings ? InZone.callOf(given) : given;
    Expr time = timeReadBy(grain, call);
    ZoneId session = hasSettings ? InZone.settingsOf(given).zone() : ZoneOffset.UTC;
    ZoneId zone = time == null ? null : clockOf(time, session);
    if (zone != null) {
      zones.add(zone);
      return true;
    }
    return !call.function().equals(Let.NAME)
        && call.arguments().stream().allMatch(argument -> suffice(grain, argument, zones));
  }

  /** Returns the argument of which a call reads only the bucket, or null. */
  private static Expr timeReadBy(Grain grain, Expr.Call call) {
    List<Expr> arguments = call.arguments();
    String field = arguments.size() == 2 ? text(arguments.getFirst()).toLowerCase(Locale.ROOT) : "";
    CalendarUnit unit = CalendarUnit.named(field).orElse(null);
    boolean isWholeDays = unit != null && unit.compareTo(CalendarUnit.DAY) >= 0;
    boolean byDays = grain == Grain.DAYS;
    return switch (call.function()) {
      case "cast", "date" -> byDays && call.type() == Type.DATE ? arguments.getLast() : null;
      case "date_trunc" -> byDays && isWholeDays ? arguments.getLast() : null;
      case "to_char" ->
          arguments.getLast() instanceof Expr.Constant(String template, _)
                  && TimeFunctions.printsOnly(byDays, template)
              ? arguments.getFirst()
              : null;
      case "extract", "date_part" ->
          (byDays
                  ? isWholeDays || FIELDS_OF_DATE.contains(field)
                  : unit == CalendarUnit.HOUR || unit == CalendarUnit.MINUTE)
              ? arguments.getLast()
              : null;
      default -> null;
    };
  }

  /** Returns the zone whose clocks show this at the column's instant, or null if it is no such. */
  private static ZoneId clockOf(Expr time, ZoneId session) {
    if (time instanceof Expr.Input(_, Type type)) {
      return type == Type.TIMESTAMPTZ ? session : type == Type.TIMESTAMP ? ZoneOffset.UTC : null;
    }
    if (time instanceof Expr.Call(String function, List<Expr> arguments, _)
        && function.equals("timezone")
        && arguments.getLast() instanceof Expr.Input(_, Type type)
        && type == Type.TIMESTAMPTZ) {
      try {
        return Times.zone(text(arguments.getFirst()));
      } catch (SqlException unknown) {
        // The first row will raise it.
        return null;
      }
    }
    return null;
  }

  private static String text(Expr expr) {
    return expr instanceof Expr.Constant(String text, _) ? text : "";
  }

  /** The arguments are those of {@link DictionaryEvaluator}. */
  Evaluator evaluator(Evaluator column, Evaluator ofEntry, Type type) {
    WallClock clock = new WallClock(zone);
    long steadyDay = clock.steadyDay() * Times.MICROS_PER_DAY;
    LongUnaryOperator instantIn =
        grain == Grain.DAYS
            ? clock::instantIn
            : minute -> Times.instant(steadyDay + minute * Times.MICROS_PER_MINUTE, zone);
    Evaluator instants = mapped(new ColumnValue(0), instantIn);
    Evaluator ofBucket =
        new Evaluator() {
          @Override
          public Vector evaluate(Batch batch, int[] rows) {
            return ofEntry.evaluate(
                new Batch(count(batch, rows), List.of(instants.evaluate(batch, rows))));
          }
        };
    LongUnaryOperator bucketOf =
        grain == Grain.DAYS
            ? time -> Math.floorDiv(clock.at(time), Times.MICROS_PER_DAY)
            : time -> Math.floorMod(clock.at(time), Times.MICROS_PER_DAY) / Times.MICROS_PER_MINUTE;
    return new DictionaryEvaluator(mapped(column, bucketOf), ofBucket, type);
  }

  private static Evaluator mapped(Evaluator operand, LongUnaryOperator function) {
    return new Evaluator() {
      @Override
      public Vector evaluate(Batch batch, int[] rows) {
        return ((LongVector) operand.evaluate(batch, rows).flat()).map(function);
      }
    };
  }
}
