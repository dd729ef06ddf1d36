package org.geoquilt.crs.operation;

import static java.lang.StrictMath.asin;
import static java.lang.StrictMath.atan;
import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.log1p;
import static java.lang.StrictMath.sin;
import static java.lang.StrictMath.sinh;
import static java.lang.StrictMath.sqrt;
import static java.util.Map.entry;

import java.util.Map;
import org.geoquilt.error.SqlException;

/**
 * An ellipsoid of revolution and its auxiliary latitudes (Snyder, "Map Projections: A Working
 * Manual", chapter 3). Lengths are in semi-major axes.
 */
public final class Ellipsoid {
  /** The series here are exact to a millimetre only for a figure about as round as the Earth. */
  private static final double MAX_FLATTENING = 1 / 250.0;

  private static final Map<String, String> NAMED =
      Map.ofEntries(
          entry("WGS84", "a=6378137 rf=298.257223563"),
          entry("WGS72", "a=6378135 rf=298.26"),
          entry("WGS66", "a=6378145 rf=298.25"),
          entry("GRS80", "a=6378137 rf=298.257222101"),
          entry("GRS67", "a=6378160 rf=298.247167427"),
          entry("GSK2011", "a=6378136.5 rf=298.2564151"),
          entry("IAU76", "a=6378140 rf=298.257"),
          entry("NWL9D", "a=6378145 rf=298.25"),
          entry("PZ90", "a=6378136 rf=298.25784"),
          entry("airy", "a=6377563.396 rf=299.3249646"),
          entry("mod_airy", "a=6377340.189 b=6356034.446"),
          entry("aust_SA", "a=6378160 rf=298.25"),
          entry("bessel", "a=6377397.155 rf=299.1528128"),
          entry("bess_nam", "a=6377483.865 rf=299.1528128"),
          entry("clrk66", "a=6378206.4 b=6356583.8"),
          entry("clrk80", "a=6378249.145 rf=293.4663"),
          entry("clrk80ign", "a=6378249.2 rf=293.4660212936269"),
          entry("danish", "a=6377019.2563 rf=300"),
          entry("evrst30", "a=6377276.345 rf=300.8017"),
          entry("evrst48", "a=6377304.063 rf=300.8017"),
          entry("evrst56", "a=6377301.243 rf=300.8017"),
          entry("evrst69", "a=6377295.664 rf=300.8017"),
          entry("evrstSS", "a=6377298.556 rf=300.8017"),
          entry("fschr60", "a=6378166 rf=298.3"),
          entry("fschr60m", "a=6378155 rf=298.3"),
          entry("fschr68", "a=6378150 rf=298.3"),
          entry("helmert", "a=6378200 rf=298.3"),
          entry("hough", "a=6378270 rf=297"),
          entry("intl", "a=6378388 rf=297"),
          entry("krass", "a=6378245 rf=298.3"),
          entry("sphere", "R=6370997"));

  public static final Ellipsoid WGS_84 = of(new ProjParameters("ellps=WGS84"));
  public static final Ellipsoid SPHERE = new Ellipsoid(1, 0);

  /**
   * The semi-major axis in metres, the flattening, the eccentricity, its square, and the third
   * flattening.
   */
  public final double a, flattening, e, es, n;

  /** The radius of the sphere whose meridians are as long. */
  public final double rectifyingRadius;

  private final SineSeries toConformal, fromConformal, toRectifying, fromRectifying, fromAuthalic;
  private final double polarZoneArea;

  public Ellipsoid(double a, double flattening) {
    if (!(a > 0 && flattening >= 0 && flattening <= MAX_FLATTENING)) {
      throw SqlException.unsupported("an ellipsoid unlike the Earth's");
    }
    this.a = a;
    this.flattening = flattening;
    es = flattening * (2 - flattening);
    e = sqrt(es);
    n = flattening / (2 - flattening);
    rectifyingRadius = (1 + n * n * (1 / 4.0 + n * n * (1 / 64.0 + n * n / 256))) / (1 + n);
    toConformal = SineSeries.of(SineSeries.TO_CONFORMAL, n);
    fromConformal = SineSeries.of(SineSeries.FROM_CONFORMAL, n);
    toRectifying = SineSeries.of(SineSeries.TO_RECTIFYING, n);
    fromRectifying = SineSeries.of(SineSeries.FROM_RECTIFYING, n);
    fromAuthalic = SineSeries.of(SineSeries.FROM_AUTHALIC, es);
    polarZoneArea = zoneArea(1);
  }

