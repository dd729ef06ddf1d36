package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The text forms of dates and timestamps. Output is ISO, in the {@link SessionZone}. */
final class TimeText {
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          DateText.PATTERN
              + """
          (?: (?:[\\s,]+|T) (?<hour>\\d\\d?) : (?<minute>\\d\\d?) (?: : (?<second>\\d\\d?) (?<fraction>\\.\\d+)? )?
              (?: \\s* (?<half>[ap]m)\\b )? )?
          (?<earlyEra>\\s+bc)?
          \\s* (?: (?<offset>[+-]\\d\\d?(?::?\\d\\d){0,2}) | (?!bc$|ad$)(?<zone>[a-z][a-z_/]*) )?
          (?:\\s*(?<era>bc|ad))?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);
  private static final Pattern SPECIAL =
      Pattern.compile("(?i)[+-]?infinity|now|today|tomorrow|yesterday");
  private static final int DATE_LENGTH = "2000-01-01".length();
  private static final int TIMESTAMP_LENGTH = "2000-01-01 00:00:00".length();

  private static final int NO_OFFSET = Integer.MIN_VALUE;
  private static final int MAX_OFFSET_HOURS = 15;
  private static final int MICROSECOND_DIGITS = 6;

  private TimeText() {}

  static long parse(Type type, byte[] text, int from, int to) {
    try {
      boolean isUtc = to - from > TIMESTAMP_LENGTH && text[to - 1] == 'Z';
      int offsetHours = isUtc ? 0 : trailingOffset(text, from, to);
      int end = to - (isUtc ? 1 : offsetHours == NO_OFFSET ? 0 : text[to - 3] == ':' ? 6 : 3);
      long plain = parsePlain(text, from, end);
      if (plain != Long.MIN_VALUE) {
        return switch (type) {
          case DATE -> Math.floorDiv(plain, Times.MICROS_PER_DAY);
          case TIMESTAMPTZ ->
              offsetHours == NO_OFFSET
                  ? SessionZone.instant(plain)
                  : plain - TimeUnit.HOURS.toMicros(offsetHours);
          default -> plain;
        };
      }
      return parseAny(type, text, from, to);
    } catch (DateTimeException e) {
      throw outOfRange(text, from, to);
    }
  }

  /** A time of day, by itself or as part of a timestamp. */
  static long parseTime(byte[] text, int from, int to) {
    String whole = new String(text, from, to - from, UTF_8).strip();
    Matcher fields = TIMESTAMP.matcher(whole.matches("\\d\\d?:.*") ? "2000-01-01 " + whole : whole);
    if (!fields.matches() || fields.group("hour") == null) {
      throw InputErrors.invalid(Type.TIME, text, from, to);
    }
    try {
      if (date(fields).isEmpty()) {
        throw InputErrors.invalid(Type.TIME, text, from, to);
      }
      return time(fields);
    } catch (DateTimeException e) {
      throw outOfRange(text, from, to);
    }
  }

  private static SqlException outOfRange(byte[] text, int from, int to) {
    return new SqlException(
        SqlState.DATETIME_OVERFLOW,
        "date/time field value out of range: " + InputErrors.quoted(text, from, to));
  }

  static String printTime(long micros) {
    StringBuilder out = new StringBuilder();
    appendTime(out, micros);
    return out.toString();
  }

  /** Reads an offset of whole hours after a time of day, such as +02 or -05:00. */
  private static int trailingOffset(byte[] text, int from, int to) {
    if (to - from < TIMESTAMP_LENGTH + 3) {
      return NO_OFFSET;
    }
    int sign = text[to - 3] == ':' && digits(text, to - 2, 2) == 0 ? to - 6 : to - 3;
    int hours = digits(text, sign + 1, 2);
    if (sign - from < TIMESTAMP_LENGTH || hours < 0 || hours > MAX_OFFSET_HOURS) {
      return NO_OFFSET;
    }
    return text[sign] == '+' ? hours : text[sign] == '-' ? -hours : NO_OFFSET;
  }

  /** Reads the ISO layouts that nearly all data has, or else returns {@code Long.MIN_VALUE}. */
  private static long parsePlain(byte[] text, int from, int to) {
    int length = to - from;
    if (length == DATE_LENGTH || length == TIMESTAMP_LENGTH) {
      return parseWholeSeconds(text, from, length == TIMESTAMP_LENGTH);
    }
    int decimals = length - TIMESTAMP_LENGTH - 1;
    if (decimals < 1 || decimals > MICROSECOND_DIGITS || text[from + TIMESTAMP_LENGTH] != '.') {
      return Long.MIN_VALUE;
    }
    int fraction = digits(text, to - decimals, decimals);
    long whole = fraction < 0 ? Long.MIN_VALUE : parseWholeSeconds(text, from, true);
    return whole == Long.MIN_VALUE
        ? whole
        : whole + fraction * Math.powExact(10L, MICROSECOND_DIGITS - decimals);
  }

  private static long parseWholeSeconds(byte[] text, int at, boolean hasTime) {
    int year = digits(text, at, 4);
    int month = text[at + 4] == '-' ? digits(text, at + 5, 2) : -1;
    int day = text[at + 7] == '-' ? digits(text, at + 8, 2) : -1;
    int hour =
        !hasTime ? 0 : text[at + 10] == ' ' || text[at + 10] == 'T' ? digits(text, at + 11, 2) : -1;
    int minute = !hasTime ? 0 : text[at + 13] == ':' ? digits(text, at + 14, 2) : -1;
    int second = !hasTime ? 0 : text[at + 16] == ':' ? digits(text, at + 17, 2) : -1;
    if (year < 1 || (month | day | hour | minute | second) < 0 || hour > 23 || second > 59) {
      return Long.MIN_VALUE;
    }
    return Times.timestamp(
        LocalDate.of(year, month, day).toEpochDay(), time(hour, minute, second, 0));
  }

  private static int digits(byte[] text, int from, int count) {
    int value = 0;
    for (int at = from; at < from + count; at++) {
      if (!Ascii.isDigit(text[at])) {
        return -1;
      }
      value = value * 10 + text[at] - '0';
    }
    return value;
  }

  private static long parseAny(Type type, byte[] text, int from, int to) {
    String whole = new String(text, from, to - from, UTF_8).strip();
    if (whole.equalsIgnoreCase("epoch")) {
      return 0;
    }
    if (SPECIAL.matcher(whole).matches()) {
      throw SqlException.unsupported("the special date \"" + whole + "\"");
    }
    Matcher fields = TIMESTAMP.matcher(whole);
    if (!fields.matches()) {
      throw InputErrors.invalid(type, text, from, to);
    }
    long days =
        date(fields).orElseThrow(() -> InputErrors.invalid(type, text, from, to)).toEpochDay();
    long time = time(fields);
    ZoneId zone = zone(fields);
    if (type == Type.DATE) {
      return Times.checkedDate(days);
    }
    long timestamp = Times.timestamp(days, time);
    return type == Type.TIMESTAMPTZ ? Times.instant(timestamp, zone) : timestamp;
  }

  private static Optional<LocalDate> date(Matcher fields) {
    boolean early = fields.group("earlyEra") != null || "bc".equalsIgnoreCase(fields.group("era"));
    return DateText.read(fields.group("date"), SessionZone.settings().dateOrder(), early);
  }

  private static long time(Matcher fields) {
    int hour = Integer.parseInt(orZero(fields, "hour"));
    if (fields.group("half") != null) {
      ChronoField.CLOCK_HOUR_OF_AMPM.checkValidValue(Math.max(hour, 1));
      hour = hour % 12 + (fields.group("half").equalsIgnoreCase("pm") ? 12 : 0);
    }
    double fraction = Double.parseDouble(orZero(fields, "fraction"));
    return time(
        hour,
        Integer.parseInt(orZero(fields, "minute")),
        Integer.parseInt(orZero(fields, "second")),
        (long) Math.rint(fraction * Times.MICROS_PER_SECOND));
  }

  private static long time(int hour, int minute, int second, long micros) {
    long time = ((hour * 60L + minute) * 60 + second) * Times.MICROS_PER_SECOND + micros;
    if (minute > 59 || second > 60 || time > Times.MICROS_PER_DAY) {
      throw new DateTimeException("no such time of day");
    }
    return time;
  }

  private static ZoneId zone(Matcher fields) {
    String offset = fields.group("offset");
    if (offset != null) {
      return ZoneOffset.of(offset.replaceFirst("^([+-])(\\d:)", "$10$2"));
    }
    return fields.group("zone") == null ? SessionZone.current() : Times.zone(fields.group("zone"));
  }

  private static String orZero(Matcher fields, String group) {
    return Objects.requireNonNullElse(fields.group(group), "0");
  }

  static String print(Type type, long value) {
    boolean isDate = type == Type.DATE;
    int offset = type == Type.TIMESTAMPTZ ? SessionZone.offsetSeconds(value) : 0;
    // Days and time apart, since the wall clock of the last instants is beyond a long.
    long time = Math.floorMod(value, Times.MICROS_PER_DAY) + offset * Times.MICROS_PER_SECOND;
    long days =
        Math.floorDiv(value, Times.MICROS_PER_DAY) + Math.floorDiv(time, Times.MICROS_PER_DAY);
    LocalDate date = LocalDate.ofEpochDay(isDate ? value : days);
    StringBuilder out = new StringBuilder();
    pad(out, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4);
    pad(out.append('-'), date.getMonthValue(), 2);
    pad(out.append('-'), date.getDayOfMonth(), 2);
    if (!isDate) {
      appendTime(out.append(' '), Math.floorMod(time, Times.MICROS_PER_DAY));
    }
    if (type == Type.TIMESTAMPTZ) {
      appendOffset(out, offset);
    }
    return out.append(date.getYear() > 0 ? "" : " BC").toString();
  }

  private static void appendOffset(StringBuilder out, int seconds) {
    pad(out.append(seconds < 0 ? '-' : '+'), Math.abs(seconds / 3600), 2);
    if (seconds % 3600 != 0) {
      pad(out.append(':'), Math.abs(seconds / 60 % 60), 2);
    }
    if (seconds % 60 != 0) {
      pad(out.append(':'), Math.abs(seconds % 60), 2);
    }
  }

  /** Hours, minutes and seconds of the magnitude, with as much of a fraction as there is. */
  static void appendTime(StringBuilder out, long micros) {
    pad(out, Math.abs(micros / Times.MICROS_PER_HOUR), 2);
    pad(out.append(':'), Math.abs(micros / Times.MICROS_PER_MINUTE % 60), 2);
    pad(out.append(':'), Math.abs(micros / Times.MICROS_PER_SECOND % 60), 2);
    long fraction = Math.abs(micros % Times.MICROS_PER_SECOND);
    if (fraction != 0) {
      pad(out.append('.'), fraction, 6);
      while (out.charAt(out.length() - 1) == '0') {
        out.setLength(out.length() - 1);
      }
    }
  }

  private static void pad(StringBuilder out, long value, int width) {
    String digits = Long.toString(value);
    out.repeat('0', Math.max(0, width - digits.length())).append(digits);
  }
}
