package org.geoquilt.session.state;

import com.google.common.base.Ascii;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A value of the parameter {@code TimeZone}: a name in the time zone database, a number of hours
 * east, or POSIX's form of a fixed offset, which counts westwards and which pgJDBC sends for a JVM
 * in {@code GMT+02:00}.
 *
 * @param shown as PostgreSQL reports it
 */
record ZoneSetting(String shown, ZoneId zone) {
  static final String NAME = "TimeZone";

  private static final Pattern UTC = Pattern.compile("(etc/)?(utc|gmt|uct|zulu)([+-]0+(:00)?)?|0");
  private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d{1,6})?");
  private static final Pattern POSIX =
      Pattern.compile("(?:[a-z]*|<[-+:\\w]+>)([+-]?)(\\d{1,2})(?::([0-5]?\\d)(?::([0-5]?\\d))?)?");

  /** Fixed zones of the database that Java has dropped. */
  private static final Map<String, String> DROPPED =
      Map.of("est", "-05:00", "mst", "-07:00", "hst", "-10:00");

  private static final Map<String, String> IDS =
      ZoneId.getAvailableZoneIds().stream()
          .filter(id -> !id.startsWith("SystemV/"))
          .collect(Collectors.toMap(Setting::key, id -> id));

  static ZoneSetting parse(String value) {
    String key = Setting.key(value);
    String upper = Ascii.toUpperCase(value);
    Matcher posix = POSIX.matcher(key);
    if (UTC.matcher(key).matches()) {
      return new ZoneSetting("UTC", ZoneOffset.UTC);
    } else if (IDS.containsKey(key)) {
      return new ZoneSetting(IDS.get(key), ZoneId.of(IDS.get(key)).normalized());
    } else if (DROPPED.containsKey(key)) {
      return new ZoneSetting(upper, ZoneOffset.of(DROPPED.get(key)));
    } else if (HOURS.matcher(key).matches()) {
      int east = (int) (Double.parseDouble(key) * 3600);
      String digits =
          offset(Math.abs(east), value).getId().replaceAll("^\\+|:00$", "").replace("Z", "00");
      String form = east < 0 ? "<-%s>+%s" : "<+%s>-%s";
      return new ZoneSetting(form.formatted(digits, digits), offset(east, value));
    } else if (posix.matches()) {
      int seconds = number(posix, 2) * 3600 + number(posix, 3) * 60 + number(posix, 4);
      return new ZoneSetting(upper, offset(posix.group(1).equals("-") ? seconds : -seconds, value));
    }
    throw unknown(value);
  }

  private static int number(Matcher parts, int group) {
    return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
  }

  /** A larger one could not be read again as part of a time. */
  private static ZoneOffset offset(int secondsEast, String value) {
    if (Math.abs(secondsEast) >= 16 * 3600) {
      throw unknown(value);
    }
    return ZoneOffset.ofTotalSeconds(secondsEast);
  }

  private static SqlException unknown(String value) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"" + NAME + "\": \"" + value + "\"",
        "Give a name such as Europe/Oslo, or a fixed offset.",
        null);
  }
}
