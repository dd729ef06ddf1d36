package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.read.DecimalMark;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.TextEncodings;
import org.geoquilt.client.read.ValueOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values keep their digits, their letters and their column. */
class FaithfulValuesTest extends FileCases {
  @ParameterizedTest
  @CsvSource({
    "CP932, windows-31j, 檜原村",
    "cp949, x-windows-949, 똠방",
    "CP874, x-windows-874, ก–ธ",
    "UHC, x-windows-949, 똠방",
    "KOI8R, KOI8-R, дуб",
    "EUC_CN, GB2312, 林",
    "LATIN7, ISO-8859-13, ąž",
    "28592, ISO-8859-2, łąka",
    "20866, KOI8-R, дуб",
    "Windows 1251, windows-1251, дуб",
    "UTF 8, UTF-8, дуб",
    "CP65001, UTF-8, дуб",
    "OEM 866, IBM866, дуб",
    "LATIN-1, ISO-8859-1, Åby",
    "54936, GB18030, 林"
  })
  void testCodePagesAreThoseOfWindows(String name, Charset page, String text) throws Exception {
    Path file = Files.writeString(file(""), "name\n" + text + "\n", page);
    var options = ArchivesAndLaterFilesTest.options(null, TextEncodings.named(name), false);
    assertThat(loaded(null, options, "name", file)).containsExactly(text);
  }

  @ParameterizedTest
  @CsvSource({
    "617700169958293504, float8, bigint",
    "617700169958293504, float8, numeric",
    "134217744, float4, bigint",
    "134217744, float4, float8"
  })
  void testWholeFloatKeepsItsDigits(String number, String from, String to) throws Exception {
    Path file = workspace.export("SELECT %s::%s AS n".formatted(number, from), "a.parquet");
    assertThat(loaded("n " + to, NO_HINTS, "n", file)).containsExactly(number);
  }

  @Test
  void testOwnCsvKeepsEmptyTextsUnderAQuotedName() throws Exception {
    Path file = workspace.export("SELECT 1 AS \"#\", '' AS remark", "a.csv");
    assertThat(loaded(null, NO_HINTS, "count(remark)", file)).containsExactly("1");
  }

  @Test
  void testFieldsOfOneUsualNameKeepTheirColumns() throws Exception {
    workspace.load("t", file("id,age <18,age >18\n1,10,90\n"));
    workspace.load("t", file("id,age >18,age <18\n2,90,10\n"));
    workspace.load("t", file("id,age >18\n3,90\n"));
    workspace.load("t", file("id,Age>18\n4,90\n"));
    workspace.load("t", file("id,age_18,age_18_2\n5,10,90\n"));
    assertThat(select("*")).containsExactly("1|10|90", "2|10|90", "3||90", "4||90", "5|10|90");
  }

  @Test
  void testFieldsThatDifferInCaseKeepTheirColumns() throws Exception {
    workspace.load("t", file("id,N,n\n1,10,90\n"));
    workspace.load("t", file("id,n,N\n2,90,10\n"));
    workspace.load("t", file("id,n,n_2\n3,10,90\n"));
    assertThat(select("*")).containsExactly("1|10|90", "2|10|90", "3|10|90");
  }

  @Test
  void testFieldWithAnotherSymbolIsAnotherField() throws Exception {
    workspace.load("t", file("id,age <18\n1,10\n"));
    assertThatThrownBy(() -> workspace.load("t", file("id,age >18\n2,90\n")))
        .hasMessageContaining("--add-columns");
    workspace.load("t", file("id,age >18,age <18\n2,90,10\n"));
    workspace.load("t", file("id,age >18\n3,90\n"));
    assertThat(select("*")).containsExactly("1|10|", "2|10|90", "3||90");
  }

  @Test
  void testLongNamesLoadAgain() throws Exception {
    String name = "Численность постоянного населения на начало года ";
    workspace.load("t", file("id,%s2020,%<s2021\n1,20,21\n".formatted(name)));
    workspace.load("t", file("id,%s2021\n2,21\n".formatted(name)));
    assertThat(select("*")).containsExactly("1|20|21", "2||21");
  }

  @Test
  void testCodesThatLookLikeNumbersStayApart() throws Exception {
    assertThat(
            loaded(
                null,
                "id,plot,release,cost\n1,1E5,1.10,2.50\n2,10E4,1.1,2.25\n",
                "id, plot, release::text, pg_typeof(cost)"))
        .containsExactly("1|1E5|1.10|double precision", "2|10E4|1.1|double precision");
  }

