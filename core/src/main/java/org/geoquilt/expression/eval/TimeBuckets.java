package org.geoquilt.expression.eval;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.geoquilt.data.type.CalendarUnit;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;

/**
 * Timestamps are nearly all different, but most expressions tell few of them apart. One that reads
 * only the date, or only the hour and the minute, is evaluated once for each such <em>bucket</em>,
 * through a {@link DictionaryEvaluator}. A call in another zone than UTC has another form, and is
 * not recognised.
 */
public enum TimeBuckets {
  DAYS(Times.MICROS_PER_DAY),
  MINUTES_OF_DAY(Times.MICROS_PER_MINUTE);

  private static final Set<String> FIELDS_OF_DATE = Set.of("dow", "isodow", "doy", "isoyear");

  private final long micros;

  TimeBuckets(long micros) {
    this.micros = micros;
  }

  /** The buckets of an expression of one column, or null if it may read all of that column. */
  public static TimeBuckets of(Expr expr) {
    return DAYS.suffice(expr) ? DAYS : MINUTES_OF_DAY.suffice(expr) ? MINUTES_OF_DAY : null;
  }

  private boolean suffice(Expr expr) {
    return switch (expr) {
      case Expr.Constant _ -> true;
      case Expr.Input _ -> false;
      case Expr.Call call when call.function().equals(Let.NAME) -> false;
      case Expr.Call call -> readsBucket(call) || call.arguments().stream().allMatch(this::suffice);
    };
  }

  private boolean readsBucket(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    if (arguments.isEmpty()
        || !(arguments.getLast() instanceof Expr.Input(_, Type type))
        || (type != Type.TIMESTAMP && type != Type.TIMESTAMPTZ)) {
      return false;
    }
    String field =
        arguments.size() == 2 && arguments.getFirst() instanceof Expr.Constant(String text, _)
            ? text.toLowerCase(Locale.ROOT)
            : "";
    CalendarUnit unit = CalendarUnit.named(field).orElse(null);
    boolean isWholeDays = unit != null && unit.compareTo(CalendarUnit.DAY) >= 0;
    return switch (call.function()) {
      case "cast", "date" -> this == DAYS && call.type() == Type.DATE;
      case "date_trunc" -> this == DAYS && isWholeDays;
      case "extract", "date_part" ->
          this == DAYS
              ? isWholeDays || FIELDS_OF_DATE.contains(field)
              : unit == CalendarUnit.HOUR || unit == CalendarUnit.MINUTE;
      default -> false;
    };
  }

  /** The arguments are those of {@link DictionaryEvaluator}. */
  public Evaluator evaluator(Evaluator column, Evaluator ofEntry, Type type) {
    Evaluator starts = mapped(new ColumnValue(0), bucket -> bucket * micros);
    Evaluator ofBucket =
        new Evaluator() {
          @Override
          public Vector evaluate(Batch batch, int[] rows) {
            return ofEntry.evaluate(
                new Batch(count(batch, rows), List.of(starts.evaluate(batch, rows))));
          }
        };
    LongUnaryOperator bucketOf =
        this == DAYS
            ? time -> Math.floorDiv(time, Times.MICROS_PER_DAY)
            : time -> Math.floorMod(time, Times.MICROS_PER_DAY) / Times.MICROS_PER_MINUTE;
    return new DictionaryEvaluator(mapped(column, bucketOf), ofBucket, type);
  }

  private static Evaluator mapped(Evaluator operand, LongUnaryOperator function) {
    return new Evaluator() {
      @Override
      public Vector evaluate(Batch batch, int[] rows) {
        LongVector given = (LongVector) operand.evaluate(batch, rows).flat();
        long[] values = new long[given.size()];
        for (int i = 0; i < values.length; i++) {
          values[i] = function.applyAsLong(given.values()[i]);
        }
        return new LongVector(values, given.nulls());
      }
    };
  }
}
