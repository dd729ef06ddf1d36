package org.geoquilt.crs;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;
import org.geoquilt.crs.operation.TableFiles;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The generated tables, which a README beside them describes. Each is read when first needed. */
public final class CrsTables {
  /** A row of {@code spatial_ref_sys}. */
  public record Listing(int srid, String authority, String wellKnownText, String projText) {}

  private static final Pattern UNSHIFTED =
      Pattern.compile("datum=(WGS84|NAD83)|nadgrids=@null|towgs84=0(,0)+ ");

  private static final Pattern SHIFTED = Pattern.compile("\\+(datum|towgs84|nadgrids)=");
  private static final Set<String> IDLE_PARAMETERS = Set.of("+no_defs", "+wktext", "+type=crs");
  private static final Pattern INIT = Pattern.compile("(?i)\\+init=(?:epsg|esri):(\\d{1,6})\\b");
  private static final String END = " +no_defs";
  private static final Pattern TITLE = Pattern.compile(" \\+title=[A-Z]+:(\\d{1,9})$");

  /** Lines are kept whole, since few of them are ever used. */
  private static final Supplier<Map<Integer, String>> SYSTEMS =
      Suppliers.memoize(
          () ->
              TableFiles.lines("systems").stream()
                  .collect(toMap(line -> Integer.valueOf(key(line)), line -> line)));

  private static final Supplier<Map<String, List<String>>> SHIFTS =
      Suppliers.memoize(
          () -> TableFiles.lines("shifts").stream().collect(groupingBy(CrsTables::key)));

  private static final Map<Integer, Double> RADII = new ConcurrentHashMap<>();

  private CrsTables() {}

  public static List<Listing> listings() {
    return TableFiles.read("wkt").stream()
        .map(
            text -> {
              int srid = Integer.parseInt(text.getFirst());
              List<String> row = system(srid);
              return new Listing(srid, row.get(1), text.getLast(), listedText(row));
            })
        .toList();
  }

  /**
   * A PROJ string has room for one shift, while a transformation chooses one for each place. So the
   * string of a system that needs a shift also names it, in a title, which other programs pass
   * over.
   */
  private static String listedText(List<String> row) {
    return row.size() == 3 || UNSHIFTED.matcher(row.get(2)).find()
        ? withShift(row)
        : withShift(row) + " +title=" + row.get(1) + ":" + row.getFirst();
  }

  /**
   * Returns the SRID that a listed string names in its title, unless the string has been edited.
   */
  static Optional<Integer> sridListedAs(String text) {
    return TITLE
        .matcher(text)
        .results()
        .findFirst()
        .map(title -> Integer.valueOf(title.group(1)))
        .filter(srid -> isBuiltIn(srid) && listedText(system(srid)).equals(text));
  }

  /**
   * Returns the SRID whose PROJ string has the same parameters. Only a string that names its datum,
   * needs no shift to WGS 84, or is listed with its title can be identified.
   */
  public static OptionalInt sridOfProjString(String text) {
    Matcher code = INIT.matcher(text);
    if (code.find()) {
      return IntStream.of(Integer.parseInt(code.group(1)))
          .filter(
              srid ->
                  parametersOf(code.replaceFirst("")).stream()
                      .allMatch(word -> repeats(word, srid)))
          .findAny();
    }

    Set<String> given = parametersOf(text);
    return IntStream.concat(
            sridListedAs(text).stream().mapToInt(srid -> srid),
            SYSTEMS.get().keySet().stream()
                .mapToInt(srid -> srid)
                .sorted()
                .filter(_ -> text.contains("+datum=") || UNSHIFTED.matcher(text + " ").find())
                .filter(srid -> given.containsAll(parametersOf(system(srid).get(2))))
                .filter(srid -> given.stream().allMatch(word -> repeats(word, srid))))
        .findFirst();
  }

  /** Whether a parameter says only what the system of an SRID has anyway. */
  private static boolean repeats(String parameter, int srid) {
    String listed = isBuiltIn(srid) ? withShift(system(srid)) : "";
    return parametersOf(listed).contains(parameter)
        || (UNSHIFTED.matcher(listed).find()
            && parameter.matches("\\+(ellps=(WGS84|GRS80)|towgs84=0(,0)+)"));
  }

  private static Set<String> parametersOf(String projString) {
    return Splitter.on(' ')
        .omitEmptyStrings()
        .splitToStream(projString)
        .filter(word -> !IDLE_PARAMETERS.contains(word))
        .collect(toSet());
  }

