package org.geoquilt.client.read;

import java.time.Month;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.DateOrder;

/** A date whose meaning depends on the order of its fields, such as 02/04/2026 or 2-Apr-26. */
final class DateSpelling {
  /** As in PostgreSQL, a year of two digits is one from 1970 to 2069. */
  private static final int FIRST_SHORT_YEAR = 1970;

  private static final String NUMBERS = "(\\d\\d?)[-/.,\\s]+(\\d\\d?)[-/.,\\s]+(\\d{4}|\\d\\d?)";
  private static final String NAME_SECOND = "(\\d\\d?)[-/.\\s]+([a-z]{3,9})[-/.,\\s]+(\\d\\d?)";
  private static final Pattern NUMERIC = Pattern.compile("(?<![\\d:.])" + NUMBERS + "(?![\\d:])");
  private static final Pattern NAMED = Pattern.compile("(?i)^" + NAME_SECOND + "(?![\\d:])");
  private static final Pattern YEAR_FIRST = Pattern.compile("[-+]?\\d{3}");
  private static final Pattern MONTH_NAME =
      Pattern.compile("(?i)jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec");

  private final List<String> fields;
  private final String rest;

  private DateSpelling(Matcher found, String text) {
    fields = List.of(found.group(1), found.group(2), found.group(3));
    String before = text.substring(0, found.start());
    String after = text.substring(found.end()).replaceFirst("^[,.](?=\\s|$)", "");
    rest = before.isBlank() ? after : " " + before.strip() + after;
  }

  /** Empty if the text means the same in every order, or is no date. */
  static Optional<DateSpelling> of(String text) {
    if (PlainText.startsWithIsoDate(text) || YEAR_FIRST.matcher(text).lookingAt()) {
      return Optional.empty();
    }
    Matcher found = (MONTH_NAME.matcher(text).find() ? NAMED : NUMERIC).matcher(text);
    return found.find() ? Optional.of(new DateSpelling(found, text)) : Optional.empty();
  }

  boolean hasFullYear() {
    return fields.getLast().length() == 4;
  }

  boolean hasMonthName() {
    return !Character.isDigit(fields.get(1).charAt(0));
  }

  /** The orders in which it is a day of the calendar. */
  List<DateOrder> possibleOrders() {
    return Arrays.stream(DateOrder.values()).filter(order -> in(order) != null).toList();
  }

  /** The text with its date in ISO 8601, or null if there is no such day. */
  String in(DateOrder order) {
    String dayText = field(order, 'D');
    String yearText = field(order, 'Y');
    if (dayText.length() > 2
        || yearText.length() < 2
        || (hasMonthName() && order == DateOrder.MDY)) {
      return null;
    }
    int day = Integer.parseInt(dayText);
    int month = hasMonthName() ? month(fields.get(1)) : Integer.parseInt(field(order, 'M'));
    int year = Integer.parseInt(yearText);
    if (yearText.length() == 2) {
      year = FIRST_SHORT_YEAR + Math.floorMod(year - FIRST_SHORT_YEAR, 100);
    }
    return month >= 1 && month <= 12 && YearMonth.of(year, month).isValidDay(day)
        ? YearMonth.of(year, month).atDay(day) + rest
        : null;
  }

  private String field(DateOrder order, char letter) {
    return fields.get(order.name().indexOf(letter));
  }

  private static int month(String name) {
    return Arrays.stream(Month.values())
        .filter(month -> month.name().startsWith(name.toUpperCase(Locale.ROOT)))
        .mapToInt(Month::getValue)
        .findFirst()
        .orElse(0);
  }
}
