package org.geoquilt.crs;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Supplier;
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

  /**
   * Beside a code, a text may be rounded further. This still tells a US survey foot from a foot.
   */
  private static final double TOLERANCE_BESIDE_CODE = 1e-6;

  private static final Pattern HORIZONTAL_CODE =
      Pattern.compile("AUTHORITY\\[\"EPSG\",\"(\\d+)\"]],VERT_CS\\[");
  private static final Pattern GEOGRAPHIC_NAMES =
      Pattern.compile("GEOGCS\\[\"([^\"]*)\",DATUM\\[\"([^\"]*)\"");

  /** The unit of the first axis, as the second version of well-known text gives it. */
  private static final Pattern AXIS_UNIT =
      Pattern.compile("(?s)\\bCS\\[Cartesian.*?LENGTHUNIT\\[\"[^\"]*\",\\s*([\\d.]+)");

  private static final Supplier<Map<Integer, String>> LISTED =
      Suppliers.memoize(
          () -> {
            Map<Integer, String> texts = new TreeMap<>();
            TableFiles.read("wkt")
                .forEach(row -> texts.put(Integer.valueOf(row.getFirst()), row.getLast()));
            return texts;
          });
  private static final Supplier<Map<String, Integer>> DATUMS =
      Suppliers.memoize(CrsIdentifier::datums);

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
      Matcher axis = AXIS_UNIT.matcher(text);
      if (text.contains("PROJCRS[") && axis.find()) {
        // Each parameter has a unit of its own there, so only that of the axes can be compared.
        terms = Map.of("UNIT1", new double[] {Double.parseDouble(axis.group(1))});
      }
      return new Definition(plain(text.substring(0, text.indexOf(',') + 1)), terms);
    }

    boolean isEquivalentTo(Definition other) {
      return terms.keySet().equals(other.terms.keySet())
          && terms.keySet().stream()
              .allMatch(key -> areClose(terms.get(key), other.terms.get(key), TOLERANCE));
    }

    /** Writers disagree on the unit of a prime meridian, so that is not compared. */
    boolean contradicts(Definition other) {
      return terms.keySet().stream()
          .filter(key -> other.terms.containsKey(key) && !key.equals("PRIMEM"))
          .anyMatch(key -> !areClose(terms.get(key), other.terms.get(key), TOLERANCE_BESIDE_CODE));
    }
  }

  private CrsIdentifier() {}

  /** Of equivalent systems it returns the one of the same name, or else the first in the table. */
  public static OptionalInt identify(String wellKnownText) {
    String text = wellKnownText.strip();
    Matcher code = OWN_CODE.matcher(text);
    if (code.find() && !contradicts(text, Integer.parseInt(code.group(1)))) {
      return OptionalInt.of(Integer.parseInt(code.group(1)));
    }
    if (CRS84.matcher(text).matches()) {
      return OptionalInt.of(ReferenceSystem.WGS_84);
    }
    Definition given = Definition.parse(text);
    String datum = datumOf(text);
    OptionalInt found = OptionalInt.empty();
    for (List<String> row :
        Iterables.concat(TableFiles.read("esri"), TableFiles.read("esri-renamed"))) {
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

  /**
   * Whether a text gives another unit, ellipsoid or parameter than the system of an SRID has. An
   * editor may change those and keep the code. Only terms that both have are compared, since
   * writers name methods and parameters differently.
   */
  public static boolean contradicts(String wellKnownText, int srid) {
    Definition given = Definition.parse(wellKnownText);
    return LISTED.get().containsKey(srid)
        && given.contradicts(Definition.parse(LISTED.get().get(srid)))
        && TableFiles.read("esri").stream()
            .filter(row -> row.getFirst().equals(Integer.toString(srid)))
            .allMatch(row -> given.contradicts(Definition.parse(row.getLast())));
  }

  /**
   * Whether the definition of an SRID lacks one of some parameters' values. It may leave out a 0 or
   * a 1, and may measure an angle in the other direction.
   */
  public static boolean lacksAnyOf(int srid, double[] parameters) {
    if (parameters.length == 0 || !LISTED.get().getOrDefault(srid, "").startsWith("PROJCS[")) {
      return false;
    }
    double[] listed =
        Doubles.concat(
            Definition.parse(LISTED.get().get(srid)).terms.values().toArray(double[][]::new));
    return Arrays.stream(parameters)
        .map(Math::abs)
        .filter(value -> value > 0 && value != 1)
        .anyMatch(
            value ->
                Arrays.stream(listed)
                    .noneMatch(
                        each -> Math.abs(Math.abs(each) - value) <= TOLERANCE_BESIDE_CODE * value));
  }

  /**
   * Whether the system of an SRID has another unit on its axes, or another equatorial radius. NaN
   * fits any.
   */
  public static boolean hasOtherMeasures(int srid, double unit, double radius) {
    String text = LISTED.get().getOrDefault(srid, "");
    if (!text.startsWith("PROJCS[") && !text.startsWith("GEOGCS[")) {
      return false;
    }
    Map<String, double[]> terms = Definition.parse(text).terms;
    return Math.abs(unit / terms.getOrDefault("UNIT1", terms.get("UNIT0"))[0] - 1)
            > TOLERANCE_BESIDE_CODE
        || Math.abs(radius / terms.get("SPHEROID")[0] - 1) > TOLERANCE_BESIDE_CODE;
  }

  /** Returns the SRID itself, unless it is that of a system together with a vertical datum. */
  public static int horizontalPartOf(int srid) {
    Matcher part =
        HORIZONTAL_CODE.matcher(
            srid == ReferenceSystem.WGS_84 ? "" : LISTED.get().getOrDefault(srid, ""));
    return part.find() ? Integer.parseInt(part.group(1)) : srid;
  }

  /** Returns the system of longitudes and latitudes on a datum, such as "NAD27" or "WGS 84". */
  public static OptionalInt ofDatum(String name) {
    Integer srid = DATUMS.get().get(datumKey(name));
    return srid == null ? OptionalInt.empty() : OptionalInt.of(srid);
  }

  /** A system's own name goes before that of its datum, which several systems may share. */
  private static Map<String, Integer> datums() {
    Map<String, Integer> bySystem =
        new HashMap<>(
            Map.of(
                "worldgeodeticsystem1984",
                ReferenceSystem.WGS_84,
                "wgs1984",
                ReferenceSystem.WGS_84));
    Map<String, Integer> byDatum = new HashMap<>();
    LISTED
        .get()
        .forEach(
            (srid, text) -> {
              Matcher names = GEOGRAPHIC_NAMES.matcher(text);
              if (names.lookingAt() && text.contains("UNIT[\"degree\"")) {
                bySystem.putIfAbsent(datumKey(names.group(1)), srid);
                byDatum.putIfAbsent(datumKey(names.group(2)), srid);
              }
            });
    byDatum.putAll(bySystem);
    return byDatum;
  }

  private static String datumKey(String name) {
    return plain(name.strip().replaceFirst("^(D|GCS)_", "").replace("-", ""));
  }

  private static String datumOf(String text) {
    int start = text.indexOf("DATUM[\"") + "DATUM[\"".length();
    int end = text.indexOf('"', start);
    return end < 0 ? "" : text.substring(text.startsWith("D_", start) ? start + 2 : start, end);
  }

  private static String plain(String name) {
    return CharMatcher.anyOf("_ ").removeFrom(name).toLowerCase(Locale.ROOT);
  }

  private static boolean areClose(double[] some, double[] others, double tolerance) {
    return some.length == others.length
        && IntStream.range(0, some.length)
            .allMatch(at -> Math.abs(some[at] - others[at]) <= tolerance * Math.abs(others[at]));
  }
}