  /**
   * GDAL leaves the shift out of a PROJ string if the datum has several, and the string then means
   * WGS 84. This adds the Helmert shift that covers most of the system's area.
   */
  private static String withShift(List<String> row) {
    String text = row.get(2);
    if (row.size() == 3 || SHIFTED.matcher(text).find() || !text.contains(END)) {
      return text;
    }
    AreaOfUse area = AreaOfUse.parse(row.get(6));
    return shifts(Integer.parseInt(row.get(4)), Geometries.WGS_84).stream()
        .filter(shift -> shift.area().overlap(area) > 0 && shift.toWgs84().isPresent())
        .min(Comparator.comparingDouble(shift -> -shift.area().overlap(area)))
        .flatMap(DatumShift::toWgs84)
        .map(shift -> text.replace(END, " +towgs84=" + shift + END))
        .orElse(text);
  }

  /**
   * The PROJ string of an SRID, if its datum is as good as WGS 84. A string has room for only one
   * of a datum's shifts, and for other datums PostGIS's table often has another than ours, or none.
   */
  public static String projText(int srid) {
    List<String> row = system(srid);
    if (row.size() == 3 || !UNSHIFTED.matcher(row.get(2)).find()) {
      throw SqlException.unsupported(
          "a transformation between SRID " + srid + " and a text",
          "Give both systems as SRIDs or both as texts, or go through SRID 4326.");
    }
    return row.get(2);
  }

  /** In metres, of a system of longitudes and latitudes; NaN for any other. */
  public static double meanRadius(int srid) {
    return RADII.computeIfAbsent(
        srid,
        _ -> {
          String text = system(srid).get(2);
          if (!text.contains("+proj=longlat")) {
            return Double.NaN;
          }
          Ellipsoid ellipsoid = Ellipsoid.of(new ProjParameters(text));
          return ellipsoid.a * (1 - ellipsoid.flattening / 3);
        });
  }

  public static boolean isBuiltIn(int srid) {
    return SYSTEMS.get().containsKey(srid);
  }

  /** Returns the built-in SRIDs as runs, each from its first up to, and without, its end. */
  public static Set<Range<Integer>> builtInRanges() {
    RangeSet<Integer> ranges = TreeRangeSet.create();
    SYSTEMS.get().keySet().forEach(srid -> ranges.add(Range.closedOpen(srid, srid + 1)));
    return ranges.asRanges();
  }

  /** Fails with 22023 if {@code spatial_ref_sys} lacks it. */
  public static void requireListed(int srid) {
    system(srid);
  }

  /** Who gave out the code. One that is not listed is taken for EPSG's. */
  public static String authority(int srid) {
    return SYSTEMS.get().getOrDefault(srid, "").startsWith(srid + "\tESRI") ? "ESRI" : "EPSG";
  }

  static ReferenceSystem referenceSystem(int srid) {
    List<String> row = system(srid);
    if (row.size() == 3) {
      throw SqlException.unsupported("a transformation from or to SRID " + srid);
    }
    return new ReferenceSystem(
        srid,
        ReferenceSystem.Kind.valueOf(row.get(3)),
        Integer.parseInt(row.get(4)),
        Math.toRadians(Double.parseDouble(row.get(5))),
        AreaOfUse.parse(row.get(6)),
        PipelineParser.parse(row.get(7)));
  }

  /** Whether a system is known to have lengths. One that is not built in may have either. */
  public static boolean isProjected(int srid) {
    return isBuiltIn(srid) && !isInDegrees(srid);
  }

  /** Whether a system is known to have longitudes and latitudes. */
  public static boolean isInDegrees(int srid) {
    return srid == ReferenceSystem.WGS_84 || (isBuiltIn(srid) && !Double.isNaN(meanRadius(srid)));
  }

  /** In the order of preference among those that cover equally much. */
  static List<DatumShift> shifts(int from, int to) {
    return SHIFTS.get().getOrDefault(from + " " + to, List.of()).stream()
        .map(TableFiles.TABS::splitToList)
        .map(
            row ->
                new DatumShift(
                    AreaOfUse.parse(row.get(1)),
                    Double.parseDouble(row.get(2)),
                    row.get(3).equals("1"),
                    row.get(4)))
        .toList();
  }

  private static List<String> system(int srid) {
    String line = SYSTEMS.get().get(srid);
    if (line == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "Cannot find SRID (" + srid + ") in spatial_ref_sys");
    }
    return TableFiles.TABS.splitToList(line);
  }

  private static String key(String line) {
    return line.substring(0, line.indexOf('\t'));
  }
}
