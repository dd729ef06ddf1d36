package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.session.SqlClient;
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

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet", "geojson"})
  void testSecondColumnWithAUsualNameKeepsItsOwnShapes(String extension) throws Exception {
    String columns = "id int, entrance geometry(Point, 4326), geom geometry(Point, 4326)";
    String shapes = "ST_AsText(entrance), ST_AsText(geom)";
    assertThat(loaded(columns, "id,geom\n1,POINT(1 2)\n", shapes)).containsExactly("|POINT(1 2)");

    analyst.run("UPDATE t SET entrance = 'POINT(5 5)'");
    Path export = workspace.export("TABLE t", "t." + extension);
    assertThat(loaded(columns, NO_HINTS, shapes, export)).containsExactly("POINT(5 5)|POINT(1 2)");
    assertThat(select("row_to_json(t)::text")).singleElement().asString().doesNotContain("geom_2");

    String swapped = "id int, geom geometry(Point, 4326), entrance geometry(Point, 4326)";
    if (!extension.equals("geojson")) {
      assertThat(loaded(swapped, NO_HINTS, shapes, export))
          .containsExactly("POINT(5 5)|POINT(1 2)");
    }
  }

  @Test
  void testGeometryThatIsNamedAfterAFurtherColumnFillsOnlyThat() throws Exception {
    String columns = "pickup geometry(Point, 4326), dropoff geometry(Point, 4326)";
    String shapes = "ST_AsText(pickup), ST_AsText(dropoff)";
    for (String text :
        List.of(
            "dropoff_lon,dropoff_lat\n1,2\n",
            "dropoffLongitude,dropoffLatitude\n1,2\n",
            "dropoff_wkt\nPOINT(1 2)\n")) {
      assertThat(loaded(columns, text, shapes)).as(text).containsExactly("|POINT(1 2)");
    }
    InputOptions named = new InputOptions(null, null, "dropoff_lon", "dropoff_lat");
    assertThat(loaded(columns, named, shapes, file("dropoff_lon,dropoff_lat\n1,2\n")))
        .containsExactly("POINT(1 2)|");

    Path file = workspace.directory().resolve("ends.gpkg");
    try (SqlClient database = new SqlClient(DriverManager.getConnection("jdbc:sqlite:" + file))) {
      database.run("CREATE TABLE gpkg_contents AS SELECT 'ends' table_name, 'features' data_type");
      database.run(
          "CREATE TABLE gpkg_geometry_columns AS SELECT 'ends' table_name, 'Dropoff' column_name, 0 srs_id");
      database.run(
          "CREATE TABLE gpkg_spatial_ref_sys (srs_id, organization, organization_coordsys_id, definition)");
      database.run(
          "CREATE TABLE ends AS SELECT x'47500001000000000101000000000000000000F03F0000000000000040' Dropoff");
    }
    assertThat(loaded(columns, NO_HINTS, shapes, file)).containsExactly("|POINT(1 2)");
  }

  @Test
  void testGeneratedGeometryLeavesAFurtherColumnToItsOwnField() throws Exception {
    String columns =
        "lon float8, lat float8, geom geometry GENERATED ALWAYS AS (ST_Point(lon, lat, 4326)) STORED,"
            + " nest geometry(Point, 4326)";
    String shapes = "ST_AsText(geom), ST_AsText(nest)";
    assertThat(loaded(columns, "lon,lat\n2,3\n", shapes)).containsExactly("POINT(2 3)|");
    assertThat(loaded(columns, "lon,lat,nest\n2,3,POINT(4 5)\n", shapes))
        .containsExactly("POINT(2 3)|POINT(4 5)");
    assertThat(loaded(columns, "nest\nPOINT(4 5)\n", shapes)).containsExactly("|POINT(4 5)");
    String overruled =
        columns.replace("(ST_Point(lon, lat, 4326))", "(coalesce(nest, ST_Point(lon, lat, 4326)))");
    assertThat(loaded(overruled, "lon,lat\n2,3\n", shapes)).containsExactly("POINT(2 3)|");
    assertRefused(columns, "wkt\nPOINT(4 5)\n", "no column for one");
  }

  @Test
  void testGeometryGoesToTheColumnThatAGeneratedOneIsMadeOf() throws Exception {
    String columns =
        "middle geometry GENERATED ALWAYS AS (ST_Centroid(outline)) STORED, gate geometry, outline geometry";
    assertThat(
            loaded(
                columns,
                "wkt\n\"LINESTRING(0 0,2 2)\"\n",
                "ST_AsText(middle), gate, ST_AsText(outline)"))
        .containsExactly("POINT(1 1)||LINESTRING(0 0,2 2)");
  }
}
