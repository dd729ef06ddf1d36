package org.geoquilt.data.type;

import com.google.common.base.Ascii;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Converts between the numbers that hold dates and timestamps and Java's calendar. */
public final class Times {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  /** The timestamp from which PostgreSQL counts. */
  public static final long START_OF_2000 = LocalDate.of(2000, 1, 1).toEpochDay() * MICROS_PER_DAY;

  /** What a month counts for wherever an interval must have one length. */
  public static final int DAYS_PER_MONTH = 30;

  private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();

  private Times() {}

  public static long checkedDate(long days) {
    if (days < FIRST_DAY || days > LAST_DAY) {
      throw outOfRange("date");
    }
    return days;
  }

  /** The timestamp that lies so many microseconds after the start of a day. */
  public static long timestamp(long days, long micros) {
    try {
      long timestamp = Math.addExact(Math.multiplyExact(days, MICROS_PER_DAY), micros);
      if (timestamp < FIRST_DAY * MICROS_PER_DAY) {
        throw outOfRange("timestamp");
      }
      return timestamp;
    } catch (ArithmeticException e) {
      throw outOfRange("timestamp");
    }
  }

  public static long timestamp(LocalDateTime time) {
    return timestamp(time.toLocalDate().toEpochDay(), time.toLocalTime().toNanoOfDay() / 1000);
  }

  public static LocalDateTime calendar(long timestamp) {
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(timestamp, MICROS_PER_SECOND),
        (int) Math.floorMod(timestamp, MICROS_PER_SECOND) * 1000,
        ZoneOffset.UTC);
  }

  /** The instant of a wall-clock time. As in PostgreSQL, an ambiguous one is standard time. */
  public static long instant(long timestamp, ZoneId zone) {
    LocalDateTime time = calendar(timestamp);
    ZoneRules rules = ZoneHistory.rulesAt(timestamp, zone);
    ZoneOffsetTransition change = rules.getTransition(time);
    ZoneOffset offset =
        change != null && change.isOverlap() ? change.getOffsetAfter() : rules.getOffset(time);
    return timestamp(time.minusSeconds(offset.getTotalSeconds()));
  }

  /** How far east of Greenwich a zone's clocks are at an instant. */
  public static int offsetSeconds(long instant, ZoneId zone) {
    return zone instanceof ZoneOffset fixed
        ? fixed.getTotalSeconds()
        : ZoneHistory.rulesAt(instant, zone)
            .getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, MICROS_PER_SECOND)))
            .getTotalSeconds();
  }

  /** Whether a zone's offset stays the same for so many microseconds from an instant on. */
  static boolean keepsOffset(long instant, long micros, ZoneId zone) {
    ZoneRules rules = ZoneHistory.rulesAt(instant, zone);
    long second = Math.floorDiv(instant, MICROS_PER_SECOND);
    ZoneOffsetTransition next = rules.nextTransition(Instant.ofEpochSecond(second));
    return (next == null || next.toEpochSecond() > second + micros / MICROS_PER_SECOND)
        && rules.equals(ZoneHistory.rulesAt(instant + micros, zone));
  }

  /** A zone by its name in the time zone database, or by a common abbreviation, in any case. */
  public static ZoneId zone(String name) {
    return switch (name.toUpperCase(Locale.ROOT)) {
      case "Z", "UTC", "GMT" -> ZoneOffset.UTC;
      case "CET", "BST" -> ZoneOffset.ofHours(1);
      case "CEST", "EET" -> ZoneOffset.ofHours(2);
      case "EDT" -> ZoneOffset.ofHours(-4);
      case "EST", "CDT" -> ZoneOffset.ofHours(-5);
      case "CST", "MDT" -> ZoneOffset.ofHours(-6);
      case "MST", "PDT" -> ZoneOffset.ofHours(-7);
      case "PST" -> ZoneOffset.ofHours(-8);
      default -> {
        String id = RegionNames.BY_UPPER_CASE.get(Ascii.toUpperCase(name));
        if (id == null) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
        }
        yield ZoneId.of(id);
      }
    };
  }

  /** This is loaded when it is first needed. */
  private static final class RegionNames {
    static final Map<String, String> BY_UPPER_CASE =
        ZoneId.getAvailableZoneIds().stream()
            .filter(id -> id.contains("/"))
            .collect(Collectors.toUnmodifiableMap(Ascii::toUpperCase, id -> id));
  }

  public static SqlException outOfRange(String what) {
    return new SqlException(SqlState.DATETIME_OVERFLOW, what + " out of range");
  }
}
