package org.geoquilt.data.format;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.geoquilt.data.type.DateOrder;

/**
 * Decides which of a date's words are its year, month and day, by the rules of PostgreSQL's manual
 * ("Date/Time Input Interpretation"). A month's name and a first number of three or more digits
 * speak for themselves, and the {@link DateOrder} settles the rest.
 */
final class DateText {
  private static final String WORD = "(?:\\d{1,7}(?!\\d)|[a-z]{3,9}(?![a-z]))";
  private static final String WEEKDAY =
      "sun|mon|tues?|wed|weds|thu|thurs?|fri|sat|(?:sun|mon|tues|wednes|thurs|fri|satur)day";

  /**
   * Matches a date, in the group {@code date}: three joined words, a year and a day of that year,
   * digits alone, or three loose words. A weekday before loose words is ignored.
   */
  static final String PATTERN =
      """
      (?: (?:%2$s) [\\s,]+ (?!\\w+[-/.]) )?
      (?<date> (?!\\d+ [-/.] \\d+ [-/.] [a-z]) %1$s (?<joint>[-/.]) %1$s \\k<joint> %1$s
        | \\d{1,7} [-/.] \\d{3}(?![-/.\\d])
        | \\d{6,11}
        | %1$s [\\s,]* %1$s [\\s,]* %1$s )
      """
          .formatted(WORD, WEEKDAY);

  private static final Pattern WORDS = Pattern.compile("\\d+|[a-z]+");
  private static final Pattern JOINT = Pattern.compile("[-/.]");

  private final DateOrder order;

  /** Each is null until a word has been taken for it. */
  private String year;

  private String month;
  private String day;
  private boolean monthIsNamed;

  private DateText(DateOrder order) {
    this.order = order;
  }

  /**
   * Reads what {@link #PATTERN} matched. The result is empty if the words make no date.
   *
   * @throws DateTimeException if a field is out of range
   */
  static Optional<LocalDate> read(String text, DateOrder order, boolean beforeChrist) {
    List<String> words =
        WORDS.matcher(text.toLowerCase(Locale.ROOT)).results().map(MatchResult::group).toList();
    if (words.size() == 1) {
      int end = text.length();
      int year = year(text.substring(0, end - 4), beforeChrist);
      return Optional.of(
          LocalDate.of(
              year,
              Integer.parseInt(text, end - 4, end - 2, 10),
              Integer.parseInt(text, end - 2, end, 10)));
    }
    if (words.size() == 2) {
      return ordinal(words.getFirst(), Integer.parseInt(words.getLast()), order, beforeChrist);
    }
    DateText date = new DateText(order);
    for (String word : JOINT.matcher(text).find() ? namesFirst(words) : words) {
      if (!(isNumber(word) ? date.takeNumber(word) : date.takeName(word))) {
        return Optional.empty();
      }
    }
    return Optional.of(
        LocalDate.of(
            year(date.year, beforeChrist),
            Integer.parseInt(date.month),
            Integer.parseInt(date.day)));
  }

  private static Optional<LocalDate> ordinal(
      String year, int day, DateOrder order, boolean beforeChrist) {
    return startsWithYear(year, order) && isDayOfYear(day)
        ? Optional.of(LocalDate.of(year(year, beforeChrist), 1, 1).plusDays(day - 1))
        : Optional.empty();
  }

  /** Where the words are joined, a month's name is known before any number is placed. */
  private static List<String> namesFirst(List<String> words) {
    List<String> sorted = new ArrayList<>(words);
    sorted.sort((left, right) -> Boolean.compare(isNumber(left), isNumber(right)));
    return sorted;
  }

  /** Returns whether the word is a month's name for which the date has room. */
  private boolean takeName(String word) {
    int number = monthNumber(word);
    if (number == 0 || monthIsNamed) {
      return false;
    }
    if (month != null) {
      // The number that was taken for the month must be the day, as in "8 January 1999".
      if (day != null || Integer.parseInt(month) < 1 || Integer.parseInt(month) > 31) {
        return false;
      }
      day = month;
    }
    month = Integer.toString(number);
    monthIsNamed = true;
    return true;
  }

  /** Returns whether the date has room for the number. */
  private boolean takeNumber(String word) {
    if (year == null && day == null && (month == null || monthIsNamed)) {
      if (startsWithYear(word, order)) {
        year = word;
      } else if (monthIsNamed || order == DateOrder.DMY) {
        day = word;
      } else {
        month = word;
      }
    } else if (month == null) {
      month = word;
      return year == null || word.length() != 3 || !isDayOfYear(Integer.parseInt(word));
    } else if (day != null) {
      year = word;
    } else if (monthIsNamed && word.length() > 2 && year.length() <= 2) {
      // Even with the year first, "08-Jan-1999" is plain.
      day = year;
      year = word;
    } else {
      day = word;
    }
    return true;
  }

  private static boolean startsWithYear(String firstNumber, DateOrder order) {
    return firstNumber.length() > 2 || order == DateOrder.YMD;
  }

  private static boolean isDayOfYear(int number) {
    return number >= 1 && number <= 366;
  }

  private static boolean isNumber(String word) {
    return Ascii.isDigit(word.charAt(0));
  }

  /** Returns 0 for a word that is no month's name. */
  private static int monthNumber(String word) {
    for (Month month : Month.values()) {
      String name = month.name().toLowerCase(Locale.ROOT);
      if (word.equals(name) || word.equals(name.substring(0, 3))) {
        return month.getValue();
      }
    }
    return word.equals("sept") ? Month.SEPTEMBER.getValue() : 0;
  }

  /** A year of one or two digits lies between 1970 and 2069. */
  private static int year(String digits, boolean beforeChrist) {
    int year = Integer.parseInt(digits);
    if (digits.length() <= 2 && !beforeChrist) {
      return year + (year < 70 ? 2000 : 1900);
    }
    if (year == 0) {
      throw new DateTimeException("there is no year 0");
    }
    return beforeChrist ? 1 - year : year;
  }
}
