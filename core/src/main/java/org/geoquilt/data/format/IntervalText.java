package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.geoquilt.data.type.CalendarUnit.DAY;
import static org.geoquilt.data.type.CalendarUnit.HOUR;
import static org.geoquilt.data.type.CalendarUnit.MINUTE;
import static org.geoquilt.data.type.CalendarUnit.MONTH;
import static org.geoquilt.data.type.CalendarUnit.SECOND;
import static org.geoquilt.data.type.CalendarUnit.WEEK;
import static org.geoquilt.data.type.CalendarUnit.YEAR;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.CalendarUnit;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;

/** The text form of intervals: PostgreSQL's own style, and on input ISO 8601's too. */
final class IntervalText {
  private static final String NUMBER = "[+-]?(?:\\d++(?:\\.\\d*+)?+|\\.\\d++)";

  /** No term begins inside a number or a date: what would go on with one may not follow at once. */
  private static final Pattern TERM =
      Pattern.compile(
          """
          \\s* (?: (?<sign>[+-]?) (?<clock> \\d++ (?: :[0-5]?\\d )? :(?:[0-5]?\\d|60) (?:\\.\\d++)? ) (?![\\d:.])
                | (?<years>[+-]?\\d{1,9}) - (?<months>1[01]|0?\\d) (?![\\d:.-])
                | (?<amount>NUMBER) (?: \\s*+ (?<unit> (?:[dhmsy]|mon) (?![a-z]) | [a-z]++ (?![\\d+]) ) (?![.-]) | (?![:.a-z-]) ) ) [\\s,]*
          """
              .replace("NUMBER", NUMBER),
          Pattern.COMMENTS);

  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?"
              .replace("#", NUMBER));
  private static final List<CalendarUnit> ISO_UNITS =
      List.of(YEAR, MONTH, WEEK, DAY, HOUR, MINUTE, SECOND);

  /** It bounds the time that arithmetic on a number takes. PostgreSQL takes far fewer. */
  private static final int MAX_CHARACTERS = Numerics.MAX_SCALE;

  private IntervalText() {}

  static Interval parse(byte[] bytes, int from, int to) {
    String text = new String(bytes, from, to - from, UTF_8).strip().toLowerCase(Locale.ROOT);
    Matcher iso = ISO.matcher(text);
    Interval interval =
        text.length() > MAX_CHARACTERS ? null : iso.matches() ? parseIso(iso) : parseTerms(text);
    if (interval == null) {
      throw InputErrors.invalid(Type.INTERVAL, bytes, from, to);
    }
    return interval;
  }

  private static Interval parseIso(Matcher iso) {
    Interval sum = Interval.ZERO;
    for (int unit = 0; unit < ISO_UNITS.size(); unit++) {
      if (iso.group(unit + 1) != null) {
        sum = sum.plus(amount(iso.group(unit + 1), ISO_UNITS.get(unit)));
      }
    }
    return sum;
  }

  private static Interval parseTerms(String text) {
    boolean ago = text.endsWith(" ago");
    int end = text.length() - (ago ? " ago".length() : 0);
    Matcher term = TERM.matcher(text);
    Interval sum = Interval.ZERO;
    Set<CalendarUnit> seen = EnumSet.noneOf(CalendarUnit.class);
    int at = text.startsWith("@") ? 1 : 0;
    boolean afterBareNumber = false;
    do {
      Map<CalendarUnit, String> amounts =
          term.region(at, end).lookingAt() ? amounts(term, term.end() == end) : Map.of();
      if (amounts.isEmpty()
          || !Collections.disjoint(seen, amounts.keySet())
          || (afterBareNumber && !amounts.containsKey(HOUR))) {
        return null;
      }
      // A number without a unit counts days only before hours.
      afterBareNumber = term.group("amount") != null && term.group("unit") == null;
      seen.addAll(amounts.keySet());
      for (Map.Entry<CalendarUnit, String> each : amounts.entrySet()) {
        sum = sum.plus(amount(each.getValue(), each.getKey()));
      }
      at = term.end();
    } while (at < end);
    return !ago ? sum : afterBareNumber ? null : sum.negated();
  }

  /** How many of each unit a term names. None if there is no such unit. */
  private static Map<CalendarUnit, String> amounts(Matcher term, boolean last) {
    if (term.group("clock") != null) {
      return clock(term.group("sign"), term.group("clock"));
    }
    if (term.group("years") != null) {
      String sign = term.group("years").startsWith("-") ? "-" : "";
      return Map.of(YEAR, term.group("years"), MONTH, sign + term.group("months"));
    }
    String unit = term.group("unit");
    return CalendarUnit.named(unit == null ? (last ? "s" : "d") : unit)
        .map(named -> Map.of(named, term.group("amount")))
        .orElse(Map.of());
  }

  /** Two fields are hours and minutes, unless a fraction makes them minutes and seconds. */
  private static Map<CalendarUnit, String> clock(String sign, String clock) {
    boolean hasHours = clock.indexOf(':') < clock.lastIndexOf(':') || !clock.contains(".");
    String[] fields = ((hasHours ? "" : "0:") + clock + ":0").split(":", -1);
    return Map.of(HOUR, sign + fields[0], MINUTE, sign + fields[1], SECOND, sign + fields[2]);
  }

  private static Interval amount(String number, CalendarUnit named) {
    Interval unit = named.length();
    if (unit.micros() != 0) {
      return micros(decimal(number).multiply(BigDecimal.valueOf(unit.micros())));
    }
    BigDecimal count = decimal(number);
    BigDecimal whole = count.setScale(0, RoundingMode.DOWN);
    double fraction = count.subtract(whole).doubleValue();
    return unit.times(whole.doubleValue()).plus(part(fraction, unit));
  }

  /**
   * Less than one of a unit of days or months. Multiplying an interval would round it to millionths
   * of a day, which input does not.
   */
  private static Interval part(double fraction, Interval unit) {
    if (unit.months() >= 12) {
      return new Interval((int) Math.rint(fraction * (unit.months() / 12.0) * 12), 0, 0);
    }
    double days = fraction * (unit.months() * Times.DAYS_PER_MONTH + unit.days());
    return micros(new BigDecimal(days % 1 * Times.MICROS_PER_DAY))
        .plus(new Interval(0, (int) days, 0));
  }

  private static BigDecimal decimal(String number) {
    return Numerics.checked(new BigDecimal(number));
  }

  /** Not through a double, which would lose microseconds after 285 years. */
  private static Interval micros(BigDecimal count) {
    BigInteger whole = count.setScale(0, RoundingMode.HALF_DOWN).toBigInteger();
    if (whole.bitLength() >= Long.SIZE) {
      throw Times.outOfRange("interval");
    }
    return new Interval(0, 0, whole.longValue());
  }

  static String print(Interval interval) {
    int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] units = {" year", " mon", " day"};
    StringBuilder out = new StringBuilder();
    boolean afterNegative = false;
    for (int i = 0; i < amounts.length; i++) {
      if (amounts[i] != 0) {
        out.append(out.isEmpty() ? "" : " ").append(afterNegative && amounts[i] > 0 ? "+" : "");
        out.append(amounts[i]).append(units[i]).append(amounts[i] == 1 ? "" : "s");
        afterNegative = amounts[i] < 0;
      }
    }
    if (interval.micros() != 0 || out.isEmpty()) {
      out.append(out.isEmpty() ? "" : " ");
      out.append(interval.micros() < 0 ? "-" : afterNegative ? "+" : "");
      TimeText.appendTime(out, interval.micros());
    }
    return out.toString();
  }
}
