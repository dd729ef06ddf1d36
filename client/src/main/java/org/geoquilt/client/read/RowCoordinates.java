package org.geoquilt.client.read;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Geometry;

/**
 * Tells what the coordinates in the rows of one table of values mean: their system and spelling.
 */
final class RowCoordinates {
  private final Spellings spellings;
  private final CsvLayout csv;
  private final List<String> names;
  private final List<Integer> positions;
  private final int usualSrid;
  private final Optional<SystemColumn> systems;

  /** Whether the coordinates' names, such as lon and lat, say that they are degrees. */
  private final boolean namedAsDegrees;

  /** Whether the table has an x and a y, or an easting and a northing. */
  private final boolean hasGrid;

  /** For a column of shapes whose system the file declares. */
  RowCoordinates(InputFile file, List<String> names, int srid) {
    spellings = file.spellings();
    csv = null;
    this.names = names;
    positions = List.of();
    usualSrid = srid;
    systems = Optional.empty();
    namedAsDegrees = false;
    hasGrid = false;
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
    systems = file.hints().srid() == null ? SystemColumn.among(meanings) : Optional.empty();
    namedAsDegrees =
        positions.size() == 2 && GeometryNames.isLatitude(meanings.get(positions.getLast()));
    hasGrid = GeometryNames.haveNorthing(meanings);
  }

  boolean systemVaries() {
    return systems.isPresent();
  }

  /** Returns the system of a row. A projected one is that of the grid, if there are degrees too. */
  int sridOf(List<String> values) {
    if (systems.isEmpty()) {
      return usualSrid;
    }
    SystemColumn column = systems.get();
    int srid = column.sridOf(values.get(column.position())).orElse(usualSrid);
    if (!namedAsDegrees || InputOptions.isInDegrees(srid)) {
      return srid;
    }
    if (!hasGrid) {
      throw InputRow.bad(
          "its %s %d is no system of longitude and latitude; say with --from-srid which system its coordinates have"
              .formatted(column.name(), srid));
    }
    return usualSrid;
  }

  Geometry point(List<String> values, String place) {
    int srid = sridOf(values);
    return Geometries.point(
        ordinate(values, positions.getFirst(), srid, place),
        ordinate(values, positions.getLast(), srid, place),
        srid);
  }

  private double ordinate(List<String> values, int at, int srid, String place) {
    String text =
        spellings.coordinate(
            names.get(at), values.get(at), InputOptions.isInDegrees(srid), csv, place);
    return (Double) TextFormat.parse(Type.DOUBLE, text);
  }
}