  @Test
  void testMissingColumnGetsItsDefault() throws Exception {
    String columns = "id int, secret boolean NOT NULL DEFAULT true, remark text DEFAULT 'none'";
    assertThat(loaded(columns, "id,remark\n1,\n", "*")).containsExactly("1|t|");
  }

  @Test
  void testPropertyOfALaterFeatureIsAFieldOfAll() throws Exception {
    String features =
        """
        {"type": "FeatureCollection", "features": [
          {"type": "Feature", "properties": {"a": 1}, "geometry": null},
          {"type": "Feature", "properties": {"a": 2, "b": 3}, "geometry": null},
          {"type": "Feature", "properties": {"a": 4}, "geometry": null}]}""";
    assertThat(loaded("a int, geom geometry", features, "a, b")).containsExactly("1|", "2|3", "4|");
    assertThat(loaded("a int, b int DEFAULT 7, geom geometry", features, "a, b"))
        .containsExactly("1|", "2|3", "4|");
  }

  @Test
  void testBarsSeparateBesideACommaInAName() throws Exception {
    assertThat(loaded(null, "Name|Area, ha\nOak|12,5\nFen|3,25\n", "name, area_ha * 4"))
        .containsExactly("Fen|13", "Oak|50");
    assertThat(loaded(null, "id,tags|more\n1,a|b\n", "tags_more")).containsExactly("a|b");
  }

  @Test
  void testLoneColumnIsNotCutAtItsDecimalCommas() throws Exception {
    assertThat(loaded(null, "id, count\n1,5\n2,70\n", "*")).containsExactly("1|5", "2|70");
    assertRefused(null, "Area, ha\t\n12,5\t\n3,25\t\n", "sep=");
  }

  @Test
  void testColumnOfTheNullTypeTakesTheOtherFilesType() throws Exception {
    Path numbers = workspace.export("SELECT 9 AS n UNION ALL SELECT 10", "a.parquet");
    assertThat(loaded(null, NO_HINTS, "max(n)", numbers, resource("null-type.parquet")))
        .containsExactly("10");
  }

  @Test
  void testParquetThatJsonCannotHoldIsRefused() throws Exception {
    assertRefused(null, workspace.request("t", resource("variant.parquet")), "v ", "VARIANT");
    assertRefused(null, workspace.request("t", resource("repeated-key.parquet")), "key", "twice");
  }

