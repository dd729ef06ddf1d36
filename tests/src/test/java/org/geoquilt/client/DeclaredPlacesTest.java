package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A place is stored where its file says that it is, or the load is refused. */
class DeclaredPlacesTest extends FileCases {
  private static final String PLACE = "ST_AsText(geom, 3)";

  /** The point 139.7 35.6 of the Tokyo datum lies here on WGS 84. */
  private static final String SHIFTED = "POINT(139.697 35.603)";

  private static final String UNSHIFTED = "POINT(139.7 35.6)";
  private static final String TOKYO =
      """
      GEOGCS["GCS_Tokyo",DATUM["D_Tokyo",SPHEROID["Bessel_1841",6377397.155,299.1528128]],\
      PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]]""";

  /** So many rows put a later one into a block that the fast reader takes. */
  private static final int MANY = 60_000;

  private static InputOptions from(int srid) {
    return new InputOptions(srid, null, null, null);
  }

  @Test
  void testPrjBesideCsvIsObeyed() throws Exception {
    Path csv = file("in/wells.csv", "x,y\n139.7,35.6\n");
    file("in/wells.prj", TOKYO);
    assertThat(loaded(null, NO_HINTS, PLACE, csv)).containsExactly(SHIFTED);
    assertThat(loaded(null, NO_HINTS, PLACE, csv.getParent())).containsExactly(SHIFTED);
    assertThat(loaded(null, from(4326), PLACE, csv)).containsExactly(UNSHIFTED);

    file("in/wells.shp", "The .prj is now this file's.");
    assertThat(loaded(null, NO_HINTS, PLACE, csv)).containsExactly(UNSHIFTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"geoarrow-wkb.parquet", "geoarrow-point.parquet"})
  void testGeoArrowSystemIsObeyed(String name) throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), name).toURI());
    assertThat(loaded(null, NO_HINTS, PLACE, file)).containsExactly(SHIFTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"epsg", "SRID", "geodeticDatum", "crs", "EPSG code"})
  void testColumnOfCodesIsObeyedInEveryRow(String name) throws Exception {
    String usual = "139.7,35.6,4326\n".repeat(MANY);
    String rows = usual + "139.7,35.6,4301\n139.7,35.6,EPSG:4301\n139.7,35.6,\n" + usual;
    assertThat(loaded(null, "lon,lat," + name + "\n" + rows, countOf(SHIFTED)))
        .containsExactly("2");
  }

  @Test
  void testDatumMayBeNamed() throws Exception {
    String header = "decimalLongitude,decimalLatitude,geodeticDatum\n139.7,35.6,";
    assertThat(loaded(null, header + "Tokyo\n", PLACE)).containsExactly(SHIFTED);
    for (String datum :
        List.of("WGS84", "wgs 84", "D_WGS_1984", "World Geodetic System 1984", "unknown")) {
      assertThat(loaded(null, header + datum + "\n", PLACE)).containsExactly(UNSHIFTED);
    }
    assertRefused(null, header + "Atlantis 1900\n", "line 2", "Atlantis", "--from-srid");
  }

  @Test
  void testProjectedCodeDoesNotGovernDegrees() throws Exception {
    assertThat(loaded(null, "x,y,epsg\n111319.49,0,3857\n", PLACE)).containsExactly("POINT(1 0)");
    assertThat(loaded(null, "lon,lat,x,y,epsg\n1,0,111319.49,0,3857\n", PLACE))
        .containsExactly("POINT(1 0)");
    assertThat(loaded(null, "lon,lat,epsg\n1,0,3857\n", PLACE)).containsExactly("POINT(1 0)");
  }

  @Test
  void testProjectedPrjDoesNotGovernDegrees() throws Exception {
    file("a.prj", "PROJCS[\"Mercator\",AUTHORITY[\"EPSG\",\"3857\"]]");
    for (String text :
        List.of("lon,lat\n1,0\n", "X,Y,lon,lat\n111319.49,0,1,0\n", "X,Y\n111319.49,0\n")) {
      assertThat(loaded(null, NO_HINTS, PLACE, file("a.csv", text))).containsExactly("POINT(1 0)");
    }
  }

  @Test
  void testProjectedCodeBesidePossibleDegreesIsRefused() throws Exception {
    assertRefused(null, "epsg,geometry\n32633,POINT(15 51.45)\n", "line 2", "--from-srid");
    assertRefused(null, "crs,x,y\nEPSG:32633,15,51.45\n", "line 2", "--from-srid");
  }

  @Test
  void testColumnsWithASystemOfTheirOwnAreNotShifted() throws Exception {
    assertThat(loaded(null, "epsg,lon_wgs84,lat_wgs84\n4301,139.7,35.6\n", PLACE))
        .containsExactly(UNSHIFTED);
    assertThat(
            loaded(
                null,
                "geodeticDatum,footprintSRS,footprintWKT\nTokyo,EPSG:4326,POINT(139.7 35.6)\n",
                PLACE))
        .containsExactly(UNSHIFTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {7415, 28992})
  void testSystemWithHeightsLoads(int stored) throws Exception {
    String feature =
        """
        {"type": "Feature", "crs": {"properties": {"name": "EPSG:7415"}},
         "geometry": {"type": "Point", "coordinates": [155000, 463000, 5]}}""";
    assertThat(loaded("geom geometry(PointZ, " + stored + ")", feature, PLACE))
        .containsExactly("POINT Z (155000 463000 5)");
  }

  @Test
  void testRailwayCodesAreNoSystems() throws Exception {
    assertThat(loaded(null, "crs,lon,lat\nKGX,0,51\nNTF,1,52\n", PLACE))
        .containsExactly("POINT(0 51)", "POINT(1 52)");
  }

  @Test
  void testDarwinCoreDescriptorDecidesAxesAndDatum() throws Exception {
    String axes =
        "<field index='1' term='dwc/decimalLatitude'/><field index='2' term='dwc/decimalLongitude'/>";
    assertThat(darwinCore(axes, "id,X,Y\n1,35.6,139.7\n")).containsExactly(UNSHIFTED);
    assertThat(
            darwinCore(
                axes + "<field default='EPSG:4301' term='dwc/geodeticDatum'/>",
                "id,X,Y\n1,35.6,139.7\n"))
        .containsExactly(SHIFTED);
    assertThat(
            darwinCore(
                axes + "<field index='3' term='dwc/geodeticDatum'/>",
                "id,X,Y,d\n1,35.6,139.7,EPSG:4301\n"))
        .containsExactly(SHIFTED);
  }

  @Test
  void testProjectedDatumOfADescriptorDoesNotGovernDegrees() throws Exception {
    assertThat(
            darwinCore(
                "<field default='EPSG:32633' term='dwc/geodeticDatum'/>",
                "decimalLongitude,decimalLatitude\n139.7,35.6\n"))
        .containsExactly(UNSHIFTED);
  }

  private List<String> darwinCore(String fields, String rows) throws Exception {
    Path archive = workspace.directory().resolve("a.zip");
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(archive))) {
      add(
          out,
          "meta.xml",
          "<archive><core ignoreHeaderLines='1'><files><location>o.txt</location></files>"
              + fields
              + "</core></archive>");
      add(out, "o.txt", rows);
    }
    return loaded(null, NO_HINTS, PLACE, archive);
  }

  private static void add(ZipOutputStream out, String name, String text) throws IOException {
    out.putNextEntry(new ZipEntry(name));
    out.write(text.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "\t", ","})
  void testCoordinateKeepsItsThousands(String separator) throws Exception {
    String usual = "1;2\n".repeat(4 * MANY);
    String text = "x;y\n412.345;5.654.321\n" + usual + "412.345;654.321\n" + usual;
    Path file = file(text.replace(";", separator));
    String kept = "count(*) FILTER (WHERE ST_X(geom) = 412345)";
    assertThat(loaded("geom geometry(Point, 25832)", from(25832), kept, file)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {4326, 4269})
  void testImpossibleLatitudeIsRefusedInAnyDegrees(int stored) throws Exception {
    String usual = "-122.3,38.1\n".repeat(MANY);
    Path file = file("lon,lat\n" + usual + "38.1,-122.3\n" + usual);
    assertRefused(
        "geom geometry(Point, " + stored + ")",
        workspace.request("t", file).reading(from(4269)),
        "line " + (MANY + 2),
        "not longitude and latitude");
  }

  private static String countOf(String place) {
    return "count(*) FILTER (WHERE " + PLACE + " = '" + place + "')";
  }

  @Test
  void testFolderThatNamesASystemIsObeyed() throws Exception {
    Path degrees = file("in/epsg=4301/a.csv", "lon,lat\n139.7,35.6\n");
    assertThat(loaded(null, NO_HINTS, PLACE, degrees)).containsExactly(SHIFTED);
    for (String text : List.of("x,y\n111319.49,0\n", "lon,lat\n1,0\n")) {
      Path metres = file("in/srid=3857/a.csv", text);
      assertThat(loaded(null, NO_HINTS, PLACE, metres)).containsExactly("POINT(1 0)");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"EPSG:4301 - Tokyo", "EPSG:4301 (Tokyo)", "Tokyo [EPSG:4301]"})
  void testCodeMayStandBesideItsName(String system) throws Exception {
    assertThat(loaded(null, "lon,lat,crs\n139.7,35.6," + system + "\n", PLACE))
        .containsExactly(SHIFTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.parquet", "a.geojson"})
  void testAddedSystemIsExportedAsDegrees(String name) throws Exception {
    analyst.run(
        """
        DELETE FROM spatial_ref_sys WHERE srid = 900914;
        INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900914, '+proj=laea +lat_0=50 +lon_0=11 +datum=WGS84')""");
    Path file = workspace.export("SELECT ST_Point(0, 0, 900914) AS geom", name);
    assertThat(loaded(null, NO_HINTS, PLACE, file)).containsExactly("POINT(11 50)");

    file =
        workspace.export(
            "WITH RECURSIVE s(n) AS (SELECT 1 UNION SELECT n FROM s) SELECT ST_Point(n, n, 4326) FROM s",
            name);
    assertThat(loaded(null, NO_HINTS, PLACE, file)).containsExactly("POINT(1 1)");
  }

  /** Both rows have the same small ring. The second runs clockwise, and so means all the rest. */
  @Test
  void testLargerSideOfARingIsNotStoredAsTheSmaller() throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "oriented.parquet").toURI());
    assertRefused(null, workspace.request("t", file), "row 2", "more than half");
    workspace.run(withRejects(file));
    assertThat(select("id")).containsExactly("1");
  }

  @Test
  void testUndefinedCartesianSystemIsNotTakenForDegrees() throws Exception {
    Path file = workspace.directory().resolve("plot.gpkg");
    try (SqlClient database = new SqlClient(DriverManager.getConnection("jdbc:sqlite:" + file))) {
      database.run("CREATE TABLE gpkg_contents AS SELECT 'trees' table_name, 'features' data_type");
      database.run(
          "CREATE TABLE gpkg_geometry_columns AS SELECT 'trees' table_name, 'geom' column_name, -1 srs_id");
      database.run(
          "CREATE TABLE gpkg_spatial_ref_sys (srs_id, organization, organization_coordsys_id, definition)");
      database.run(
          "CREATE TABLE trees AS SELECT x'47500001ffffffff0101000000" + "00".repeat(16) + "' geom");
    }
    assertRefused(null, workspace.request("t", file), "Cartesian", "--from-srid");
    assertThat(loaded(null, from(3857), PLACE, file)).containsExactly("POINT(0 0)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.psv", "a.dat", "a"})
  void testPrjIsObeyedWhateverTheTextIsCalled(String name) throws Exception {
    Path text = file("in/" + name, "lon|lat\n139.7|35.6\n");
    file("in/a.prj", TOKYO);
    assertThat(loaded(null, NO_HINTS, PLACE, text)).containsExactly(SHIFTED);
    assertThat(loaded(null, NO_HINTS, PLACE, text.getParent())).containsExactly(SHIFTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {",Tokyo", "32654,Tokyo", "4301,", "4301,Tokyo"})
  void testEveryColumnOfSystemsIsRead(String systems) throws Exception {
    assertThat(loaded(null, "epsg,geodeticDatum,lon,lat\n" + systems + ",139.7,35.6\n", PLACE))
        .containsExactly(SHIFTED);
  }

  @Test
  void testDeclarationsThatDisagreeAreRefused() throws Exception {
    assertRefused(
        null, "epsg,wkt\n32633,SRID=32634;POINT(500000 5000000)\n", "32634", "--from-srid");
    assertRefused(
        null, "epsg,geodeticDatum,lon,lat\n4326,Tokyo,139.7,35.6\n", "line 2", "--from-srid");

    file("a.prj", "PROJCS[\"Mercator\",AUTHORITY[\"EPSG\",\"3857\"]]");
    Path other = file("a.csv", "x,y,epsg\n111319.49,0,32633\n");
    assertRefused(null, workspace.request("t", other), "3857", "32633", "--from-srid");
    assertThat(loaded(null, from(3857), PLACE, other)).containsExactly("POINT(1 0)");
    Path same = file("a.csv", "x,y,geodeticDatum,epsg\n111319.49,0,WGS84,3857\n");
    assertThat(loaded(null, NO_HINTS, PLACE, same)).containsExactly("POINT(1 0)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"EPSG:4301", TOKYO})
  void testNamedFootprintHasItsOwnSystem(String system) throws Exception {
    Path file =
        file(
            "footprintWKT,footprintSRS\nPOINT(139.7 35.6),\""
                + system.replace("\"", "\"\"")
                + "\"\n");
    assertThat(loaded(null, new InputOptions(null, "footprintWKT", null, null), PLACE, file))
        .containsExactly(SHIFTED);
  }

  @Test
  void testPlaceOfJsonFgIsNotLost() throws Exception {
    String feature =
        """
        {"type": "Feature", "time": {"date": "2026-05-01"}, "geometry": %s,
         "place": {"type": "Point", "coordinates": [111319.49, 0]}}""";
    assertRefused(null, feature.replace("%s", "null"), "place", "ogr2ogr");
    String point = "{\"type\": \"Point\", \"coordinates\": [1, 0]}";
    assertThat(loaded(null, feature.replace("%s", point), "\"time\"->>'date'"))
        .containsExactly("2026-05-01");
  }

  @Test
  void testEditedProjJsonIsNotPlacedByItsOldCode() throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "edited-system.parquet").toURI());
    assertRefused(null, workspace.request("t", file), "differs from", "--from-srid");
    assertThat(loaded(null, from(32633), PLACE, file)).containsExactly("POINT(15 45.153)");
  }

  @Test
  void testFolderKeysAreQuestionedLikeColumns() throws Exception {
    Path degrees = file("epsg=32633/a.csv", "wkt\nPOINT(15 45)\n");
    assertRefused(null, workspace.request("t", degrees), "may be degrees", "--from-srid");
    Path twice = file("epsg=32633/srid=32634/a.csv", "x,y\n500000,5000000\n");
    assertRefused(null, workspace.request("t", twice), "[32633, 32634]", "--from-srid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'Tokyo' AS geodeticdatum",
        "32654 AS epsg",
        "'EPSG:4301' AS footprintsrs",
        "'Atlantis' AS srid"
      })
  void testOwnCsvIsNotPlacedByAStaleColumn(String column) throws Exception {
    Path file = workspace.export("SELECT ST_Point(139.7, 35.6, 4326) AS geom, " + column, "a.csv");
    assertThat(loaded(null, NO_HINTS, PLACE, file)).containsExactly(UNSHIFTED);
    assertThat(workspace.csv("SELECT ST_Point(1, 2, 4326), 'WGS84' AS geodeticdatum"))
        .containsExactly("POINT(1 2),WGS84");
  }

  @Test
  void testOwnCsvWithoutASystemIsNotTakenForDegrees() throws Exception {
    Path file =
        workspace.export(
            "SELECT ST_Point(139.7, 35.6, s) AS geom FROM (VALUES (0), (4326)) v (s)", "a.csv");
    assertThat(loaded("geom geometry", NO_HINTS, "ST_SRID(geom)", file))
        .containsExactlyInAnyOrder("0", "4326");
    assertThatThrownBy(() -> loaded(null, NO_HINTS, PLACE, file))
        .hasMessageContaining("it has no SRID");
    assertThat(loaded(null, from(4301), PLACE, file)).containsExactly(SHIFTED, SHIFTED);
    assertThat(loaded(null, "geom,epsg\n\"SRID=0;POINT(139.7 35.6)\",4301\n", PLACE))
        .containsExactly(SHIFTED);
  }

  @Test
  void testWgs84WithHeightsAgreesWithItsDatum() throws Exception {
    assertThat(loaded(null, "epsg,geodeticDatum,lon,lat\n4979,WGS84,139.7,35.6\n", PLACE))
        .containsExactly(UNSHIFTED);
  }

  @Test
  void testProjStringInAColumnIsObeyed() throws Exception {
    String rows = "x,y,crs\n500000,0,+proj=utm +zone=33 +units=m +datum=WGS84 +type=crs\n";
    assertThat(loaded(null, rows, PLACE)).containsExactly("POINT(15 0)");
    assertThat(loaded(null, "lon,lat,crs\n-122,38,+proj=longlat +datum=NAD27\n", PLACE))
        .containsExactly("POINT(-122.001 38)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+proj=longlat +ellps=bessel +towgs84=-100,500,680",
        "GEOGCS[\"Own\",DATUM[\"Own\",SPHEROID[\"Own\",6377000,299]]]",
        "{\"type\": \"GeographicCRS\", \"name\": \"Own\"}"
      })
  void testUnknownDefinitionInAColumnIsRefused(String system) throws Exception {
    String rows = "lon,lat,crs\n139.7,35.6,\"" + system.replace("\"", "\"\"") + "\"\n";
    assertRefused(null, rows, "line 2", "--from-srid");
  }

  @Test
  void testUnknownCodeBesideDegreesIsRefused() throws Exception {
    assertRefused(null, "lon,lat,srid\n139.7,35.6,900999\n", "900999", "--from-srid");
  }

  @Test
  void testEditedUnitOfProjJsonIsRefused() throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "edited-unit.parquet").toURI());
    assertRefused(null, workspace.request("t", file), "differs from", "--from-srid");
  }

  @Test
  void testWgs84NeedsNoCodeInProjJson() throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "unnumbered-wgs84.parquet").toURI());
    assertThat(loaded(null, NO_HINTS, PLACE, file)).containsExactly("POINT(15 45)");
  }

  @Test
  void testEmptyFootprintSystemLeavesTheDatum() throws Exception {
    String rows = "geodeticDatum,footprintSRS,footprintWKT\nTokyo,,POINT(139.7 35.6)\n";
    assertThat(loaded(null, rows, PLACE)).containsExactly(SHIFTED);
    Path own = workspace.export("SELECT geom, geodeticdatum, footprintsrs FROM t", "a.csv");
    assertThat(loaded(null, NO_HINTS, PLACE, own)).containsExactly(SHIFTED);
  }

  @Test
  void testEasternLongitudeBesideAProjectedCodeIsRefused() throws Exception {
    assertRefused(null, "epsg,wkt\n32604,POINT(200 21)\n", "may be degrees", "--from-srid");
  }

  private void addSystem() throws Exception {
    analyst.run(
        """
        DELETE FROM spatial_ref_sys WHERE srid = 900915;
        INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900915, '+proj=laea +lat_0=40 +lon_0=12 +datum=WGS84')""");
  }

  @Test
  void testLoadReprojectsFromAndToAnAddedSystem() throws Exception {
    addSystem();
    assertThat(loaded(null, from(900915), PLACE, file("x,y\n0,0\n")))
        .containsExactly("POINT(12 40)");
    assertThat(loaded(null, "wkt\nSRID=900915;POINT(0 0)\n", PLACE))
        .containsExactly("POINT(12 40)");
    assertThat(
            loaded(
                "geom geometry(Point, 900915)",
                "lon,lat\n12,40\n",
                "ST_DWithin(geom, ST_Point(0, 0, 900915), 0.001)"))
        .containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.parquet", "a.geojson"})
  void testRecursiveQueryExportsAnAddedSystem(String name) throws Exception {
    addSystem();
    String query =
        "WITH RECURSIVE s(n) AS (SELECT 0 UNION SELECT n FROM s) SELECT ST_Point(n, n, 900915) FROM s";
    assertThat(loaded(null, NO_HINTS, PLACE, workspace.export(query, name)))
        .containsExactly("POINT(12 40)");
  }

  @Test
  void testOwnProjectedCsvLoadsBesideAStaleColumn() throws Exception {
    Path file =
        workspace.export("SELECT ST_Point(111319.49, 0, 3857) AS geom, 27700 AS epsg", "a.csv");
    assertThat(loaded(null, NO_HINTS, PLACE, file)).containsExactly("POINT(1 0)");
    assertThat(workspace.csv("SELECT ST_Point(1, 2, 3857), 3857 AS epsg, 'WGS84' AS geodeticdatum"))
        .containsExactly("SRID=3857;POINT(1 2),3857,WGS84");
  }

  @Test
  void testUnknownCodeIsRefusedWhereverItStands() throws Exception {
    assertRefused(null, "lon,lat,crs\n139.7,35.6,EPSG:6301\n", "6301", "--from-srid");
    Path keyed = file("srid=6301/a.csv", "lon,lat\n139.7,35.6\n");
    assertRefused(null, workspace.request("t", keyed), "6301", "--from-srid");
    assertThat(loaded(null, "lon,lat,crs\n139.7,35.6,99810\n", PLACE)).containsExactly(UNSHIFTED);
  }

  @Test
  void testParametersAfterInitMustAgreeWithItsCode() throws Exception {
    assertRefused(null, "x,y,crs\n300000,60000,+init=epsg:2263 +units=m\n", "--from-srid");
    String expanded = "\"+init=epsg:4326 +proj=longlat +datum=WGS84 +ellps=WGS84 +towgs84=0,0,0\"";
    assertThat(
            loaded(
                null,
                "lon,lat,crs\n139.7,35.6,+init=EPSG:4301\n139.7,35.6," + expanded + "\n",
                PLACE))
        .containsExactly(SHIFTED, UNSHIFTED);
  }

  @Test
  void testProjStringMayRepeatTheEllipsoidOfItsDatum() throws Exception {
    String rows = "lon,lat,crs\n139.7,35.6,+proj=longlat +ellps=WGS84 +datum=WGS84 +no_defs\n";
    assertThat(loaded(null, rows, PLACE)).containsExactly(UNSHIFTED);
  }

  @Test
  void testExportNeedsNoRightOnTheSystems() throws Exception {
    addSystem();
    analyst.run("CREATE USER ann PASSWORD 'secret'");
    analyst.run("REVOKE SELECT ON spatial_ref_sys FROM PUBLIC");
    try (var ann =
        DriverManager.getConnection(workspace.cluster().url(1) + "&user=ann&password=secret")) {
      Export export = new Export("SELECT ST_Point(0, 0, 900915)", ExportFormat.GEOJSON);
      assertThatCode(() -> export.toFile(ann, file(""), Workspace.SILENT))
          .doesNotThrowAnyException();
    } finally {
      analyst.run("GRANT SELECT ON spatial_ref_sys TO PUBLIC");
    }
  }

  @Test
  void testPrjBesidePlainParquetIsObeyed() throws Exception {
    file("in/wells.prj", TOKYO);
    Path plain =
        workspace.export("SELECT 139.7::float8 AS x, 35.6::float8 AS y", "in/wells.parquet");
    assertThat(loaded(null, NO_HINTS, PLACE, plain)).containsExactly(SHIFTED);
    assertThat(loaded(null, NO_HINTS, PLACE, plain.getParent())).containsExactly(SHIFTED);

    Files.delete(plain);
    Path spatial = workspace.export("SELECT ST_Point(139.7, 35.6, 4326)", "in/wells.parquet");
    assertThat(loaded(null, NO_HINTS, PLACE, spatial.getParent())).containsExactly(UNSHIFTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          geometry(Point, 3857) | 4326 | SRID=4326;POINT(1 0)         | SRID=3857;POINT(111319.49 0)
          geometry(Point, 4326) | 3857 | POINT(111319.49 0)           | SRID=4326;POINT(1 0)
          geography             | 3857 | POINT(111319.49 0)           | SRID=4326;POINT(1 0)
          geometry              | 4326 | POINT(1 0)                   | POINT(1 0)
          geometry              | 4326 | POINT(5000 0)                | POINT(5000 0)
          geometry              | 4326 | SRID=3857;POINT(5000 0)      | SRID=3857;POINT(5000 0)
          """)
  void testFurtherShapeIsInTheSystemOfItsRow(String type, int srid, String shape, String stored)
      throws Exception {
    String columns = "epsg int, geom geometry, goal " + type;
    Path file = file("epsg,geom,goal\n%d,SRID=4326;POINT(9 9),%s\n".formatted(srid, shape));
    for (InputOptions options : List.of(NO_HINTS, from(srid))) {
      assertThat(loaded(columns, options, "ST_AsEWKT(goal::geometry, 2)", file))
          .containsExactly(stored);
    }
  }

  @Test
  void testFurtherShapeIsReprojectedInEveryRow() throws Exception {
    String oneEast = "0101000020E6100000000000000000F03F0000000000000000";
    String rows = "lon,lat,goal\n" + ("9,9," + oneEast + "\n").repeat(MANY);
    assertThat(
            loaded("geom geometry, goal geometry(Point, 3857)", rows, "DISTINCT round(ST_X(goal))"))
        .containsExactly("111319");
  }

  @Test
  void testFurtherShapeThatMayBeDegreesIsRefusedInAProjectedFile() throws Exception {
    Path file = file("x,y,goal\n400000,300000,POINT(1 52)\n");
    assertRefused(
        "geom geometry, goal geometry(Point, 4326)",
        workspace.request("t", file).reading(from(27700)),
        "goal",
        "SRID=");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LATDEG,LATMIN,LATSEC,LONDEG,LONMIN,LONSEC",
        "Lat,Lat_min,Lat_sec,Long,Long_min,Long_sec",
        "Lat deg,min,sec,Lon deg,min,sec",
        "latitude,longitude,latitude minutes,longitude minutes,a,b"
      })
  void testDegreesBesideTheirMinutesAreRefused(String header) throws Exception {
    assertRefused(null, header + "\n52,54,0,13,48,0\n", "--longitude");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lon,lat,lat_deg,lat_min,lon_deg,lon_min",
        "lon,lat,lat_min,lat_max,lon_min,lon_max",
        "lon,lat,min,sec,a,b"
      })
  void testOtherMinutesDoNotQuestionAPlace(String header) throws Exception {
    assertThat(loaded(null, header + "\n139.7,35.6,1,2,3,4\n", PLACE)).containsExactly(UNSHIFTED);
  }

  @Test
  void testShapeNamedAfterAFurtherColumnFillsOnlyThat() throws Exception {
    String columns = "id int, pickup geometry, dropoff geometry";
    String shapes = "ST_AsText(pickup), ST_AsText(dropoff)";
    Path file = file("id,dropoff\n1,POINT(1 2)\n");
    assertThat(loaded(columns, NO_HINTS, shapes, file)).containsExactly("|POINT(1 2)");
    assertThat(loaded(columns, new InputOptions(null, "dropoff", null, null), shapes, file))
        .containsExactly("POINT(1 2)|POINT(1 2)");
  }

  @Test
  void testColumnMayHoldTheProjStringOfR() throws Exception {
    String text = "x,y,crs\n139.7,35.6,+proj=longlat +ellps=WGS84 +datum=WGS84 +no_defs\n";
    assertThat(loaded(null, text, PLACE)).containsExactly(UNSHIFTED);
  }

  @Test
  void testFurtherShapesOfOneColumnAreAllReadAlike() throws Exception {
    String columns = "geom geometry, goal geometry(Point, 3857)";
    String shapes = "ST_AsText(goal, 2)";
    assertThat(loaded(columns, "lon,lat,goal\n9,9,POINT(5000 0)\n", shapes))
        .containsExactly("POINT(5000 0)");
    Path small = file("lon,lat,goal\n9,9,POINT(1 0)\n");
    assertRefused(columns, workspace.request("t", small), "goal", "--from-srid");
    assertThat(loaded(columns, from(4326), shapes, small)).containsExactly("POINT(111319.49 0)");
  }

  @Test
  void testRepairLeavesAGeographyAcrossTheDateLineAlone() throws Exception {
    String zone = "POLYGON((177 -20,179 -18,177 -16,-178 -15,-179 -19,178 -19.5,177 -20))";
    table("geom geography, zone geography");
    Path file = file("geom,zone\n\"%1$s\",\"%1$s\"\n".formatted(zone));
    workspace.run(workspace.request("t", file).makingValid());
    assertThat(select("ST_AsText(geom), ST_AsText(zone)")).containsExactly(zone + "|" + zone);
  }

  @Test
  void testFurtherShapeOfAFeatureIsInItsFilesSystem() throws Exception {
    String feature =
        """
        {"type": "Feature", "crs": {"properties": {"name": "EPSG:32631"}}, "geometry": null,
         "properties": {"goal": "POINT(500000 0)"}}""";
    assertThat(loaded("geom geometry, goal geometry(Point, 3857)", feature, "round(ST_X(goal))"))
        .containsExactly("333958");
  }

  @Test
  void testFurtherShapeOfOwnCsvKeepsItsSystem() throws Exception {
    Path file =
        workspace.export(
            "SELECT ST_Point(1, 2, 4326) AS geom, ST_Point(3, 4, 4326) AS goal", "a.csv");
    assertThat(loaded("geom geometry, goal geometry", NO_HINTS, "ST_SRID(goal)", file))
        .containsExactly("4326");
  }

  @Test
  void testRepairMendsAGeographyWithPartsOnBothSidesOfTheDateLine() throws Exception {
    table("geom geography");
    Path file =
        file(
            "geom\n\"MULTIPOLYGON(((170 60,175 65,175 60,170 65,170 60)),((-175 60,-170 60,-170 65,-175 60)))\"\n");
    workspace.run(workspace.request("t", file).makingValid());
    assertThat(select("ST_NumGeometries(geom::geometry)")).containsExactly("3");
  }

  @Test
  void testFurtherFootprintIsInItsOwnSystem() throws Exception {
    String columns =
        "geom geometry, footprintwkt geometry(Point, 4326), geodeticdatum text, footprintsrs text";
    String text =
        "lon,lat,geodeticDatum,footprintWKT,footprintSRS\n139.7,35.6,Tokyo,POINT(139.7 35.6),EPSG:4326\n";
    assertThat(loaded(columns, text, PLACE + ", ST_AsText(footprintwkt, 3)"))
        .containsExactly(SHIFTED + "|" + UNSHIFTED);
  }
}
