package org.geoquilt.crs.operation;

import static java.util.Map.entry;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The parameters of a PROJ string. It notes which were read, so that one which nobody understands
 * is refused and not ignored.
 */
public final class ProjParameters {
  private static final Pattern SEXAGESIMAL =
      Pattern.compile("(?i)([+-]?)([\\d.]+)d?(?:(?<=d)([\\d.]+)')?(?:([\\d.]+)\")?([NESW]?)");

  private static final Map<String, String> MERIDIANS =
      Map.ofEntries(
          entry("greenwich", "0"),
          entry("athens", "23d42'58.815\"E"),
          entry("bern", "7d26'22.5\"E"),
          entry("bogota", "74d04'51.3\"W"),
          entry("brussels", "4d22'4.71\"E"),
          entry("ferro", "17d40'W"),
          entry("jakarta", "106d48'27.79\"E"),
          entry("lisbon", "9d07'54.862\"W"),
          entry("madrid", "3d41'16.58\"W"),
          entry("oslo", "10d43'22.5\"E"),
          entry("paris", "2d20'14.025\"E"),
          entry("rome", "12d27'8.4\"E"),
          entry("stockholm", "18d3'29.8\"E"));

  private static final Map<String, Double> METRES =
      Map.of(
          "m", 1.0,
          "km", 1000.0,
          "ft", 0.3048,
          "us-ft", 1200 / 3937.0,
          "yd", 0.9144,
          "ind-yd", 0.91439523,
          "mi", 1609.344,
          "kmi", 1852.0,
          "ch", 20.1168,
          "link", 0.201168);

  private final Map<String, String> values = new LinkedHashMap<>();
  private final Set<String> read = new HashSet<>(Set.of("no_defs", "wktext", "type", "title"));

  public ProjParameters(String text) {
    for (String word : Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().split(text)) {
      String[] pair = CharMatcher.is('+').trimLeadingFrom(word).split("=", 2);
      values.putIfAbsent(pair[0], pair.length == 2 ? pair[1] : "");
    }
  }

  public static SqlException invalid(String why) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, "transform: " + why);
  }

  public boolean has(String name) {
    read.add(name);
    return values.containsKey(name);
  }

  public String text(String name, String otherwise) {
    return has(name) ? values.get(name) : otherwise;
  }

  public double number(String name, double otherwise) {
    return has(name) ? parse(name, values.get(name)) : otherwise;
  }

  public double[] numbers(String name) {
    return Splitter.on(',')
        .splitToStream(text(name, ""))
        .mapToDouble(n -> parse(name, n))
        .toArray();
  }

  /** In radians; zero if it is absent. */
  public double angle(String name) {
    return radians(name, text(name, "0"));
  }

  public double latitude(String name) {
    double latitude = angle(name);
    if (Math.abs(latitude) > Math.PI / 2) {
      throw invalid(name + " is not a latitude");
    }
    return latitude;
  }

  /** The longitude of the prime meridian, in radians from Greenwich. */
  public double meridian() {
    String name = text("pm", "0");
    return radians("pm", MERIDIANS.getOrDefault(name, name));
  }

  /** The scale factor at the origin. */
  public double scale() {
    double scale = number("k_0", number("k", 1));
    if (scale <= 0) {
      throw SqlException.unsupported("a scale factor that is not positive");
    }
    return scale;
  }

  /** The size of a unit in metres or radians. */
  public double unit(String name) {
    String unit = text(name, "m");
    Double size = unit.equals("rad") ? Double.valueOf(1) : METRES.get(unit);
    size = size == null ? Doubles.tryParse(unit) : size;
    if (size == null) {
      throw refusal(name);
    }
    return size;
  }

  public SqlException refusal(String name) {
    String value = values.getOrDefault(name, "");
    return SqlException.unsupported(
        "the projection parameter \"+" + name + (value.isEmpty() ? "" : "=" + value) + "\"");
  }

  public void refuseUnread() {
    for (String name : values.keySet()) {
      if (!read.contains(name)) {
        throw refusal(name);
      }
    }
  }

  @Override
  public String toString() {
    return values.toString();
  }

  private static double radians(String name, String text) {
    Matcher angle = SEXAGESIMAL.matcher(text);
    if (!angle.matches()) {
      return Math.toRadians(parse(name, text));
    }
    double degrees = parse(name, angle.group(2));
    degrees += angle.group(3) == null ? 0 : parse(name, angle.group(3)) / 60;
    degrees += angle.group(4) == null ? 0 : parse(name, angle.group(4)) / 3600;
    boolean negative =
        angle.group(5).isEmpty() ? angle.group(1).equals("-") : "SWsw".contains(angle.group(5));
    return Math.toRadians(negative ? -degrees : degrees);
  }

  private static double parse(String name, String text) {
    Double number = Doubles.tryParse(text);
    if (number == null || !Double.isFinite(number)) {
      throw invalid("invalid value for " + name + ": \"" + text + "\"");
    }
    return number;
  }
}