  @Test
  void testOwnExportsLoad() throws Exception {
    String times =
        "timestamp '0044-03-15 10:00 BC' AS a, timestamptz '12345-01-01 00:00:00.5Z' AS b";
    assertThat(
            loaded(
                null,
                NO_HINTS,
                "a::text, b::text",
                workspace.export("SELECT " + times, "a.parquet")))
        .containsExactly("0044-03-15 10:00:00 BC|12345-01-01 00:00:00.5+00");
    assertThat(loaded("a int", NO_HINTS, "a", workspace.export("SELECT 1 AS a", "a.geojson")))
        .containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a, b", "a, \"b c\"", "\"a,\", \"?column?\""})
  void testOwnCsvKeepsItsRowsOfNulls(String names) throws Exception {
    String rows =
        "SELECT a, b FROM generate_series(1, 200000) i LEFT JOIN (SELECT 'x' AS a, 1 AS b) v ON i % 50000 > 1";
    Path file = workspace.export("SELECT * FROM (%s) q (%s)".formatted(rows, names), "a.csv");
    assertThat(loaded(null, NO_HINTS, "count(*)", file)).containsExactly("200000");
    assertThat(analyst.run("SELECT DISTINCT * FROM t ORDER BY 1")).containsExactly("x|1", "|");
  }

  @Test
  void testOwnCsvKeepsARowOfNulls() throws Exception {
    Path file = workspace.export("VALUES (1, 'a'), (NULL, NULL)", "a.csv");
    assertThat(loaded(null, NO_HINTS, "count(*)", file)).containsExactly("2");
    assertThat(workspace.export("SELECT 1 AS a, NULL AS b", "b.csv")).hasContent("a,b\n1,\n");
    assertThatThrownBy(() -> workspace.export("SELECT NULL AS \"#\", NULL AS b", "c.csv"))
        .hasMessageContaining("rename");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b", "\"a\",\"b\"", "a,\"b, c\"", "a,\"b \"", "\"\",\"b\""})
  void testEmptyRowsOfASpreadsheetAreSkipped(String header) throws Exception {
    assertThat(loaded(null, header + "\n1,2\n,\n\n3,4\n,\n", "count(*)")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.parquet", "a.geojson"})
  void testExportedBoxKeepsItsDigits(String name) throws Exception {
    String rows =
        "SELECT 3 - i AS id, ST_MakeBox2D(ST_Point(0, 1e-20), ST_Point(nullif(i, 2) / 3::float8, 1)) AS \"Extent\""
            + " FROM generate_series(1, 2) i ORDER BY 1 -- A comment ends the query.";
    assertThat(loaded(null, NO_HINTS, "array_agg(id), max(extent)", workspace.export(rows, name)))
        .containsExactly("{1,2}|BOX(0 1e-20,0.3333333333333333 1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.geojson", "a.parquet"})
  void testRasterIsNotTakenForTheShapeOfAFile(String name) throws Exception {
    String tile = "0100000100" + "000000000000F03F".repeat(4) + "0".repeat(40) + "0200010044000102";
    Path file =
        workspace.export("SELECT '" + tile + "'::raster AS rast, ST_Point(1, 2, 4326) AS g", name);
    assertThat(loaded("rast raster, g geometry", NO_HINTS, "rast, ST_AsText(g)", file))
        .containsExactly(tile + "|POINT(1 2)");
  }

  @Test
  void testLoneColumnWithoutATabIsNotCutAtItsDecimalCommas() throws Exception {
    assertRefused(null, "Area, ha\n12,5\n3,25\n", "sep=");
  }

  private Path resource(String name) throws Exception {
    return Path.of(Resources.getResource(getClass(), name).toURI());
  }

  @ParameterizedTest
  @CsvSource({"Rh+, Rh-, RH+, RH-", "Rh-, Rh+, rh-, rh+", "n*, n#, N*, N#"})
  void testFieldsInAnotherCaseKeepTheirColumns(String a, String b, String laterA, String laterB)
      throws Exception {
    workspace.load("t", file("id,%s,%s\n1,10,90\n".formatted(a, b)));
    workspace.load("t", file("id,%s,%s\n2,90,10\n".formatted(laterB, laterA)));
    workspace.load("t", file("id,%s\n3,90\n".formatted(laterB)));
    assertThat(select("*")).containsExactly("1|10|90", "2|10|90", "3||90");
  }

  /** Impala and early versions of Spark do not mark their strings as text. */
  @Test
  void testBytesBecomeTheirTextInAColumnOfText() throws Exception {
    Path file = workspace.export("SELECT '\\x6fc3a46b'::bytea AS name", "a.parquet");
    assertThat(loaded("name text", NO_HINTS, "name", file)).containsExactly("oäk");
    assertThat(loaded(null, NO_HINTS, "name", file)).containsExactly("\\x6fc3a46b");

    Path binary = workspace.export("SELECT '\\xff'::bytea AS name", "b.parquet");
    assertRefused("name text", workspace.request("t", binary), "row 1", "invalid byte sequence");
  }

  @Test
  void testFolderKeyWithoutAValueIsAnEmptyText() throws Exception {
    file("in/k=/n=/a.csv", "id\n1\n");
    file("in/k=__HIVE_DEFAULT_PARTITION__/n=2/a.csv", "id\n2\n");
    file("in/k=x/n=3/a.csv", "id\n3\n");
    assertThat(loaded(null, NO_HINTS, "id, length(k), n + 1", workspace.directory().resolve("in")))
        .containsExactly("1|0|", "2||3", "3|1|4");
  }

  @Test
  void testDurationsKeepTheirUnits() throws Exception {
    assertThat(loaded(null, NO_HINTS, "s::text, ms::text, ns::text", resource("durations.parquet")))
        .containsExactly("00:01:30|-00:01:30.5|00:01:30", "||");
  }

  @Test
  void testCsvOnStandardOutputKeepsARowOfNulls() throws Exception {
    Path file = file("");
    try (var connection = workspace.cluster().connect();
        var out = Files.newOutputStream(file)) {
      new Export("VALUES (1, 'a'), (NULL, NULL)", ExportFormat.CSV)
          .to(connection, out, Workspace.SILENT);
    }
    assertThat(loaded(null, NO_HINTS, "count(*)", file)).containsExactly("2");
  }

  @Test
  void testLongStreamKeepsALateRowOfNulls() throws Exception {
    Path file = file("");
    String rows =
        "SELECT nullif(i, 6000) AS a, CASE WHEN i < 6000 THEN repeat('x', 1000) END AS b FROM generate_series(1, 6000) i ORDER BY i";
    try (var connection = workspace.cluster().connect();
        var out = Files.newOutputStream(file)) {
      new Export(rows, ExportFormat.CSV).to(connection, out, Workspace.SILENT);
    }
    assertThat(loaded(null, NO_HINTS, "count(*), count(b)", file)).containsExactly("6000|5999");
  }

  @ParameterizedTest
  @ValueSource(strings = {"12,50\n3,25\n", "12,0\n3,75\n", "1.012,5\n-996,75\n"})
  void testDecimalMarkSettlesALoneColumn(String rows) throws Exception {
    Path file = file("Площадь, га\n" + rows);
    assertRefused(null, workspace.request("t", file), "--decimal-mark");
    assertThat(loaded(null, marking(DecimalMark.COMMA), "sum(площадь_га)", file))
        .containsExactly("15.75");
    assertThat(loaded(null, marking(DecimalMark.POINT), "count(га)", file)).containsExactly("2");
  }

  private static InputOptions marking(DecimalMark mark) {
    return NO_HINTS.with(new ValueOptions(null, null, mark, List.of(), List.of(), false));
  }

  @Test
  void testWholeCoordinatesAreNoLoneColumn() throws Exception {
    assertThat(loaded(null, "lon, lat\n12,5\n", "ST_AsText(geom)")).containsExactly("POINT(12 5)");
  }

  @Test
  void testNestedDurationsKeepTheirUnits() throws Exception {
    String values =
        "(laps->>0)::interval::text, laps->>1, visit->>'n', (visit->'stays'->>0)::interval::text, waits::text";
    assertThat(loaded(null, NO_HINTS, values, resource("nested-durations.parquet")))
        .containsExactly("00:01:30||2|00:00:01.5|{\"1 seconds\":\"0.000002 seconds\"}");
  }

  @Test
  void testRecursiveQueryExportsAnExactBox() throws Exception {
    assertThat(
            workspace.csv(
                "WITH RECURSIVE s(n) AS (SELECT 1 UNION SELECT n FROM s) SELECT ST_Extent(ST_Point(1e-20, n)), '?' FROM s"))
        .containsExactly("\"BOX(1e-20 1,1e-20 1)\",?");
  }

  @Test
  void testListsFillArraysAndNanIsNoPlace() throws Exception {
    assertThat(
            loaded(
                "tags text[], counts int[], geom geometry",
                NO_HINTS,
                "ST_AsText(geom), tags::text, counts::text",
                resource("lists.parquet")))
        .containsExactly("POINT(1 2)|{\"a \\\"b\\\"\",NULL,\"NULL\"}|{1,2}", "|{}|");
  }

  @Test
  void testRejectedRowCanBeMendedAndLoaded() throws Exception {
    String header = "name,lon,lat\n";
    Workspace.Request request = withRejects(file(header + "ash,1,1\n\"oak, old\",1,500\n"));
    workspace.run(request);
    String row = loaded(null, NO_HINTS, "\"row\"", request.rejects()).getFirst();
    assertThat(loaded(null, header + row.replace("500", "50"), "name")).containsExactly("oak, old");
  }

  @ParameterizedTest
  @CsvSource({"LATIN6, bfbbaf, ŋŧŊ", "ISO-8859-14, f0fea1, ŵŷḂ", "SJIS, 8740fbfc, ①髙"})
  void testRarerCodePagesAreThoseOfPostgres(String name, String bytes, String text)
      throws Exception {
    Path file = Files.write(file(""), HexFormat.of().parseHex("6e616d650a" + bytes + "0a"));
    var options = ArchivesAndLaterFilesTest.options(null, TextEncodings.named(name), false);
    assertThat(loaded(null, options, "name", file)).containsExactly(text);
  }

  @Test
  void testNumbersInAListStayAsTheyAreWritten() throws Exception {
    assertThat(loaded("a float8[], b text[]", "a,b\n[-0.0],[1e3]\n", "a::text, b::text"))
        .containsExactly("{-0}|{1e3}");
  }

  @Test
  void testTimeOfJsonFgIsKeptBesideAPropertyOfItsName() throws Exception {
    String feature =
        """
        {"type": "Feature", "time": {"date": "2026-05-01"}, "geometry": null,
         "properties": {"time": "dusk", "feature_time": "own", "id": 1, "feature_id": "mine"}, "id": 2}""";
    assertThat(
            loaded(
                null,
                feature,
                "\"time\", feature_time, feature_time_2->>'date', id, feature_id, feature_id_2"))
        .containsExactly("dusk|own|2026-05-01|1|mine|2");
  }

  @Test
  void testArrayOfFeaturesIsLoaded() throws Exception {
    String feature = "{\"type\": \"Feature\", \"geometry\": null, \"properties\": {\"n\": %d}}";
    String array = "[" + feature.formatted(1) + ", " + feature.formatted(2) + "]\n";
    assertThat(loaded(null, array, "n")).containsExactly("1", "2");
    assertThat(loaded(null, "[id],<b>\n1,2\n", "*")).containsExactly("1|2");
  }

  @Test
  void testOtherJsonAndXmlAreNotTakenForCsv() throws Exception {
    assertRefused(null, "[{\"lon\": 1, \"lat\": 2}]\n", "not a GeoJSON Feature");
    assertRefused(null, "[[1, 2], [3, 4]]\n", "not a GeoJSON Feature");
    assertRefused(null, "<?xml version=\"1.0\"?>\n<gpx>\n</gpx>\n", "ogr2ogr");
    assertRefused(null, "<kml xmlns=\"a\">\n</kml>\n", "ogr2ogr");
  }

  @Test
  void testByteOrderMarkGoesBeforeAGivenEncoding() throws Exception {
    var options = ArchivesAndLaterFilesTest.options(null, TextEncodings.named("WIN1252"), false);
    assertThat(loaded(null, options, "*", file("\uFEFFname\nMüller\n"))).containsExactly("Müller");
  }

  @Test
  void testResumedLoadCountsTheRowsThatWereSetAsideBefore() throws Exception {
    Path file = file("lon,lat\n1,1\n1,500\n\"\n\",500\n");
    Path rejects = workspace.directory().resolve("bad.csv");
    workspace.run(workspace.request("t", file).rejectingTo(Path.of(rejects + ".1")));
    FileLoad load =
        new FileLoad(
            "t", List.of(new InputFile(file, NO_HINTS)), 4326, false, false, rejects, "may");
    try (Connection connection = workspace.cluster().connect()) {
      assertThat(load.source(connection, 1, 1).rejected()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SJIS", "Shift_JIS"})
  void testShiftJisKeepsEverySignOfItsStandard(String name) {
    Charset standard = Charset.forName("Shift_JIS");
    ByteBuffer all =
        standard.encode(
            IntStream.range(0, Character.MIN_SURROGATE)
                .mapToObj(Character::toString)
                .filter(standard.newEncoder()::canEncode)
                .collect(Collectors.joining()));
    assertThat(TextEncodings.named(name).decode(all.duplicate()).toString())
        .isEqualTo(standard.decode(all).toString());
  }

  @Test
  void testOwnIdOfAFeatureHasOneColumnInAllRows() throws Exception {
    String features =
        """
        {"type": "Feature", "id": "node/1", "geometry": null, "properties": {}}
        {"type": "Feature", "id": "node/2", "geometry": null, "properties": {"id": "A7"}}""";
    assertThat(loaded(null, features, "feature_id, id")).containsExactly("node/1|", "node/2|A7");
  }

  @Test
  void testOwnIdOfAFeatureHasOneColumnInAllFiles() throws Exception {
    String feature =
        "{\"type\": \"Feature\", \"id\": %s, \"geometry\": null, \"properties\": {%s}}";
    Path[] files = {
      file("a", feature.formatted(1, "\"id\": 1")),
      file("b", feature.formatted(2, "")),
      file("c", feature.formatted(3, "\"id\": 7")),
      file("d", feature.formatted(4, "\"id\": 8, \"feature_id\": 9"))
    };
    assertThat(loaded(null, NO_HINTS, "feature_id, id", files[0], files[1], files[2]))
        .containsExactly("1|1", "2|", "3|7");
    assertThat(loaded(null, NO_HINTS, "feature_id_2, id, feature_id", files))
        .containsExactly("1|1|", "2||", "3|7|", "4|8|9");
  }

  @Test
  void testRoundingKeepsTheOnlyIdOfAFeature() throws Exception {
    String features =
        """
        {"type": "Feature", "id": 1, "geometry": null, "properties": {}}
        {"type": "Feature", "id": 2, "geometry": null, "properties": {"id": 7}}""";
    assertThat(loaded(null, ROUNDING, "id", file(features))).containsExactly("1", "7");
  }
}
