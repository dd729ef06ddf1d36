package org.geoquilt.crs;

import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.crs.datum.Geocentric;
import org.geoquilt.crs.datum.GeographicOffset;
import org.geoquilt.crs.datum.Helmert;
import org.geoquilt.crs.operation.AxisChange;
import org.geoquilt.crs.operation.ConcatenatedOperation;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;
import org.geoquilt.crs.projection.MapProjection;

/** A coordinate reference system, with X to the east and Y to the north wherever PostGIS has so. */
public final class ReferenceSystem {
  static final int WGS_84 = 4326;
  static final int UNKNOWN_DATUM = 0;

  private static final Pattern CODE = Pattern.compile("(?i)\\s*(?:epsg:|esri:)?(-?\\d{1,9})\\s*");
  private static final Set<String> GEOGRAPHIC = Set.of("longlat", "latlong", "lonlat", "latlon");

  /** What Z means. */
  enum Kind {
    /** Nothing: it is carried along. */
    HORIZONTAL,
    /** A height above the ellipsoid. */
    ELLIPSOIDAL,
    /** A height above a vertical datum. */
    COMPOUND,
    GEOCENTRIC
  }

  /** Zero for a PROJ string. */
  final int srid;

  final Kind kind;

  private final int datum;

  /** The datum's prime meridian, in radians from Greenwich. */
  final double meridian;

  private final AreaOfUse area;

  /** From longitude and latitude on the datum to the system's coordinates. */
  final CoordinateOperation conversion;

  ReferenceSystem(
      int srid,
      Kind kind,
      int datum,
      double meridian,
      AreaOfUse area,
      CoordinateOperation conversion) {
    this.srid = srid;
    this.kind = kind;
    this.datum = datum;
    this.meridian = meridian;
    this.area = area;
    this.conversion = conversion;
  }

  public static ReferenceSystem of(int srid) {
    return CrsTables.referenceSystem(srid);
  }

  /**
   * From a code such as {@code EPSG:4326} or {@code OGC:CRS84}, its URN or URL, or from a PROJ
   * string.
   */
  public static ReferenceSystem of(String definition) {
    Matcher code = CODE.matcher(definition);
    if (code.matches()) {
      return of(Integer.parseInt(code.group(1)));
    }
    OptionalInt spelled = SystemCodes.sridOf(definition.strip());
    if (spelled.isPresent() && !definition.contains("=")) {
      return of(spelled.getAsInt());
    }
    return CrsTables.sridListedAs(definition.strip())
        .map(ReferenceSystem::of)
        .orElseGet(() -> ofProjString(definition));
  }

  private static ReferenceSystem ofProjString(String definition) {
    ProjParameters parameters = new ProjParameters(definition);
    if (!parameters.has("proj")) {
      parameters.refuseUnread();
      throw ProjParameters.invalid("could not parse proj string '" + definition + "'");
    }
    Ellipsoid ellipsoid = Ellipsoid.of(parameters);
    double unit = parameters.number("to_meter", parameters.unit("units"));
    CoordinateOperation conversion =
        GEOGRAPHIC.contains(parameters.text("proj", ""))
            ? ConcatenatedOperation.of(
                GeographicOffset.rotation(-parameters.meridian()),
                AxisChange.scale(1 / Math.toRadians(1)))
            : ConcatenatedOperation.of(
                MapProjection.of(parameters),
                AxisChange.scale(1 / unit),
                AxisChange.directions(parameters));
    // A vertical unit matters only between two systems that have one.
    Kind kind = parameters.has("vunits") ? Kind.COMPOUND : Kind.HORIZONTAL;
    int datum = datumOf(parameters);
    conversion = ConcatenatedOperation.of(binding(parameters, ellipsoid), conversion);
    parameters.refuseUnread();
    return new ReferenceSystem(0, kind, datum, 0, AreaOfUse.WORLD, conversion);
  }

  /** The SRID of a geographic system on its datum; 0 if that is not known. */
  public int datum() {
    return datum;
  }

  public AreaOfUse area() {
    return area;
  }

  private static int datumOf(ProjParameters parameters) {
    if (parameters.has("nadgrids") && !parameters.text("nadgrids", "").equals("@null")) {
      throw parameters.refusal("nadgrids");
    }
    int named =
        switch (parameters.text("datum", "")) {
          case "" -> UNKNOWN_DATUM;
          case "WGS84" -> WGS_84;
          case "NAD83" -> 4269;
          case "NAD27" -> 4267;
          default -> throw parameters.refusal("datum");
        };
    return parameters.has("nadgrids") || parameters.has("towgs84") ? WGS_84 : named;
  }

  /** From WGS 84 to the ellipsoid that {@code +towgs84} ties to it. */
  private static CoordinateOperation binding(ProjParameters parameters, Ellipsoid ellipsoid) {
    return !parameters.has("towgs84") || parameters.has("nadgrids")
        ? ConcatenatedOperation.IDENTITY
        : ConcatenatedOperation.of(
            new Geocentric(Ellipsoid.WGS_84),
            Helmert.of(parameters.numbers("towgs84")).inverted(),
            new Geocentric(ellipsoid).inverted());
  }
}
