package org.geoquilt.client.read;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.export.CsvOutput;

/**
 * Finds the columns of a table that their names show to be its geometry.
 *
 * <p>Letter case does not matter, and the first of these that applies is taken:
 *
 * <ol>
 *   <li>the columns that the options name;
 *   <li>a usual name of a shape, such as {@code wkt} or {@code the_geom};
 *   <li>the usual names of a longitude and a latitude, and then {@code x} and {@code y};
 *   <li>the only pair of names that end in such words, as {@code site_lon} and {@code site_lat} do.
 *       Eastings and northings count only with {@code --from-srid}.
 * </ol>
 *
 * <p>No pair is found if its signs or minutes have columns of their own, or if a projected {@code
 * --from-srid} could mean either of two pairs. Its names are then {@link #suspects}, and the user
 * must decide.
 */
final class GeometryNames {
  /** In each of these lists, an earlier name goes before a later. */
  private static final List<String> SHAPES = CsvOutput.GEOMETRY_NAMES;

  private static final List<String> LONGITUDES =
      List.of(
          "decimallongitude",
          "longitude",
          "lon",
          "lng",
          "long",
          "longitud",
          "longitudine",
          "l\u00e4ngengrad",
          "laengengrad");
  private static final List<String> LATITUDES =
      List.of("decimallatitude", "latitude", "lat", "latitud", "latitudine", "breitengrad");

  /** Words that say nothing against a column being a coordinate, as in "Latitude (deg N)". */
  private static final Set<String> FILLERS =
      Set.of(
          "decimal",
          "dec",
          "dd",
          "deg",
          "degree",
          "degrees",
          "wgs",
          "84",
          "epsg",
          "4326",
          "gps",
          "geo",
          "coord",
          "coords",
          "coordinate",
          "point",
          "n",
          "e",
          "north",
          "east");

  private static final Splitter WORDS =
      Splitter.on(Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{L})(?=\\d)"))
          .omitEmptyStrings();

  /** What follows a coordinate's name in that of a column that gives its sign. */
  private static final String HEMISPHERE = "(itude)?(hem|hemisphere|dir|direction|ref|ns|ew)";

  private static final String MINUTES = "min(ute)?s?";

  /** A name that runs its words together, as INTPTLAT and YCOORD do. */
  private static final Pattern JOINED_Y =
      Pattern.compile(
          "(?:(?<prefix>.*)lat(?:itude)?|y)(?<suffix>(?:%s)*)"
              .formatted(String.join("|", FILLERS)));

  private GeometryNames() {}

  /** The position of a column of shapes, or those of X and Y; or none. */
  static List<Integer> find(List<String> names, InputOptions hints) {
    if (hints.noGeometry()) {
      return List.of();
    }
    if (!hints.geometryColumns().isEmpty()) {
      return hints.geometryColumns().stream().map(name -> position(names, name)).toList();
    }
    List<Integer> shapes = shapes(names);
    return shapes.isEmpty()
        ? pair(names, hints).filter(pair -> !hasMinutes(names, pair)).orElse(shapes)
        : shapes.subList(0, 1);
  }

  /** Whether a line with these cells would name a geometry if it were the header. */
  static boolean areAmong(List<String> cells, InputOptions hints) {
    return hints.geometryColumns().isEmpty()
        ? !shapes(cells).isEmpty() || havePair(cells, hints)
        : hints.geometryColumns().stream()
            .allMatch(name -> matching(cells, List.of(name)).findAny().isPresent());
  }

  static boolean havePair(List<String> cells, InputOptions hints) {
    return pair(cells, hints).isPresent();
  }

  static boolean isLatitude(String name) {
    return !mentioning(List.of(name), LATITUDES, List.of()).isEmpty()
        || joined(List.of(name)).getFirst().matches(".*lat(itude)?");
  }

  static boolean saysWgs84(String name) {
    return joined(List.of(name)).getFirst().matches(".*(wgs(19)?84|4326).*");
  }

  /** Every column that has a usual name of a shape. */
  static List<Integer> shapes(List<String> names) {
    return matching(names, SHAPES).toList();
  }

  /** The names that look like coordinates, of a table in which no pair was found. */
  static List<String> suspects(List<String> names) {
    List<Integer> across = mentioning(names, LONGITUDES, List.of("easting"));
    List<Integer> up = mentioning(names, LATITUDES, List.of("northing"));
    if (across.isEmpty() && up.isEmpty()) {
      return joinedPairs(names).stream().flatMap(List::stream).map(names::get).toList();
    }
    boolean both = !across.isEmpty() && !up.isEmpty();
    return Stream.concat(across.stream(), up.stream())
        .distinct()
        .sorted()
        .map(names::get)
        .filter(name -> both || (words(name).size() == 1 && !words(name).contains("long")))
        .toList();
  }

  private static Optional<List<Integer>> pair(List<String> names, InputOptions hints) {
    Optional<List<Integer>> exactDegrees = exactPair(names, LONGITUDES, LATITUDES);
    Optional<List<Integer>> exactGrid = exactPair(names, List.of("x"), List.of("y"));
    Optional<List<Integer>> degrees =
        exactDegrees.or(() -> onlyPair(names, LONGITUDES, LATITUDES, true));
    Optional<List<Integer>> grid =
        exactGrid
            .or(() -> onlyPair(names, List.of("x"), List.of("y"), hints.srid() != null))
            .or(
                () ->
                    onlyPair(names, List.of("easting"), List.of("northing"), true)
                        .filter(_ -> hints.srid() != null));
    // The system that the user gave could be that of either pair.
    if (degrees.isPresent() && grid.isPresent() && !hints.inDegrees()) {
      return Optional.empty();
    }
    if (hasHemispheres(names) && !mentioning(names, LONGITUDES, LATITUDES).isEmpty()) {
      return Optional.empty();
    }
    return exactDegrees
        .or(() -> onlyPair(names, LONGITUDES, LATITUDES, false))
        .or(() -> exactGrid)
        .or(() -> degrees)
        .or(() -> grid)
        .or(() -> onlyJoinedPair(names));
  }

