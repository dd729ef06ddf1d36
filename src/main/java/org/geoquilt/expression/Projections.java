package org.geoquilt.expression;

import static org.geoquilt.data.Type.GEOMETRY;
import static org.geoquilt.data.Type.INTEGER;
import static org.geoquilt.data.Type.TEXT;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.geoquilt.data.Shapes;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.Type;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeocentricBox;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.proj4j.CRSFactory;
import org.locationtech.proj4j.CoordinateTransform;
import org.locationtech.proj4j.CoordinateTransformFactory;
import org.locationtech.proj4j.Proj4jException;
import org.locationtech.proj4j.ProjCoordinate;
import org.locationtech.proj4j.io.Proj4FileReader;

/** {@code ST_Transform} on Proj4J. One instance keeps its latest transformation, for one thread. */
final class Projections {
  private static final String LON_LAT = "+proj=longlat +datum=WGS84";
  private static final String IN_METRES = " +datum=WGS84 +units=m";

  private static final int FIRST_ESRI_CODE = 37_000;

  /** It needs grids that Proj4J lacks, and would silently come out tens of metres off. */
  private static final String GRID_DATUM = "+datum=NAD27";

  /** Those parameters that are numbers or names of what is built in. */
  private static final Pattern HARMLESS =
      Pattern.compile(
          "\\+(nadgrids=@null|(proj|ellps|datum|towgs84|pm|axis|units|to_meter|zone|south|no_defs|no_uoff|wktext|type"
              + "|lat_(0|1|2|ts)|lon_0|lonc|alpha|gamma|azi|[xyk]_0|[abfhkR]|R_A|rf|es)(=[\\w.,+'\"-]+)?)");

  /** Proj4J finds a definition by reading through its whole file. */
  private static final LoadingCache<Integer, Optional<String>> DEFINITIONS =
      CacheBuilder.newBuilder().maximumSize(256).build(CacheLoader.from(Projections::lookUp));

  private final Latest<List<String>, CoordinateTransform> transformation =
      new Latest<>(
          ends ->
              new CoordinateTransformFactory()
                  .createTransform(
                      new CRSFactory().createFromParameters(null, ends.getFirst()),
                      new CRSFactory().createFromParameters(null, ends.getLast())));

  static void defineIn(Library library) {
    for (Type target : List.of(INTEGER, TEXT)) {
      library
          .define("st_transform", GEOMETRY, target)
          .remembers(GEOMETRY, () -> new Projections()::transform);
      library
          .define("st_transform", GEOMETRY, TEXT, target)
          .remembers(GEOMETRY, () -> new Projections()::transform);
    }
  }

  /**
   * A planar function of the first few arguments, which are geographies. As in PostGIS, it works in
   * a projection that suits their extent.
   */
  static RowByRow.Body inMetres(
      int shapeCount, BiFunction<List<Geometry>, Arguments, Geometry> function) {
    Projections there = new Projections();
    Projections back = new Projections();
    return row -> {
      List<Geometry> shapes =
          ShapeConstructors.shapes(List.of(row.values()).subList(0, shapeCount));
      String plane =
          suitablePlane(
              new GeocentricBox(row.shape(0).getFactory().buildGeometry(shapes)).roughExtent());
      Geometry result =
          function.apply(
              shapes.stream().map(shape -> there.project(shape, LON_LAT, plane, 0)).toList(), row);
      return Shapes.toGeography(back.project(result, plane, LON_LAT, row.shape(0).getSRID()));
    };
  }

  private Geometry transform(Arguments row) {
    Geometry shape = row.shape(0);
    boolean labelled = row.size() == 2;
    if (labelled && shape.getSRID() == 0) {
      throw Arguments.invalid("ST_Transform: Input geometry has unknown (0) SRID");
    }
    Object target = row.get(row.size() - 1);
    int srid = target instanceof Long code ? code.intValue() : 0;
    return labelled && srid == shape.getSRID()
        ? shape
        : project(
            shape,
            system(labelled ? (Object) (long) shape.getSRID() : row.get(1)),
            system(target),
            srid);
  }

  /** The parameters for an SRID, for {@code EPSG:n}, or as they were given. */
  private static String system(Object name) {
    String text = name.toString();
    return text.matches("(?i)(epsg:)?-?\\d{1,9}")
        ? definition(Integer.parseInt(text.replaceFirst(".*:", "")))
        : withoutFiles(text);
  }

  /** Proj4J opens any path that is given as a grid. */
  private static String withoutFiles(String definition) {
    for (String parameter : definition.strip().split("\\s+", -1)) {
      if (!HARMLESS.matcher(parameter).matches()) {
        throw SqlException.unsupported("the projection parameter \"" + parameter + "\"");
      }
    }
    return definition;
  }

  private Geometry project(Geometry shape, String from, String to, int srid) {
    if (from.contains(GRID_DATUM) != to.contains(GRID_DATUM)) {
      throw SqlException.unsupported("a transformation between NAD27 and another datum");
    }
    try {
      CoordinateTransform transform = transformation.of(List.of(from, to));
      return Shapes.move(
          shape,
          srid,
          at -> {
            ProjCoordinate moved =
                transform.transform(new ProjCoordinate(at[0], at[1]), new ProjCoordinate());
            if (!moved.hasValidXandYOrdinates()) {
              throw Arguments.invalid("transform: a point lies outside the projection's domain");
            }
            at[0] = moved.x;
            at[1] = moved.y;
          });
    } catch (Proj4jException | IllegalStateException e) {
      throw Arguments.invalid("transform: " + e.getMessage());
    }
  }

  private static String definition(int srid) {
    return DEFINITIONS
        .getUnchecked(srid)
        .orElseThrow(() -> Arguments.invalid("Cannot find SRID (" + srid + ") in spatial_ref_sys"));
  }

  private static Optional<String> lookUp(int srid) {
    try {
      return Optional.ofNullable(
              new Proj4FileReader()
                  .readParametersFromFile(
                      srid < FIRST_ESRI_CODE ? "epsg" : "esri", String.valueOf(srid)))
          .map(parameters -> String.join(" ", parameters));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A polar plane, a UTM zone, an equal-area zone 30 degrees high, or else Mercator's. */
  private static String suitablePlane(Box box) {
    double x = (box.minX() + box.maxX()) / 2;
    double y = (box.minY() + box.maxY()) / 2;
    double width = box.maxX() - box.minX();
    double height = box.maxY() - box.minY();
    if (Math.abs(y) > 70 && height < 45) {
      return (y > 0 ? "+proj=laea +lat_0=90 +lon_0=-40" : "+proj=laea +lat_0=-90 +lon_0=0")
          + IN_METRES;
    }

    if (width < 6) {
      return "+proj=utm +zone="
          + Math.min(60, (int) ((x + 180) / 6) + 1)
          + (y < 0 ? " +south" : "")
          + IN_METRES;
    }
    double latitude = Math.floor(y / 30) * 30 + 15;
    double zoneWidth = Math.abs(latitude) < 30 ? 30 : Math.abs(latitude) < 60 ? 45 : 90;
    return height < 25 && width < zoneWidth
        ? "+proj=laea +lat_0="
            + latitude
            + " +lon_0="
            + (Math.floor(x / zoneWidth) + 0.5) * zoneWidth
            + IN_METRES
        : "+proj=merc" + IN_METRES;
  }
}
