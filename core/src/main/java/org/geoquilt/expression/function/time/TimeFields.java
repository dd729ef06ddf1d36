package org.geoquilt.expression.function.time;

import static org.geoquilt.data.type.Type.DATE;
import static org.geoquilt.data.type.Type.INTERVAL;
import static org.geoquilt.data.type.Type.TIME;
import static org.geoquilt.data.type.Type.TIMESTAMPTZ;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.Optional;
import org.geoquilt.data.type.CalendarUnit;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;

/** {@code extract} and {@code date_trunc}. */
final class TimeFields {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final long MICROS_PER_YEAR = Times.MICROS_PER_DAY * 1461 / 4;

  private TimeFields() {}

  static BigDecimal extract(String field, Type type, Object value) {
    if (value instanceof Interval interval) {
      return ofInterval(field, interval);
    }
    long number = (Long) value;
    if (type == TIME) {
      if (CalendarUnit.named(field).filter(unit -> unit.length().micros() == 0).isPresent()) {
        throw unsupported(field, type);
      }
      return ofInterval(field, new Interval(0, 0, number));
    }
    if (type == TIMESTAMPTZ) {
      return ofInstant(field, number);
    }
    LocalDate date =
        LocalDate.ofEpochDay(type == DATE ? number : Math.floorDiv(number, Times.MICROS_PER_DAY));
    Optional<CalendarUnit> unit = CalendarUnit.named(field);
    if (unit.isEmpty()) {
      return field.equalsIgnoreCase("epoch")
          ? (type == DATE ? BigDecimal.valueOf(number * 86_400) : BigDecimal.valueOf(number, 6))
          : BigDecimal.valueOf(ofCalendar(field, type, date));
    }
    if (unit.get().compareTo(CalendarUnit.DAY) >= 0) {
      return BigDecimal.valueOf(ofDate(unit.get(), date));
    }
    if (type == DATE) {
      throw unsupported(field, type);
    }
    return ofTime(unit.get(), Math.floorMod(number, Times.MICROS_PER_DAY));
  }

  private static BigDecimal ofInstant(String field, long instant) {
    return switch (field.toLowerCase(Locale.ROOT)) {
      case "epoch" -> BigDecimal.valueOf(instant, 6);
      case "timezone" -> BigDecimal.valueOf(SessionZone.offsetSeconds(instant));
      case "timezone_hour" -> BigDecimal.valueOf(SessionZone.offsetSeconds(instant) / 3600);
      case "timezone_minute" -> BigDecimal.valueOf(SessionZone.offsetSeconds(instant) / 60 % 60);
      default -> extract(field, Type.TIMESTAMP, SessionZone.wallClock(instant));
    };
  }

  private static long ofCalendar(String field, Type type, LocalDate date) {
    String name = field.toLowerCase(Locale.ROOT);

    if (type == DATE && name.equals("julian")) {
      return date.toEpochDay() + JULIAN_DAY_OF_EPOCH;
    }
    return switch (name) {
      case "dow" -> date.getDayOfWeek().getValue() % 7;
      case "isodow" -> date.getDayOfWeek().getValue();
      case "doy" -> date.getDayOfYear();
      case "isoyear" -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      case "julian", "timezone", "timezone_hour", "timezone_minute" ->
          throw unsupported(field, type);
      default -> throw unrecognized(field);
    };
  }

  private static long ofDate(CalendarUnit unit, LocalDate date) {
    return switch (unit) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      default -> skipZero(Math.ceilDiv(date.getYear(), years(unit)));
    };
  }

  private static BigDecimal ofTime(CalendarUnit unit, long micros) {
    return switch (unit) {
      case HOUR -> BigDecimal.valueOf(micros / Times.MICROS_PER_HOUR);
      case MINUTE -> BigDecimal.valueOf(micros / Times.MICROS_PER_MINUTE % 60);
      case SECOND -> BigDecimal.valueOf(micros % Times.MICROS_PER_MINUTE, 6);
      case MILLISECOND -> BigDecimal.valueOf(micros % Times.MICROS_PER_MINUTE, 3);
      default -> BigDecimal.valueOf(micros % Times.MICROS_PER_MINUTE);
    };
  }

  private static BigDecimal ofInterval(String field, Interval interval) {
    int months = interval.months();
    if (field.equalsIgnoreCase("epoch")) {
      BigInteger ofYears =
          BigInteger.valueOf(months / 12).multiply(BigInteger.valueOf(MICROS_PER_YEAR));
      return new BigDecimal(
          new Interval(months % 12, interval.days(), interval.micros()).spanMicros().add(ofYears),
          6);
    }
    CalendarUnit unit = CalendarUnit.named(field).orElseThrow(() -> unrecognized(field));
    return switch (unit) {
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> ofTime(unit, interval.micros());
      case DAY -> BigDecimal.valueOf(interval.days());
      case WEEK -> throw unsupported(field, INTERVAL);
      case MONTH -> BigDecimal.valueOf(months % 12);
      case QUARTER -> BigDecimal.valueOf(months % 12 / 3 + 1L);
      case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(months / unit.length().months());
    };
  }

  static long truncate(String field, long timestamp) {
    CalendarUnit unit = CalendarUnit.named(field).orElseThrow(() -> unrecognized(field));
    if (unit.compareTo(CalendarUnit.DAY) < 0) {
      return timestamp - Math.floorMod(timestamp, unit.length().micros());
    }
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(timestamp, Times.MICROS_PER_DAY));
    LocalDate start =
        switch (unit) {
          case DAY -> date;
          case WEEK -> date.with(DayOfWeek.MONDAY);
          case MONTH -> date.withDayOfMonth(1);
          case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
          case DECADE -> LocalDate.ofYearDay(Math.floorDiv(date.getYear(), 10) * 10, 1);
          default ->
              LocalDate.ofYearDay(
                  date.getYear() - Math.floorMod(date.getYear() - 1, years(unit)), 1);
        };
    return Times.timestamp(start.toEpochDay(), 0);
  }

  /** Within a day the offset is kept, so each pass of a repeated hour has a start of its own. */
  static long truncateInstant(String field, long instant) {
    long wallClock = SessionZone.wallClock(instant);
    long start = truncate(field, wallClock);
    return CalendarUnit.named(field).orElseThrow().compareTo(CalendarUnit.DAY) < 0
        ? instant - (wallClock - start)
        : SessionZone.instant(start);
  }

  private static int years(CalendarUnit unit) {
    return unit.length().months() / 12;
  }

  /** There is no year or century 0: the one before 1 is -1. */
  private static int skipZero(int ordinal) {
    return ordinal > 0 ? ordinal : ordinal - 1;
  }

  private static SqlException unsupported(String field, Type type) {
    return SqlException.unsupported("unit \"" + field + "\" of type " + type.sqlName());
  }

  private static SqlException unrecognized(String field) {
    return Arguments.invalid("unit \"" + field + "\" not recognized");
  }
}
