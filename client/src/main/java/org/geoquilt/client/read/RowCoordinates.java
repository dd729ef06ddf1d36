package org.geoquilt.client.read;

import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.crs.SystemColumn;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/**
 * Tells what the coordinates in the rows of one table of values mean: their system and spelling.
 */
final class RowCoordinates {
  /** Longitudes from 0 to 360 are in use. */
  private static final Envelope DEGREES = new Envelope(-360, 360, -90, 90);

  private static final int WGS_84_WITH_HEIGHTS = 4979;

  private final Spellings spellings;
  private final CsvLayout csv;
  private final List<String> names;
  private final List<Integer> positions;
  private final int usualSrid;
  private final List<SystemColumn> systems;

  /** The columns that name the system of a geometry that is a footprint. */
  private final List<SystemColumn> systemsOfFootprints;

  /** The column that names the system of footprints alone. */
  private final Optional<SystemColumn> footprintSystem;

  private final IntPredicate isFootprint;

  /** The systems that the keys of its folders name. */
  private final List<Integer> keyed;

  /** The system that is declared for all the rows, or null. */
  private final Integer declared;

  /** Whether the coordinates' names, such as lon and lat, say that they are degrees. */
  private final boolean namedAsDegrees;

  /** For a column of shapes whose system the file declares. */
  RowCoordinates(InputFile file, List<String> names, int srid) {
    spellings = file.spellings();
    csv = null;
    this.names = names;
    positions = List.of();
    usualSrid = srid;
    declared = null;
    keyed = List.of();
    systems = List.of();
    systemsOfFootprints = List.of();
    footprintSystem = Optional.empty();
    isFootprint = _ -> false;
    namedAsDegrees = false;
  }

  /**
   * For a geometry that was found by its names, or is yet to be found by its values.
   *
   * @param csv null unless the file is CSV
   * @param meanings the names, or what a descriptor puts in their place
   */
  RowCoordinates(
      InputFile file,
      CsvLayout csv,
      List<String> names,
      List<String> meanings,
      List<Integer> positions) {
    spellings = file.spellings();
    this.csv = csv;
    this.names = names;
    this.positions = positions;
    usualSrid = file.hints().sridOrLonLat();
    String y = positions.size() == 2 ? meanings.get(positions.getLast()) : "";
    namedAsDegrees = GeometryNames.isLatitude(y);
    declared = file.hints().srid();
    List<SystemColumn> ofAll = SystemColumn.among(meanings);
    List<SystemColumn> ofFootprints = SystemColumn.ofFootprintsAmong(meanings);
    isFootprint = SystemColumn.footprintsAmong(meanings);
    footprintSystem =
        ofFootprints.stream()
            .filter(column -> !file.isSystemGiven() && !ofAll.contains(column))
            .findFirst();
    boolean isSettled = file.isSystemGiven() || GeometryNames.saysWgs84(y);
    keyed = isSettled ? List.of() : file.systemsOfKeys(file.hints());
    systems = isSettled ? List.of() : ofAll;
    systemsOfFootprints = isSettled || positions.size() == 2 ? systems : ofFootprints;
  }

  /** Returns the system of the shape that a row has in a field beside its geometry. */
  int sridOfFurtherShape(int field, List<String> values) {
    return footprintSystem.filter(_ -> isFootprint.test(field)).stream()
        .flatMapToInt(column -> column.sridOf(values.get(column.position())).stream())
        .findFirst()
        .orElseGet(() -> sridOf(systems, values));
  }

  /** Returns whether no other field of a row has a say in the system of any of its shapes. */
  boolean hasOneSystem() {
    return !systemVaries() && footprintSystem.isEmpty();
  }

  private boolean systemVaries() {
    return !systemsOfFootprints.isEmpty() || !keyed.isEmpty();
  }

