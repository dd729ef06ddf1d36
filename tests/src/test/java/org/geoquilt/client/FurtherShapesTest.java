package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.geoquilt.client.read.InputOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shapes that a row has as text beside its geometry keep their places and their systems. */
class FurtherShapesTest extends FileCases {
  private static final InputOptions NAD_83 = new InputOptions(4269, null, null, null);
  private static final String WITH_GRID = "geom geometry(Point, 4269), grid geometry(Point, 26910)";
  private static final String METRES = "-123,45,POINT(500000 4982950)\n";
  private static final String DEGREES = "-123,45,POINT(-123 45)\n";

  /** The point 139.7 35.6 of the Tokyo datum lies here on WGS 84. */
  private static final String SHIFTED = "POINT(139.697 35.603)";

  private static final String UNSHIFTED = "POINT(139.7 35.6)";
  private static final String WITH_FOOTPRINT =
      "geom geometry, footprintwkt geometry(Point, 4326), goal geometry(Point, 4326),"
          + " geodeticdatum text, footprintsrs text";
  private static final String ALL_SHAPES =
      "ST_AsText(geom, 3), ST_AsText(footprintwkt, 3), ST_AsText(goal, 3)";

  @ParameterizedTest
  @ValueSource(strings = {"csv", "geojson"})
  void testExportKeepsTheSystemOfEachFurtherShape(String extension) throws Exception {
    Path file =
        workspace.export(
            "SELECT ST_Point(1, 2, 4326) AS geom, ST_Point(3, 4, srid) AS goal FROM unnest('{0,4326,3857}'::int[]) srid",
            "a." + extension);
    assertThat(loaded("geom geometry, goal geometry", NO_HINTS, "ST_SRID(goal)", file))
        .containsExactly("0", "3857", "4326");
  }

  @ParameterizedTest
  @ValueSource(strings = {"geometry(MultiPolygon, 4326)", "geography"})
  void testFurtherShapeThatNamesItsSystemIsRepairedToo(String type) throws Exception {
    table("geom geometry, zone " + type);
    Path file = file("geom,zone\nPOINT(1 2),\"SRID=4326;POLYGON((0 0,2 2,2 0,0 2,0 0))\"\n");
    workspace.run(workspace.request("t", file).makingValid());
    assertThat(select("ST_NumGeometries(zone::geometry)")).containsExactly("2");
  }

  @Test
  void testFurtherPointOffTheGlobeIsBadInEveryRow() throws Exception {
    String oneEast = "9,9,0101000020E6100000000000000000F03F0000000000000000\n";
    String usual = oneEast.repeat(60_000);
    String text = "lon,lat,goal\n" + usual + oneEast.replace("F03F", "9040") + usual;
    assertRefused("geom geometry, goal geometry(Point, 4326)", text, "line 60002", "goal");
  }

  @Test
  void testOnlyTheGeometryOfACsvFileIsWrittenWithoutItsSystem() throws Exception {
    String query = "SELECT ST_Point(1, 2, 4326) AS goal, ST_Point(3, 4, 4326) AS ";
    assertThat(Files.readAllLines(workspace.export(query + "geom", "a.csv")))
        .endsWith("SRID=4326;POINT(1 2),POINT(3 4)");
    assertThat(Files.readAllLines(workspace.export(query + "origin", "b.csv")))
        .endsWith("POINT(1 2),SRID=4326;POINT(3 4)");
  }

  @ParameterizedTest
  @ValueSource(strings = {METRES, DEGREES})
  void testFileInDegreesMayHaveAFurtherColumnInEitherUnit(String row) throws Exception {
    Path file = file("lon,lat,grid\n" + "-123,45,\n".repeat(200) + row.repeat(200));
    assertThat(loaded(WITH_GRID, NAD_83, "max(ST_AsText(grid, 0)), count(grid)", file))
        .containsExactly("POINT(500000 4982950)|200");
  }

  @Test
  void testShapeThatDisagreesWithItsColumnIsABadRow() throws Exception {
    Path mostlyMetres = file("lon,lat,grid\n" + DEGREES + METRES.repeat(2));
    assertRefused(
        WITH_GRID, workspace.request("t", mostlyMetres).reading(NAD_83), "line 2", "SRID=26910;");
    Path mostlyDegrees = file("lon,lat,grid\n" + METRES + DEGREES.repeat(2));
    assertRefused(WITH_GRID, workspace.request("t", mostlyDegrees).reading(NAD_83), "line 2");
  }

  @Test
  void testSwappedDegreesAreNeverTakenForMetres() throws Exception {
    Path file = file("lon,lat,grid\n-123,45,POINT(45 -123)\n");
    assertRefused(WITH_GRID, workspace.request("t", file).reading(NAD_83), "swapped");
    assertRefused(WITH_GRID, workspace.request("t", file), "may be degrees");
  }

  @Test
  void testSystemOfTheFootprintGovernsNoOtherShape() throws Exception {
    String text =
        "lon,lat,goal,footprintWKT,geodeticDatum,footprintSRS\n139.7,35.6,%1$s,%1$s,Tokyo,EPSG:4326\n"
            .formatted(UNSHIFTED);
    assertThat(loaded(WITH_FOOTPRINT, text, ALL_SHAPES))
        .containsExactly(SHIFTED + "|" + UNSHIFTED + "|" + SHIFTED);

    String shapes =
        "wkt,goal,footprintWKT,footprintSRS\n%1$s,%1$s,%1$s,Tokyo\n".formatted(UNSHIFTED);
    assertThat(loaded(WITH_FOOTPRINT, shapes, ALL_SHAPES))
        .containsExactly(UNSHIFTED + "|" + SHIFTED + "|" + UNSHIFTED);
  }

  @Test
  void testExportBesideAFootprintIsNotShiftedAgain() throws Exception {
    Path file =
        workspace.export(
            """
            SELECT place AS geom, place AS footprintwkt, place AS goal, 'Tokyo' AS geodeticdatum, 'EPSG:4326' AS footprintsrs
            FROM (SELECT ST_Point(139.7, 35.6, 4326) AS place) s""",
            "a.csv");
    assertThat(loaded(WITH_FOOTPRINT, NO_HINTS, ALL_SHAPES, file))
        .containsExactly(UNSHIFTED + "|" + UNSHIFTED + "|" + UNSHIFTED);

    String ofEarlierRelease = Files.readString(file).replace("SRID=4326;", "");
    assertRefused(WITH_FOOTPRINT, ofEarlierRelease, "--from-srid");
  }
}