  public static Ellipsoid of(ProjParameters parameters) {
    String usual =
        switch (parameters.text("datum", "")) {
          case "NAD27" -> "clrk66";
          case "NAD83" -> "GRS80";
          default -> "WGS84";
        };
    String named = NAMED.get(parameters.text("ellps", usual));
    if (named == null) {
      throw parameters.refusal("ellps");
    }
    boolean sized = parameters.has("R") || parameters.has("a");
    if (sized && (parameters.has("ellps") || parameters.has("datum"))) {
      throw SqlException.unsupported("an ellipsoid that is given both by name and by size");
    }
    ProjParameters figure = sized ? parameters : new ProjParameters(named);
    if (figure.has("R")) {
      return new Ellipsoid(figure.number("R", 0), 0);
    }
    double a = figure.number("a", 0);
    return new Ellipsoid(
        a,
        figure.has("rf")
            ? 1 / figure.number("rf", 0)
            : figure.has("f") ? figure.number("f", 0) : 1 - figure.number("b", a) / a);
  }

  /** The radius of curvature in the prime vertical, from the sine of the latitude. */
  public double normalRadius(double sine) {
    return 1 / sqrt(1 - es * sine * sine);
  }

  /** Snyder's m. */
  public double parallelRadius(double latitude) {
    return cos(latitude) * normalRadius(sin(latitude));
  }

  /** The distance from the equator along a meridian. */
  public double arc(double latitude) {
    return rectifyingRadius * toRectifying.apply(latitude);
  }

  public double fromArc(double arc) {
    return fromRectifying.apply(arc / rectifyingRadius);
  }

  public double conformal(double latitude) {
    return toConformal.apply(latitude);
  }

  public double fromConformal(double conformal) {
    return fromConformal.apply(conformal);
  }

  /** Mercator's Y; minus the logarithm of Snyder's t. */
  public double isometric(double latitude) {
    double sine = sin(latitude);
    double spherical = Math.copySign(log((1 + Math.abs(sine)) / cos(latitude)), latitude);
    return e == 0 ? spherical : spherical - e * atanh(e * sine);
  }

  public double fromIsometric(double isometric) {
    return fromConformal(atan(sinh(isometric)));
  }

  /** Snyder's q, from the sine of the latitude: the area up to it from the equator, over π. */
  public double zoneArea(double sine) {
    return e == 0 ? 2 * sine : (1 - es) * (sine / (1 - es * sine * sine) + atanh(e * sine) / e);
  }

  public double polarZoneArea() {
    return polarZoneArea;
  }

  /** The sine of the authalic latitude. */
  public double authalicSine(double latitude) {
    return Math.clamp(zoneArea(sin(latitude)) / polarZoneArea, -1, 1);
  }

  /** By Snyder's three terms, as in PROJ, though they are up to 2 mm off. */
  public double fromAuthalic(double authalic) {
    return fromAuthalic.apply(authalic);
  }

  public double fromAuthalicSine(double sine) {
    return fromAuthalic(arcsine(sine));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Ellipsoid that && a == that.a && flattening == that.flattening;
  }

  @Override
  public int hashCode() {
    return Double.hashCode(a + flattening);
  }

  public static double atanh(double x) {
    return log1p(2 * x / (1 - x)) / 2;
  }

  /** Forgives a sine that rounding has taken past one. */
  public static double arcsine(double sine) {
    return asin(Math.abs(sine) < 1 + 1e-12 ? Math.clamp(sine, -1, 1) : sine);
  }
}
