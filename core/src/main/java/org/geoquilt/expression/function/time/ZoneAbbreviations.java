package org.geoquilt.expression.function.time;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.error.SqlException;

/** The time zone database's abbreviations, such as CEST. Java's names of zones are others. */
final class ZoneAbbreviations {
  private static final Map<String, List<Abbreviation>> OF_ZONE = read();

  /** The name of an offset from some time on. Both are in seconds. */
  private record Abbreviation(String name, int offset, long since) {
    static Abbreviation parse(String text) {
      String[] parts = text.split(",", -1);
      return new Abbreviation(
          parts[0],
          Integer.parseInt(parts[1]),
          parts.length > 2 ? Long.parseLong(parts[2]) : Long.MIN_VALUE);
    }
  }

  private ZoneAbbreviations() {}

  /** That of the session's zone at an instant. A fixed offset does not know how it was named. */
  static String at(long instant) {
    if (SessionZone.isUtc()) {
      return "UTC";
    }
    int offset = SessionZone.offsetSeconds(instant);
    long second = Math.floorDiv(instant, Times.MICROS_PER_SECOND);
    for (Abbreviation each :
        OF_ZONE.getOrDefault(SessionZone.current().getId(), List.of()).reversed()) {
      if (each.offset == offset && each.since <= second) {
        return each.name;
      }
    }
    throw SqlException.unsupported("the template pattern TZ in this time zone", "Use OF.");
  }

  private static Map<String, List<Abbreviation>> read() {
    try {
      return Resources.readLines(
              Resources.getResource(ZoneAbbreviations.class, "abbreviations.txt"), UTF_8)
          .stream()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(" ", -1))
          .collect(
              Collectors.toUnmodifiableMap(
                  fields -> fields[0],
                  fields -> Arrays.stream(fields).skip(1).map(Abbreviation::parse).toList()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
