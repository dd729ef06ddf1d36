package org.geoquilt.client.read;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.crs.CrsIdentifier;
import org.geoquilt.data.type.Geometries;

/**
 * A column that names each row's coordinate system, by a code or by its datum.
 *
 * @param isCertain whether its name can mean nothing else. A column "crs" may also hold the codes
 *     of railway stations, so there only a code, a definition, or a datum with its year, counts
 */
public record SystemColumn(String name, int position, boolean isCertain) {
  private static final Pattern CERTAIN =
      Pattern.compile("(?i)\\s*(geodetic[ _]?datum|epsg([ _]?code)?|srid)\\s*");
  private static final Pattern POSSIBLE = Pattern.compile("(?i)\\s*[cs]rs\\s*");
  private static final Pattern CODE = Pattern.compile("(\\d{4,6})(?:\\.0)?");
  private static final Pattern CODE_IN_TEXT =
      Pattern.compile(
          "(?i)\\b(?:EPSG|ESRI)(?:[:/][\\d.]*[:/]|\\W*)(\\d{4,6})\\b(?!.*\\b(?:EPSG|ESRI))");

  /** Well-known text, a PROJ string or PROJJSON. */
  private static final Pattern DEFINITION = Pattern.compile("[A-Z]\\[\"|\\bproj=|CRS\"");

  private static final String FOOTPRINT = "footprintSRS";

  /** Darwin Core asks for one of these where the datum is not known. */
  private static final Pattern UNKNOWN = Pattern.compile("(?i)unknown|not recorded.*|0");

  static List<SystemColumn> among(List<String> names) {
    return Stream.of(CERTAIN, POSSIBLE)
        .flatMap(
            kind ->
                IntStream.range(0, names.size())
                    .filter(at -> kind.matcher(names.get(at)).matches())
                    .mapToObj(at -> new SystemColumn(names.get(at), at, kind.equals(CERTAIN))))
        .toList();
  }

  /** The same for a column of shapes. Darwin Core's footprint has a system of its own. */
  public static List<SystemColumn> ofShapesAmong(List<String> names) {
    int own = Iterables.indexOf(names, FOOTPRINT::equalsIgnoreCase);
    return own < 0
        ? among(names)
        : Stream.concat(Stream.of(new SystemColumn(FOOTPRINT, own, true)), among(names).stream())
            .toList();
  }

  /**
   * Returns the columns that count in a row. A footprint's own system, if it has one, hides the
   * others.
   */
  public static List<SystemColumn> governing(List<SystemColumn> columns, List<String> row) {
    boolean hasOwn =
        !columns.isEmpty()
            && columns.getFirst().name.equals(FOOTPRINT)
            && columns.getFirst().mustBeKnown(row.get(columns.getFirst().position));
    return hasOwn ? columns.subList(0, 1) : columns;
  }

  /** Returns the SRID that a value names, if it names one. It throws SqlException for a bad row. */
  OptionalInt sridOf(String value) {
    OptionalInt srid = named(value);
    if (srid.isEmpty() && mustBeKnown(value)) {
      throw InputRow.bad(
          "its %s \"%s\" is not a known system; write an EPSG code, or give --from-srid"
              .formatted(name, value));
    }
    return srid;
  }

  /** Returns the SRID of a code, a definition or a datum's name, and otherwise nothing. */
  OptionalInt named(String value) {
    String text = Strings.nullToEmpty(value).strip();
    if (DEFINITION.matcher(text).find() && !text.startsWith("+init=")) {
      return InputOptions.identify(text);
    }
    Matcher code = CODE.matcher(text);
    if (code.matches() || code.usePattern(CODE_IN_TEXT).find(0)) {
      return OptionalInt.of(Integer.parseInt(code.group(1)));
    }
    return isCertain || PlainText.endsInDigit(text)
        ? CrsIdentifier.ofDatum(text)
        : OptionalInt.empty();
  }

  /** Whether a load would not take a shape beside this value for one in WGS 84. */
  public boolean deniesLonLat(String value) {
    OptionalInt srid = named(value);
    return srid.isPresent() ? srid.getAsInt() != Geometries.WGS_84 : mustBeKnown(value);
  }

  private boolean mustBeKnown(String value) {
    return value != null
        && (isCertain || DEFINITION.matcher(value).find())
        && !Spellings.meansNull(value)
        && !UNKNOWN.matcher(value.strip()).matches();
  }
}
