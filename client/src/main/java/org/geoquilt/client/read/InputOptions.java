package org.geoquilt.client.read;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.geoquilt.crs.CrsIdentifier;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.crs.SystemCodes;
import org.geoquilt.crs.SystemDefinitions;
import org.geoquilt.data.type.Geometries;

/**
 * What the user says about the files. A null is to be found out from each file.
 *
 * @param srid overrules what a file says
 * @param wkt the name of a column; so are the next two
 * @param noGeometry whether no column of a table of values is to be taken for the geometry
 * @param noPartitionKeys whether folders such as {@code year=2020} give no columns
 * @param layer the layer of a GeoPackage, or the stem of the files to take from an archive
 * @param encoding that of CSV and of Shapefiles
 * @param isEncodingADefault whether a file that declares its own encoding keeps that
 * @param addColumns whether fields that the table lacks become columns, whatever the files lack
 * @param box outside which rows are left out; null keeps them all
 */
public record InputOptions(
    Integer srid,
    String wkt,
    String longitude,
    String latitude,
    boolean noGeometry,
    boolean noPartitionKeys,
    String layer,
    Charset encoding,
    boolean isEncodingADefault,
    boolean addColumns,
    ValueOptions values,
    RowBox box) {

  public InputOptions {
    if ((longitude == null) != (latitude == null) || (wkt != null && longitude != null)) {
      throw new IllegalArgumentException("give either --wkt, or both --longitude and --latitude");
    }
    if (noGeometry && (wkt != null || longitude != null)) {
      throw new IllegalArgumentException("--no-geometry contradicts --wkt and --longitude");
    }
  }

  /** These options keep all the rows. */
  public InputOptions(
      Integer srid,
      String wkt,
      String longitude,
      String latitude,
      boolean noGeometry,
      boolean noPartitionKeys,
      String layer,
      Charset encoding,
      boolean isEncodingADefault,
      boolean addColumns,
      ValueOptions values) {
    this(
        srid,
        wkt,
        longitude,
        latitude,
        noGeometry,
        noPartitionKeys,
        layer,
        encoding,
        isEncodingADefault,
        addColumns,
        values,
        null);
  }

  public InputOptions(Integer srid, String wkt, String longitude, String latitude) {
    this(
        srid,
        wkt,
        longitude,
        latitude,
        false,
        false,
        null,
        null,
        false,
        false,
        ValueOptions.DEFAULTS);
  }

  public InputOptions with(ValueOptions others) {
    return new InputOptions(
        srid,
        wkt,
        longitude,
        latitude,
        noGeometry,
        noPartitionKeys,
        layer,
        encoding,
        isEncodingADefault,
        addColumns,
        others,
        box);
  }

  public InputOptions within(RowBox other) {
    return new InputOptions(
        srid,
        wkt,
        longitude,
        latitude,
        noGeometry,
        noPartitionKeys,
        layer,
        encoding,
        isEncodingADefault,
        addColumns,
        values,
        other);
  }

  /** Returns these options for a file that declares a system, which the user's own overrules. */
  InputOptions declaring(int system) {
    return srid != null || system == Geometries.WGS_84
        ? this
        : new InputOptions(
            system,
            wkt,
            longitude,
            latitude,
            noGeometry,
            noPartitionKeys,
            layer,
            encoding,
            isEncodingADefault,
            addColumns,
            values,
            box);
  }

  boolean overrulesEncodings() {
    return encoding != null && !isEncodingADefault;
  }

  /** The columns that the user has named as the geometry. */
  List<String> geometryColumns() {
    return Stream.of(wkt, longitude, latitude).filter(Objects::nonNull).toList();
  }

  /** The SRID of a file that must be in longitude and latitude unless the user says otherwise. */
  int sridOrLonLat() {
    return srid == null ? Geometries.WGS_84 : srid;
  }

  /** Whether coordinates are known to be degrees, and so have no thousands. */
  public boolean inDegrees() {
    return CrsTables.isInDegrees(sridOrLonLat());
  }

  /** The SRID of a file that names its system, as "EPSG:3857" or "urn:ogc:def:crs:OGC::CRS84". */
  int sridOf(String system) {
    return srid != null ? srid : SystemCodes.sridOf(system).orElseThrow(InputOptions::noCode);
  }

  /**
   * Returns the SRID of a file that has both a code and a definition. The definition's numbers
   * decide.
   */
  int sridOf(String system, String definition) {
    int named = sridOf(system);
    return srid == null && CrsIdentifier.contradicts(definition, named)
        ? sridOfDefinition(definition)
        : named;
  }

  /** Returns the SRID of a file that defines its system in well-known text, which may be empty. */
  int sridOfDefinition(String text) {
    return srid != null || text.isEmpty()
        ? sridOrLonLat()
        : SystemDefinitions.identify(text).orElseThrow(InputOptions::noCode);
  }

  private static IllegalArgumentException noCode() {
    return new IllegalArgumentException(
        "its coordinate system is unknown, has no EPSG code, or differs from the one that it names; give one with --from-srid");
  }
}