  /** Whether the coordinates' signs have columns of their own, as in a photograph's EXIF data. */
  private static boolean hasHemispheres(List<String> names) {
    List<String> joined = joined(names);
    return joined.containsAll(List.of("ns", "ew"))
        || Stream.of(".*lat", ".*long?")
            .allMatch(axis -> joined.stream().anyMatch(name -> name.matches(axis + HEMISPHERE)));
  }

  /** Whether a pair is only the whole degrees, and their minutes have columns of their own. */
  private static boolean hasMinutes(List<String> names, List<Integer> pair) {
    List<String> joined = joined(names);
    return hasMinutes(joined, pair.getFirst(), ".*(long?|longitude|lng)")
        && hasMinutes(joined, pair.getLast(), ".*lat(itude)?");
  }

  /** "min" is a minimum beside "max", and minutes beside other degrees belong to those. */
  private static boolean hasMinutes(List<String> joined, int degrees, String axis) {
    Predicate<String> anyOther =
        pattern ->
            IntStream.range(0, joined.size())
                .anyMatch(at -> at != degrees && joined.get(at).matches(axis + pattern));
    boolean follow = degrees + 1 < joined.size() && joined.get(degrees + 1).matches(MINUTES);
    return joined.get(degrees).matches(axis + ".*")
        && (follow || anyOther.test("(dec(imal)?)?" + MINUTES))
        && !anyOther.test("(max|d|degs?|degrees?)");
  }

  /** It counts only in a table where no name has a coordinate as a word of its own. */
  private static Optional<List<Integer>> onlyJoinedPair(List<String> names) {
    List<List<Integer>> pairs = joinedPairs(names);
    return pairs.size() == 1
            && !hasHemispheres(names)
            && mentioning(names, LONGITUDES, LATITUDES).isEmpty()
        ? Optional.of(pairs.getFirst())
        : Optional.empty();
  }

  /** The pairs of names that differ only in their coordinate, such as DECLONG and DECLAT. */
  private static List<List<Integer>> joinedPairs(List<String> names) {
    List<String> joined = joined(names);
    List<List<Integer>> pairs = new ArrayList<>();
    for (int y = 0; y < joined.size(); y++) {
      Matcher parts = JOINED_Y.matcher(joined.get(y));
      if (parts.matches()) {
        String prefix = parts.group("prefix");
        for (String across : prefix == null ? List.of("x") : LONGITUDES) {
          int x = joined.indexOf(Objects.toString(prefix, "") + across + parts.group("suffix"));
          if (x >= 0) {
            pairs.add(List.of(x, y));
          }
        }
      }
    }
    return pairs;
  }

  private static List<String> joined(List<String> names) {
    return names.stream()
        .map(name -> name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", ""))
        .toList();
  }

  private static Optional<List<Integer>> exactPair(
      List<String> names, List<String> across, List<String> up) {
    List<String> joined = names.stream().map(name -> name.replaceAll("[-_.\\s]", "")).toList();
    return matching(joined, across)
        .findFirst()
        .flatMap(x -> matching(joined, up).findFirst().map(y -> List.of(x, y)));
  }

  /**
   * The only two names with such a word, if they end in it and are otherwise the same. So "Decimal
   * Latitude" and "site_lat" can be coordinates, but "lat_error" and one of two pairs cannot.
   */
  private static Optional<List<Integer>> onlyPair(
      List<String> names, List<String> across, List<String> up, boolean anyPrefix) {
    List<Integer> xs = mentioning(names, across, List.of());
    List<Integer> ys = mentioning(names, up, List.of());
    if (ys.size() != 1) {
      return Optional.empty();
    }
    List<String> y = words(names.get(ys.getFirst()));
    List<String> prefix = y.subList(0, y.size() - 1);
    Predicate<List<String>> isPartner =
        x -> across.contains(x.getLast()) && x.subList(0, x.size() - 1).equals(prefix);
    List<Integer> partners = xs.stream().filter(x -> isPartner.test(words(names.get(x)))).toList();
    return up.contains(y.getLast()) && partners.size() == 1 && (anyPrefix || prefix.isEmpty())
        ? Optional.of(List.of(partners.getFirst(), ys.getFirst()))
        : Optional.empty();
  }

  private static List<Integer> mentioning(
      List<String> names, List<String> some, List<String> more) {
    return IntStream.range(0, names.size())
        .filter(
            at ->
                words(names.get(at)).stream()
                    .anyMatch(word -> some.contains(word) || more.contains(word)))
        .boxed()
        .toList();
  }

  private static List<String> words(String name) {
    return WORDS
        .splitToStream(name)
        .map(word -> word.toLowerCase(Locale.ROOT))
        .filter(word -> !FILLERS.contains(word))
        .toList();
  }

  static int position(List<String> names, String name) {
    return names.contains(name)
        ? names.indexOf(name)
        : matching(names, List.of(name))
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("no column \"" + name + "\" among " + names));
  }

  private static Stream<Integer> matching(List<String> names, List<String> wanted) {
    return wanted.stream()
        .flatMap(
            name ->
                IntStream.range(0, names.size())
                    .filter(at -> names.get(at).strip().equalsIgnoreCase(name))
                    .boxed());
  }
}
