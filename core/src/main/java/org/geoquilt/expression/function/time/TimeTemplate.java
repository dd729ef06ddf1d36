package org.geoquilt.expression.function.time;

import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.error.SqlException;

/**
 * The templates of {@code to_char} for times. {@link TimeTemplateParser} reads by the same ones.
 */
record TimeTemplate(String written, List<TimeTemplate.Token> tokens) {
  /** Every keyword that PostgreSQL knows, longest first, so that none passes for literal text. */
  private static final String KEYS =
      "Y,YYY|SSSSS?|MONTH|HH24|HH12|YYYY|IYYY|IDDD|[AP]\\.M\\.|A\\.D\\.|B\\.C\\.|YYY|IYY|MON|DAY|DDD|TZH|TZM"
          + "|FF[1-6]|HH|MI|SS|MS|US|AM|PM|YY|IY|MM|DY|DD|ID|IW|WW|TZ|OF|AD|BC|CC|RM|FX|[YIDWQJ]";

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)(?<prefix>FM|fm|TM|tm)?(?:(?<key>Month|Mon|Day|Dy|%s|%s)(?<suffix>TH|th|SP)?"
                  .formatted(KEYS, KEYS.toLowerCase(Locale.ROOT))
              + "|\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|(?:\\\\(?=\"))?(?<literal>.)|\\z)");

  private static final int NAME_WIDTH = 9;

  /** A part of a template. */
  sealed interface Token {}

  /**
   * A field.
   *
   * @param padded whether it lacks the prefix FM
   * @param ordinal its suffix TH or th, or null
   */
  record Keyword(String written, boolean padded, String ordinal) implements Token {
    String key() {
      return written.toUpperCase(Locale.ROOT);
    }
  }

  /** One character that stands for itself. */
  record Verbatim(int character, boolean quoted) implements Token {}

  static TimeTemplate of(String template) {
    List<Token> tokens = new ArrayList<>();
    for (Matcher token = TOKEN.matcher(template); token.find(); ) {
      String prefix = token.group("prefix");
      if (token.group("key") != null) {
        if ("TM".equalsIgnoreCase(prefix)) {
          throw unsupported(prefix);
        }
        String ordinal = "SP".equals(token.group("suffix")) ? null : token.group("suffix");
        tokens.add(new Keyword(token.group("key"), prefix == null, ordinal));
      } else if (token.group("quoted") != null) {
        String text = token.group("quoted").replaceAll("(?s)\\\\(.)", "$1");
        text.codePoints().forEach(character -> tokens.add(new Verbatim(character, true)));
      } else if (token.group("literal") != null) {
        tokens.add(new Verbatim(token.group("literal").codePointAt(0), false));
      }
    }
    return new TimeTemplate(template, tokens);
  }

  String print(long timestamp, boolean zoned) {
    LocalDateTime time = Times.calendar(zoned ? SessionZone.wallClock(timestamp) : timestamp);
    int offset = zoned ? SessionZone.offsetSeconds(timestamp) : 0;
    StringBuilder out = new StringBuilder();
    for (Token token : tokens) {
      switch (token) {
        case Verbatim verbatim -> out.appendCodePoint(verbatim.character());
        case Keyword field when field.key().equals("TZ") -> {
          String name = zoned ? ZoneAbbreviations.at(timestamp) : "";
          out.append(field.written().equals("TZ") ? name : name.toLowerCase(Locale.ROOT));
        }
        case Keyword field -> {
          String word = word(field.key(), time, field.padded(), offset);
          out.append(
              word != null
                  ? inCaseOf(field.written(), word)
                  : digits(field.key(), time, field.padded(), field.ordinal()));
        }
      }
    }
    return written.isEmpty() ? null : out.toString();
  }

  /** Null if the keyword stands for a number. */
  private static String word(String key, LocalDateTime time, boolean padded, int offset) {
    String name = key.startsWith("MON") ? time.getMonth().name() : time.getDayOfWeek().name();
    return switch (key) {
      case "MONTH", "DAY" -> padded ? name + " ".repeat(NAME_WIDTH - name.length()) : name;
      case "MON", "DY" -> name.substring(0, 3);
      case "AM", "PM" -> time.getHour() < 12 ? "AM" : "PM";
      case "OF" -> hours(offset, padded) + (offset % 3600 == 0 ? "" : ":" + minutes(offset));
      case "TZH" -> hours(offset, true);
      case "TZM" -> minutes(offset);
      default -> null;
    };
  }

  private static String hours(int offset, boolean padded) {
    int hours = Math.abs(offset / 3600);
    return (offset < 0 ? "-" : "+") + (padded && hours < 10 ? "0" : "") + hours;
  }

  private static String minutes(int offset) {
    int minutes = Math.abs(offset / 60 % 60);
    return (minutes < 10 ? "0" : "") + minutes;
  }

  private static String inCaseOf(String key, String word) {
    if (Character.isLowerCase(key.charAt(0))) {
      return word.toLowerCase(Locale.ROOT);
    }
    return Character.isLowerCase(key.charAt(1))
        ? word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT)
        : word;
  }

  private static String digits(String key, LocalDateTime time, boolean padded, String ordinal) {
    int value = number(key, time);
    String digits = Integer.toString(value);
    boolean isFraction = key.equals("MS") || key.equals("US");
    String zeros =
        padded || isFraction ? "0".repeat(Math.max(0, width(key) - digits.length())) : "";
    if (ordinal == null) {
      return zeros + digits;
    }
    int last = value % 100 / 10 == 1 ? 0 : value % 10;
    return zeros
        + digits
        + inCaseOf(ordinal, last > 3 ? "TH" : List.of("TH", "ST", "ND", "RD").get(last));
  }

  private static int number(String key, LocalDateTime time) {
    return switch (key) {
      case "YYYY" -> time.get(ChronoField.YEAR_OF_ERA);
      case "YY" -> time.get(ChronoField.YEAR_OF_ERA) % 100;
      case "IYYY" ->
          time.withYear(time.get(IsoFields.WEEK_BASED_YEAR)).get(ChronoField.YEAR_OF_ERA);
      case "Q" -> time.get(IsoFields.QUARTER_OF_YEAR);
      case "MM" -> time.getMonthValue();
      case "IW" -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "WW" -> time.get(ChronoField.ALIGNED_WEEK_OF_YEAR);
      case "W" -> time.get(ChronoField.ALIGNED_WEEK_OF_MONTH);
      case "DDD" -> time.getDayOfYear();
      case "DD" -> time.getDayOfMonth();
      case "D" -> time.getDayOfWeek().getValue() % 7 + 1;
      case "ID" -> time.getDayOfWeek().getValue();
      case "HH24" -> time.getHour();
      case "HH", "HH12" -> time.get(ChronoField.CLOCK_HOUR_OF_AMPM);
      case "MI" -> time.getMinute();
      case "SS" -> time.getSecond();
      case "MS" -> time.get(ChronoField.MILLI_OF_SECOND);
      case "US" -> time.get(ChronoField.MICRO_OF_SECOND);
      default -> throw unsupported(key);
    };
  }

  static int width(String key) {
    return switch (key) {
      case "HH24", "HH12" -> 2;
      case "MS" -> 3;
      case "US" -> 6;
      case "ID" -> 1;
      default -> key.length();
    };
  }

  static SqlException unsupported(String key) {
    return SqlException.unsupported("the template pattern " + key + " here");
  }
}
