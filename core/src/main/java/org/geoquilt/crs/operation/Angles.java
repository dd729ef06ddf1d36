package org.geoquilt.crs.operation;

import static java.lang.Math.PI;

/** Longitudes and latitudes, in radians. */
public final class Angles {
  private static final double ROUNDING = 1e-12;

  /** PROJ takes a longitude beyond so many radians for a mistake. */
  private static final double MAX_LONGITUDE = 10;

  public static final double ARC_SECOND = Math.toRadians(1 / 3600.0);

  private Angles() {}

  /** The same longitude between -π and π. Either end stays what it is. */
  public static double wrap(double longitude) {
    return Math.abs(longitude) < PI + ROUNDING
        ? longitude
        : longitude - 2 * PI * Math.floor((longitude + PI) / (2 * PI));
  }

  /** Whether a point is a longitude and a latitude. */
  public static boolean isOnGlobe(double[] point) {
    return Math.abs(point[0]) <= MAX_LONGITUDE && Math.abs(point[1]) <= PI / 2 + ROUNDING;
  }
}