  /**
   * Returns the system of a row, on which all declarations that can mean its coordinates must
   * agree. A projected one never means a longitude and a latitude. For others it goes before a
   * datum.
   */
  private int sridOf(List<SystemColumn> columns, List<String> values, Integer... own) {
    if (!systemVaries()) {
      return usualSrid;
    }
    NavigableSet<Integer> claims = new TreeSet<>(keyed);
    Optional.ofNullable(declared).ifPresent(claims::add);
    for (SystemColumn column : SystemColumn.governing(columns, values)) {
      String value = values.get(column.position());
      column.sridOf(value).stream()
          .filter(
              srid ->
                  !namedAsDegrees || CrsTables.isBuiltIn(srid) || !column.mayBeOtherNumber(value))
          .forEach(claims::add);
    }
    Collections.addAll(claims, own);
    if (claims.contains(Geometries.WGS_84)) {
      claims.remove(WGS_84_WITH_HEIGHTS);
    }
    if (namedAsDegrees && !claims.stream().allMatch(CrsTables::isBuiltIn)) {
      throw InputRow.bad(
          "its systems "
              + claims
              + " are not all built in, and may or may not be in degrees; give --from-srid");
    }
    boolean inDegrees = namedAsDegrees || claims.stream().allMatch(CrsTables::isInDegrees);
    claims.removeIf(srid -> CrsTables.isInDegrees(srid) != inDegrees);
    if (claims.size() > 1) {
      throw InputRow.bad("it is given the systems " + claims + "; say which with --from-srid");
    }
    return claims.isEmpty() ? usualSrid : claims.getFirst();
  }

  /**
   * Gives a shape the system of its row, unless it has its own. That must agree with the row's too,
   * except WGS 84 and the SRID of WKB, by which an export overrules a column that is out of date.
   */
  Geometry locate(Geometry shape, int field, boolean isBinary, List<String> values) {
    List<SystemColumn> columns = isFootprint.test(field) ? systemsOfFootprints : systems;
    if (shape.getSRID() == 0) {
      int srid = sridOf(columns, values);
      // Release 0.4 exported WGS 84 without a prefix wherever the footprint's system was that too.
      if (srid != usualSrid && footprintSystem.filter(own -> namesWgs84(own, values)).isPresent()) {
        throw InputRow.bad(
            "it may be in the system %d of its row, or in WGS 84 as its footprint is; say which with --from-srid"
                .formatted(srid));
      }
      return unambiguous(Geometries.withSrid(shape, srid));
    }
    if (shape.getSRID() != Geometries.WGS_84 && !isBinary) {
      var _ = sridOf(columns, values, shape.getSRID());
    }
    return shape;
  }

  /** Returns whether the user, the file or the row says in which system this field is. */
  boolean isNamedFor(int field, List<String> values) {
    return declared != null
        || !keyed.isEmpty()
        || SystemColumn.governing(isFootprint.test(field) ? systemsOfFootprints : systems, values)
            .stream()
            .anyMatch(column -> column.sridOf(values.get(column.position())).isPresent());
  }

  private static boolean namesWgs84(SystemColumn column, List<String> values) {
    return column.named(values.get(column.position())).orElse(0) == Geometries.WGS_84;
  }

  /** A catalogue of images has shapes in degrees, beside the projected system of each image. */
  private Geometry unambiguous(Geometry shape) {
    if ((shape.getSRID() != usualSrid || !keyed.isEmpty())
        && !CrsTables.isInDegrees(shape.getSRID())
        && DEGREES.covers(shape.getEnvelopeInternal())) {
      throw InputRow.bad(
          "its coordinates may be degrees, or be in the system %d that it names; say which with --from-srid"
              .formatted(shape.getSRID()));
    }
    return shape;
  }

  Geometry point(List<String> values, String place) {
    int srid = sridOf(systems, values);
    return unambiguous(
        Geometries.point(
            ordinate(values, positions.getFirst(), srid, place),
            ordinate(values, positions.getLast(), srid, place),
            srid));
  }

  private double ordinate(List<String> values, int at, int srid, String place) {
    String text =
        spellings.coordinate(
            names.get(at), values.get(at), CrsTables.isInDegrees(srid), csv, place);
    return (Double) TextFormat.parse(Type.DOUBLE, text);
  }
}
