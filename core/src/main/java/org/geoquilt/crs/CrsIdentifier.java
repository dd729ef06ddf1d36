package org.geoquilt.crs;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.crs.operation.TableFiles;

/**
 * Finds the SRID of a system that is given as well-known text. A Shapefile's {@code .prj} has no
 * code, so it is compared with the ESRI text of every listed system. The datum, the method and
 * every number must agree; a name alone proves nothing, since editors keep it when they change a
 * parameter.
 */
public final class CrsIdentifier {
  private static final Pattern OWN_CODE =
      Pattern.compile("(?:AUTHORITY|ID)\\[\"(?:EPSG|ESRI)\",\\s*\"?(\\d{1,6})\"?]\\s*]$");

  /** OGC's CRS84 is WGS 84 with longitude first, and is often written without a code. */
  private static final Pattern CRS84 =
      Pattern.compile(
          "(?s)GEOGCR?S\\[\"WGS 84[^\"]*\",\\s*(DATUM|ENSEMBLE)\\[\"(WGS_1984|World Geodetic System 1984( ensemble)?)\""
              + ".*PRIMEM\\[\"Greenwich\",0\\b.*UNIT\\[\"degree\".*");

  private static final Pattern NAMED_TERM =
      Pattern.compile(
          "\\b(DATUM|PROJECTION|SPHEROID|PRIMEM|UNIT|PARAMETER)\\[\"([^\"]*)\"((?:,\\s*[-+.\\d][-+.\\deE]*)*)");

  /** Writers print from 12 to 17 digits. This is a millimetre in ten thousand kilometres. */
  private static final double TOLERANCE = 1e-10;

  /** The numbers of a system by their meaning. Its datum and method are keys without numbers. */
  private record Definition(String name, Map<String, double[]> terms) {
    static Definition parse(String text) {
      Map<String, double[]> terms = new HashMap<>();
      Matcher term = NAMED_TERM.matcher(text.replaceFirst("(?s)VERT_?CS\\[.*", ""));
      for (int units = 0; term.find(); ) {
        String key =
            switch (term.group(1)) {
              case "SPHEROID", "PRIMEM" -> "";
              case "UNIT" -> Integer.toString(units++);
              default -> plain(term.group(2).replaceFirst("^D_", ""));
            };
        terms.put(
            term.group(1) + key,
            Splitter.on(',')
                .omitEmptyStrings()
                .splitToStream(term.group(3))
                .mapToDouble(Double::parseDouble)
                .toArray());
      }
      return new Definition(plain(text.substring(0, text.indexOf(',') + 1)), terms);
    }

    boolean isEquivalentTo(Definition other) {
      return terms.keySet().equals(other.terms.keySet())
          && terms.keySet().stream()
              .allMatch(key -> areClose(terms.get(key), other.terms.get(key)));
    }
  }

  private CrsIdentifier() {}

  /** Of equivalent systems it returns the one of the same name, or else the first in the table. */
  public static OptionalInt identify(String wellKnownText) {
    String text = wellKnownText.strip();
    Matcher code = OWN_CODE.matcher(text);
    if (code.find()) {
      return OptionalInt.of(Integer.parseInt(code.group(1)));
    }
    if (CRS84.matcher(text).matches()) {
      return OptionalInt.of(ReferenceSystem.WGS_84);
    }
    Definition given = Definition.parse(text);
    String datum = datumOf(text);
    OptionalInt found = OptionalInt.empty();
    for (List<String> row : TableFiles.read("esri")) {
      if (datum.equalsIgnoreCase(datumOf(row.getLast()))) {
        Definition listed = Definition.parse(row.getLast());
        if (given.isEquivalentTo(listed)) {
          OptionalInt srid = OptionalInt.of(Integer.parseInt(row.getFirst()));
          if (given.name.equals(listed.name)) {
            return srid;
          }
          found = found.isPresent() ? found : srid;
        }
      }
    }
    return found;
  }

  private static String datumOf(String text) {
    int start = text.indexOf("DATUM[\"") + "DATUM[\"".length();
    int end = text.indexOf('"', start);
    return end < 0 ? "" : text.substring(text.startsWith("D_", start) ? start + 2 : start, end);
  }

  private static String plain(String name) {
    return CharMatcher.anyOf("_ ").removeFrom(name).toLowerCase(Locale.ROOT);
  }

  private static boolean areClose(double[] some, double[] others) {
    return some.length == others.length
        && IntStream.range(0, some.length)
            .allMatch(at -> Math.abs(some[at] - others[at]) <= TOLERANCE * Math.abs(others[at]));
  }
}
