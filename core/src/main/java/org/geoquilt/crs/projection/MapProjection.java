package org.geoquilt.crs.projection;

import static java.lang.Math.PI;
import static org.geoquilt.crs.operation.CoordinateOperation.fail;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import org.geoquilt.crs.operation.Angles;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;
import org.geoquilt.error.SqlException;

/**
 * What all map projections share: a central meridian, a size and a false origin. The method within
 * takes longitudes from that meridian, and gives lengths in semi-major axes.
 *
 * @param definition its parameters; two projections are equal if these are
 */
public record MapProjection(
    String definition,
    CoordinateOperation method,
    double meridian,
    double radius,
    double easting,
    double northing)
    implements CoordinateOperation {

  public static CoordinateOperation of(ProjParameters parameters) {
    Ellipsoid ellipsoid = Ellipsoid.of(parameters);
    String name = parameters.text("proj", "");
    if (name.equals("utm")) {
      return utm(parameters, ellipsoid);
    }
    double latitude = parameters.latitude("lat_0");
    double scale = parameters.scale();
    CoordinateOperation method =
        switch (name) {
          case "tmerc", "etmerc" -> new TransverseMercator(ellipsoid, latitude, scale);
          case "omerc" -> new ObliqueMercator(ellipsoid, parameters);
          case "lcc" -> Conic.conformal(ellipsoid, parameters);
          case "aea" -> Conic.equalArea(ellipsoid, parameters);
          case "eqdc" -> Conic.equidistant(ellipsoid, parameters);
          case "laea" -> Azimuthal.equalArea(ellipsoid, latitude);
          case "stere" -> Azimuthal.stereographic(ellipsoid, parameters);
          case "aeqd" -> new AzimuthalEquidistant(ellipsoid, latitude);
          case "sterea" -> GaussSphere.stereographic(ellipsoid, latitude, scale);
          case "somerc" -> GaussSphere.swiss(ellipsoid, latitude, scale);
          case "krovak" -> GaussSphere.krovak(ellipsoid, parameters);
          case "cass" -> new Cassini(ellipsoid, latitude);
          case "poly" -> new Polyconic(ellipsoid, latitude);
          case "nzmg" -> new NewZealandMapGrid(parameters);
          default -> Pseudocylindrical.of(name, ellipsoid, parameters);
        };
    double central = parameters.angle("lon_0");
    return new MapProjection(
        parameters.toString(),
        method,
        (name.equals("omerc") ? parameters.angle("lonc") : central) + parameters.meridian(),
        ellipsoid.a,
        parameters.number("x_0", 0),
        parameters.number("y_0", 0));
  }

  private static CoordinateOperation utm(ProjParameters parameters, Ellipsoid ellipsoid) {
    double zone = parameters.number("zone", 0);
    if (zone < 1 || zone > 60 || zone != Math.rint(zone) || ellipsoid.es == 0) {
      throw SqlException.unsupported("UTM without an ellipsoid and a zone from 1 to 60");
    }
    return new MapProjection(
        parameters.toString(),
        new TransverseMercator(ellipsoid, 0, 0.9996),
        Math.toRadians(6 * zone - 183) + parameters.meridian(),
        ellipsoid.a,
        500_000,
        parameters.has("south") ? 10_000_000 : 0);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof MapProjection that && definition.equals(that.definition);
  }

  @Override
  public int hashCode() {
    return definition.hashCode();
  }

  @Override
  public void forward(double[] point) {
    if (!Angles.isOnGlobe(point)) {
      fail(point);
      return;
    }
    set(
        point,
        Angles.wrap(Angles.wrap(point[0]) - meridian),
        Math.clamp(point[1], -PI / 2, PI / 2));
    method.forward(point);
    set(point, point[0] * radius + easting, point[1] * radius + northing);
  }

  @Override
  public void inverse(double[] point) {
    set(point, (point[0] - easting) / radius, (point[1] - northing) / radius);
    method.inverse(point);
    point[0] = Angles.wrap(point[0] + meridian);
  }
}
