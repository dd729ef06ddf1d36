package org.geoquilt.crs;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.format.NullSpellings;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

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
  private static final Pattern DEFINITION = Pattern.compile("[A-Z]\\[\"|\\bproj=|^\\+init=|CRS\"");

  private static final String FOOTPRINT = "footprintSRS";
  private static final Pattern FOOTPRINT_SHAPE =
      Pattern.compile("(?i)(.*[\\W_])?footprint[\\W_]?(wk[tb]|geom(etry)?|shape)?\\s*");

  /** Darwin Core asks for one of these where the datum is not known. */
  private static final Pattern UNKNOWN = Pattern.compile("(?i)unknown|not recorded.*|0");

  public static List<SystemColumn> among(List<String> names) {
    return Stream.of(CERTAIN, POSSIBLE)
        .flatMap(
            kind ->
                IntStream.range(0, names.size())
                    .filter(at -> kind.matcher(names.get(at)).matches())
                    .mapToObj(at -> new SystemColumn(names.get(at), at, kind.equals(CERTAIN))))
        .toList();
  }

  /**
   * Tells by its position whether a column of shapes is Darwin Core's footprint. If none has such a
   * name, the footprint may have been renamed, and so any counts.
   */
  public static IntPredicate footprintsAmong(List<String> names) {
    Set<Integer> named =
        IntStream.range(0, names.size())
            .filter(at -> FOOTPRINT_SHAPE.matcher(names.get(at)).matches())
            .boxed()
            .collect(Collectors.toSet());
    return at -> named.isEmpty() || named.contains(at);
  }

  /** Returns the columns that name a footprint's system. Its own, if it has one, is the first. */
  public static List<SystemColumn> ofFootprintsAmong(List<String> names) {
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
  public OptionalInt sridOf(String value) {
    OptionalInt srid = named(value);
    if (srid.isEmpty() && mustBeKnown(value)) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "its %s \"%s\" is not a known system; write an EPSG code, or give --from-srid"
              .formatted(name, value));
    }
    return srid;
  }

  /** Returns the SRID of a code, a definition or a datum's name, and otherwise nothing. */
  public OptionalInt named(String value) {
    String text = Strings.nullToEmpty(value).strip();
    if (DEFINITION.matcher(text).find()) {
      return SystemDefinitions.identify(text);
    }
    Matcher code = CODE.matcher(text);
    if (code.matches() || code.usePattern(CODE_IN_TEXT).find(0)) {
      return OptionalInt.of(Integer.parseInt(code.group(1)));
    }
    OptionalInt ofOgc = SystemCodes.sridOfOgcCode(text);
    if (ofOgc.isPresent()) {
      return ofOgc;
    }
    return isCertain || (!text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1)))
        ? CrsIdentifier.ofDatum(text)
        : OptionalInt.empty();
  }

  /** Whether a value may be no system at all, but some other number under the same name. */
  public boolean mayBeOtherNumber(String value) {
    return !isCertain && value != null && CODE.matcher(value.strip()).matches();
  }

  /**
   * Whether a value makes a load doubt that a shape beside it has this SRID. A datum fits any
   * projection.
   */
  public boolean denies(int srid, String value) {
    OptionalInt named = named(value);
    return named.isEmpty()
        ? mustBeKnown(value)
        : named.getAsInt() != srid
            && (CrsTables.isInDegrees(srid) || !CrsTables.isInDegrees(named.getAsInt()));
  }

  private boolean mustBeKnown(String value) {
    return value != null
        && (isCertain || DEFINITION.matcher(value).find())
        && !NullSpellings.includes(value)
        && !UNKNOWN.matcher(value.strip()).matches();
  }
}
