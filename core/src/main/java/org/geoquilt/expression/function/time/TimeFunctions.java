package org.geoquilt.expression.function.time;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.DATE;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.INTERVAL;
import static org.geoquilt.data.type.Type.NUMERIC;
import static org.geoquilt.data.type.Type.REAL;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.TIME;
import static org.geoquilt.data.type.Type.TIMESTAMP;
import static org.geoquilt.data.type.Type.TIMESTAMPTZ;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.math.NumberTemplate;

/**
 * Operators and functions of dates, timestamps and intervals. Instants are in the {@link
 * SessionZone}.
 */
public final class TimeFunctions {
  private static final Set<String> KEYS_OF_DATE =
      Set.of(
          "YYYY", "YY", "IYYY", "Q", "MONTH", "MON", "MM", "IW", "WW", "DDD", "DD", "DAY", "DY",
          "D", "ID");
  private static final Set<String> KEYS_OF_MINUTE = Set.of("HH24", "HH12", "HH", "MI", "AM", "PM");

  private TimeFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry
          .define("+", type, INTERVAL)
          .kernel(TimeKernels::shift)
          .returns(type, row -> add(type, row.integer(0), row.interval(1)));
      registry
          .define("+", INTERVAL, type)
          .returns(type, row -> add(type, row.integer(1), row.interval(0)));
      registry
          .define("-", type, INTERVAL)
          .kernel(TimeKernels::shift)
          .returns(type, row -> add(type, row.integer(0), row.interval(1).negated()));
      registry
          .define("-", type, type)
          .returns(INTERVAL, row -> ofMicros(Math.subtractExact(row.integer(0), row.integer(1))));
      registry
          .define("age", type, type)
          .returns(INTERVAL, row -> age(type, row.integer(0), row.integer(1)));
      registry
          .define("date_trunc", TEXT, type)
          .kernel(TimeKernels::truncate)
          .returns(
              type,
              row ->
                  type == TIMESTAMP
                      ? TimeFields.truncate(row.text(0), row.integer(1))
                      : TimeFields.truncateInstant(row.text(0), row.integer(1)));
      registry.define("date_bin", INTERVAL, type, type).returns(type, TimeFunctions::bin);
      registry.define("date", type).returns(DATE, row -> Casts.convert(row.get(0), type, DATE));
      registry
          .define("to_char", type, TEXT)
          .parses(
              TEXT,
              1,
              TimeTemplate::of,
              (row, template) -> template.print(row.integer(0), type == TIMESTAMPTZ));
    }
    for (Type type : List.of(DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      registry
          .define("extract", TEXT, type)
          .returns(NUMERIC, row -> TimeFields.extract(row.text(0), type, row.get(1)));
      registry
          .define("date_part", TEXT, type)
          .kernel(TimeKernels::epoch)
          .returns(DOUBLE, TimeFunctions::datePart);
    }
    registry.define("date", DATE).returns(DATE, row -> row.get(0));
    registry
        .define("+", DATE, INTERVAL)
        .returns(TIMESTAMP, row -> add(Times.timestamp(row.integer(0), 0), row.interval(1)));
    registry
        .define("+", INTERVAL, DATE)
        .returns(TIMESTAMP, row -> add(Times.timestamp(row.integer(1), 0), row.interval(0)));
    registry
        .define("-", DATE, INTERVAL)
        .returns(
            TIMESTAMP, row -> add(Times.timestamp(row.integer(0), 0), row.interval(1).negated()));
    registry
        .define("timezone", TEXT, TIMESTAMP)
        .parses(TIMESTAMPTZ, 0, Times::zone, (row, zone) -> Times.instant(row.integer(1), zone));
    registry
        .define("timezone", TEXT, TIMESTAMPTZ)
        .kernel(TimeKernels::wallClock)
        .parses(TIMESTAMP, 0, Times::zone, (row, zone) -> wallClock(row.integer(1), zone));
    registry
        .define("date_trunc", TEXT, TIMESTAMPTZ, TEXT)
        .parses(
            TIMESTAMPTZ,
            2,
            Times::zone,
            (row, zone) ->
                SessionZone.during(
                    zone, () -> TimeFields.truncateInstant(row.text(0), row.integer(1))));
    defineTimeOfDay(registry);
    defineIntervals(registry);
    defineConstructors(registry);
  }

  /** Whether a template of {@code to_char} shows only the date, or else only hours and minutes. */
  public static boolean printsOnly(boolean date, String template) {
    try {
      return TimeTemplate.of(template).tokens().stream()
          .allMatch(
              token ->
                  !(token instanceof TimeTemplate.Keyword field)
                      || (date ? KEYS_OF_DATE : KEYS_OF_MINUTE).contains(field.key()));
    } catch (SqlException unsupported) {
      return false;
    }
  }

  private static void defineTimeOfDay(FunctionRegistry registry) {
    registry
        .define("+", DATE, TIME)
        .returns(TIMESTAMP, row -> Times.timestamp(row.integer(0), row.integer(1)));
    registry
        .define("+", TIME, DATE)
        .returns(TIMESTAMP, row -> Times.timestamp(row.integer(1), row.integer(0)));
    registry
        .define("+", TIME, INTERVAL)
        .returns(TIME, row -> later(row.integer(0), row.interval(1)));
    registry
        .define("+", INTERVAL, TIME)
        .returns(TIME, row -> later(row.integer(1), row.interval(0)));
    registry
        .define("-", TIME, INTERVAL)
        .returns(TIME, row -> later(row.integer(0), row.interval(1).negated()));
    registry
        .define("-", TIME, TIME)
        .returns(INTERVAL, row -> new Interval(0, 0, row.integer(0) - row.integer(1)));
  }

  private static void defineIntervals(FunctionRegistry registry) {
    registry
        .define("justify_hours", INTERVAL)
        .returns(
            INTERVAL,
            row -> {
              Interval span = row.interval(0);
              return new Interval(span.months(), 0, 0)
                  .plus(
                      ofMicros(
                          Math.addExact(
                              Math.multiplyExact(span.days(), Times.MICROS_PER_DAY),
                              span.micros())));
            });
    registry
        .define("+", INTERVAL, INTERVAL)
        .returns(INTERVAL, row -> row.interval(0).plus(row.interval(1)));
    registry
        .define("-", INTERVAL, INTERVAL)
        .returns(INTERVAL, row -> row.interval(0).plus(row.interval(1).negated()));
    registry.define("-", INTERVAL).returns(INTERVAL, row -> row.interval(0).negated());
    registry
        .define("*", INTERVAL, DOUBLE)
        .returns(INTERVAL, row -> row.interval(0).times(row.real(1)));
    registry
        .define("*", DOUBLE, INTERVAL)
        .returns(INTERVAL, row -> row.interval(1).times(row.real(0)));
    registry
        .define("/", INTERVAL, DOUBLE)
        .returns(INTERVAL, row -> row.interval(0).dividedBy(row.real(1)));
  }

  private static void defineConstructors(FunctionRegistry registry) {
    registry.define("make_date", INTEGER, INTEGER, INTEGER).returns(DATE, TimeFunctions::makeDate);
    registry.define("make_time", INTEGER, INTEGER, DOUBLE).returns(TIME, TimeFunctions::makeTime);
    registry
        .define("make_timestamp", INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .returns(TIMESTAMP, TimeFunctions::makeTimestamp);
    registry
        .define("make_timestamptz", INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .returns(TIMESTAMPTZ, row -> SessionZone.instant(makeTimestamp(row)));
    registry
        .define("make_interval")
        .optional(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .returns(INTERVAL, TimeFunctions::makeInterval);
    registry
        .define("clock_timestamp")
        .returnsAnew(TIMESTAMPTZ, _ -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    registry
        .define("to_timestamp", DOUBLE)
        .returns(TIMESTAMPTZ, row -> Times.timestamp(0, micros(row.real(0))));
    registry
        .define("to_timestamp", TEXT, TEXT)
        .parses(
            TIMESTAMPTZ,
            1,
            TimeTemplate::of,
            (row, template) ->
                SessionZone.instant(TimeTemplateParser.parse(row.text(0), template)));
    registry
        .define("to_date", TEXT, TEXT)
        .parses(
            DATE,
            1,
            TimeTemplate::of,
            (row, template) ->
                Math.floorDiv(
                    TimeTemplateParser.parse(row.text(0), template), Times.MICROS_PER_DAY));
    for (Type type : List.of(INTEGER, BIGINT, NUMERIC, REAL, DOUBLE)) {
      registry
          .define("to_char", type, TEXT)
          .returns(TEXT, row -> NumberTemplate.print(type, (Number) row.get(0), row.text(1)));
    }
  }

  /** An instant moves by months and then by days on the wall clock, and then by elapsed time. */
  private static long add(Type type, long time, Interval interval) {
    if (type == TIMESTAMP || SessionZone.isUtc()) {
      return add(time, interval);
    }
    long moved = onWallClock(time, new Interval(interval.months(), 0, 0));
    moved = onWallClock(moved, new Interval(0, interval.days(), 0));
    return Times.timestamp(0, Math.addExact(moved, interval.micros()));
  }

  private static long onWallClock(long instant, Interval step) {
    return step.months() == 0 && step.days() == 0
        ? instant
        : SessionZone.instant(add(SessionZone.wallClock(instant), step));
  }

  private static long add(long timestamp, Interval interval) {
    LocalDateTime moved =
        Times.calendar(timestamp).plusMonths(interval.months()).plusDays(interval.days());
    return Times.timestamp(0, Math.addExact(Times.timestamp(moved), interval.micros()));
  }

  private static long later(long timeOfDay, Interval interval) {
    return Math.floorMod(timeOfDay + interval.micros(), Times.MICROS_PER_DAY);
  }

  private static Interval ofMicros(long micros) {
    return new Interval(0, (int) (micros / Times.MICROS_PER_DAY), micros % Times.MICROS_PER_DAY);
  }

  /** Field by field; a borrowed month has as many days as that of the earlier time. */
  private static Interval age(Type type, long end, long start) {
    if (end < start) {
      return age(type, start, end).negated();
    }
    long to = (Long) Casts.convert(end, type, TIMESTAMP);
    long from = (Long) Casts.convert(start, type, TIMESTAMP);
    LocalDate later = Times.calendar(to).toLocalDate();
    LocalDate earlier = Times.calendar(from).toLocalDate();
    long micros =
        Math.floorMod(to, Times.MICROS_PER_DAY) - Math.floorMod(from, Times.MICROS_PER_DAY);
    int days = later.getDayOfMonth() - earlier.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (later.getYear() - earlier.getYear()) * 12
            + later.getMonthValue()
            - earlier.getMonthValue();
    return new Interval(
        months - (days < 0 ? 1 : 0),
        days + (days < 0 ? earlier.lengthOfMonth() : 0),
        Math.floorMod(micros, Times.MICROS_PER_DAY));
  }

  private static long bin(Arguments row) {
    long stride = row.interval(0).spanMicros().longValueExact();
    if (row.interval(0).months() != 0 || stride <= 0) {
      throw SqlException.unsupported("a stride that is not positive, or has months or years,");
    }
    long excess = Math.floorMod(Math.subtractExact(row.integer(1), row.integer(2)), stride);
    return Times.timestamp(0, Math.subtractExact(row.integer(1), excess));
  }

  private static double datePart(Arguments row) {
    Type type = row.types().get(1) == DATE ? TIMESTAMP : row.types().get(1);
    return TimeFields.extract(
            row.text(0), type, Casts.convert(row.get(1), row.types().get(1), type))
        .doubleValue();
  }

  private static long wallClock(long instant, ZoneId zone) {
    return Times.timestamp(Times.calendar(instant).plusSeconds(Times.offsetSeconds(instant, zone)));
  }

  private static long makeDate(Arguments row) {
    int year = (int) row.integer(0);
    if (year == 0) {
      throw new DateTimeException("there is no year 0");
    }
    return Times.checkedDate(
        LocalDate.of(year < 0 ? year + 1 : year, (int) row.integer(1), (int) row.integer(2))
            .toEpochDay());
  }

  private static long makeTime(Arguments row) {
    long minutes = row.integer(0) * 60 + ChronoField.MINUTE_OF_HOUR.checkValidValue(row.integer(1));
    if (minutes >= 0 && minutes <= 24 * 60 && row.real(2) >= 0 && row.real(2) <= 60) {
      long time = minutes * Times.MICROS_PER_MINUTE + micros(row.real(2));
      if (time <= Times.MICROS_PER_DAY) {
        return time;
      }
    }
    throw new DateTimeException("time field value out of range");
  }

  private static long makeTimestamp(Arguments row) {
    long minutes =
        ChronoField.HOUR_OF_DAY.checkValidValue(row.integer(3)) * 60
            + ChronoField.MINUTE_OF_HOUR.checkValidValue(row.integer(4));
    if (!(row.real(5) >= 0 && row.real(5) <= 60)) {
      throw new DateTimeException("seconds must be between 0 and 60");
    }
    return Times.timestamp(makeDate(row), minutes * Times.MICROS_PER_MINUTE + micros(row.real(5)));
  }

  private static Interval makeInterval(Arguments row) {
    long minutes = row.integer(4, 0) * 60 + row.integer(5, 0);
    return new Interval(
        Math.toIntExact(row.integer(0, 0) * 12 + row.integer(1, 0)),
        Math.toIntExact(row.integer(2, 0) * 7 + row.integer(3, 0)),
        Math.addExact(
            Math.multiplyExact(minutes, Times.MICROS_PER_MINUTE), micros(row.real(6, 0))));
  }

  private static long micros(double seconds) {
    return (Long) Casts.convert(seconds * Times.MICROS_PER_SECOND, DOUBLE, BIGINT);
  }
}
