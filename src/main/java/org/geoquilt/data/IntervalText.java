package org.geoquilt.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of intervals: PostgreSQL's own style, and on input ISO 8601's too. */
final class IntervalText {
  private static final String NUMBER = "[+-]?(?:\\d{1,19}\\.?\\d{0,19}|\\.\\d{1,19})";
  private static final Pattern TERM =
      Pattern.compile(
          "\\s*(?:(?<sign>[+-]?)(?<hours>\\d{1,10}):(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-6]?\\d(?:\\.\\d{1,19})?))?"
              + "|(?<years>[+-]?\\d{1,9})-(?<months>\\d\\d?)"
              + "|(?<amount>"
              + NUMBER
              + ")\\s*(?<unit>[a-z]*))[\\s,]*");
  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?"
              .replace("#", NUMBER));
  private static final List<String> ISO_UNITS = List.of("y", "mon", "w", "d", "h", "m", "s");

  private IntervalText() {}

  static Interval parse(byte[] bytes, int from, int to) {
    String text = new String(bytes, from, to - from, UTF_8).strip().toLowerCase(Locale.ROOT);
    Matcher iso = ISO.matcher(text);
    Interval interval = iso.matches() ? parseIso(iso) : parseTerms(text);
    if (interval == null) {
      throw TextForm.invalid(Type.INTERVAL, bytes, from, to);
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
    int at = text.startsWith("@") ? 1 : 0;
    do {
      Interval next = term.region(at, end).lookingAt() ? term(term, term.end() == end) : null;
      if (next == null) {
        return null;
      }
      sum = sum.plus(next);
      at = term.end();
    } while (at < end);
    return ago ? sum.times(-1) : sum;
  }

  private static Interval term(Matcher term, boolean last) {
    if (term.group("hours") != null) {
      String sign = term.group("sign");
      return amount(sign + term.group("hours"), "h")
          .plus(amount(sign + term.group("minutes"), "m"))
          .plus(amount(sign + Objects.requireNonNullElse(term.group("seconds"), "0"), "s"));
    }
    if (term.group("years") != null) {
      String sign = term.group("years").startsWith("-") ? "-" : "";
      return amount(term.group("years"), "y").plus(amount(sign + term.group("months"), "mon"));
    }
    String unit = term.group("unit");
    return amount(term.group("amount"), unit.isEmpty() ? (last ? "s" : "d") : unit);
  }

  /** So many of a unit, or null if there is no such unit. */
  private static Interval amount(String number, String name) {
    Interval unit = CalendarUnit.named(name).map(CalendarUnit::length).orElse(null);
    if (unit == null) {
      return null;
    }
    if (unit.micros() != 0) {
      return micros(new BigDecimal(number).multiply(BigDecimal.valueOf(unit.micros())));
    }
    double count = Double.parseDouble(number);
    return unit.months() >= 12
        ? new Interval(1, 0, 0).times(Math.rint(count * unit.months()))
        : unit.times(count);
  }

  /** Not through a double, which would lose microseconds after 285 years. */
  private static Interval micros(BigDecimal count) {
    BigInteger whole = count.setScale(0, RoundingMode.HALF_EVEN).toBigInteger();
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
