package org.geoquilt.client.read;

import org.geoquilt.data.type.Geometries;

/**
 * What the user says about the files. Each is null if it is to be found out.
 *
 * @param srid overrules what a file says
 * @param wkt the name of a column; so are the next two
 */
public record InputOptions(Integer srid, String wkt, String longitude, String latitude) {
  public InputOptions {
    if ((longitude == null) != (latitude == null) || (wkt != null && longitude != null)) {
      throw new IllegalArgumentException("give either --wkt, or both --longitude and --latitude");
    }
  }

  /** The SRID of a file that must be in longitude and latitude unless the user says otherwise. */
  int sridOrLonLat() {
    return srid == null ? Geometries.WGS_84 : srid;
  }

  /** The SRID of a file that names its system, as "EPSG:3857" or "urn:ogc:def:crs:OGC::CRS84". */
  int sridOf(String system) {
    if (srid != null || system.endsWith(":CRS84")) {
      return sridOrLonLat();
    }
    if (system.matches("(?i)(.*[:/])?(EPSG|ESRI)[:/](.*[:/])?\\d{1,6}")) {
      return Integer.parseInt(system.replaceAll(".*[:/]", ""));
    }
    throw new IllegalArgumentException(
        "its coordinate system has no EPSG code; give one with --from-srid");
  }
}
