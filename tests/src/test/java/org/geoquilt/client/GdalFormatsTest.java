package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.client.read.InputFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads the Shapefiles, GeoPackages and FlatGeobuf files that GDAL writes. */
@Tag("peers")
class GdalFormatsTest extends FileCases {
  private static final String FEATURES =
      """
      {"type": "FeatureCollection", "features": [
       {"type": "Feature", "geometry": {"type": "Point", "coordinates": [1.5, 2]}, "properties":
         {"id": 1, "name": "rosé", "area": 123456.789, "seen": "2024-05-01", "big": 12345678901234}},
       {"type": "Feature", "geometry": null, "properties": {"id": 2}}]}""";

  private Path convert(Path source, String name, String... options) throws Exception {
    Path target = workspace.directory().resolve(name);
    List<String> command =
        new ArrayList<>(List.of("ogr2ogr", target.toString(), source.toString()));
    command.addAll(List.of(options));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(printed).isZero();
    return target;
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.shp", "a.shp.zip", "a b#.gpkg"})
  void testEveryValueIsKept(String name) throws Exception {
    Path file = convert(file("a.json", FEATURES), name);
    assertThat(loaded(null, NO_HINTS, "id, name, area, seen + 1, big, ST_AsEWKT(geom)", file))
        .containsExactly(
            "1|rosé|123456.789|2024-05-02|12345678901234|SRID=4326;POINT(1.5 2)", "2|||||");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POINT Z (1 2 3)",
        "POINT M (1 2 4)",
        "MULTIPOINT((1 2),(3 4))",
        "LINESTRING ZM (1 2 3 4,5 6 7 8)",
        "MULTILINESTRING((0 0,1 1),(2 2,3 3))",
        "MULTIPOLYGON(((0 0,0 9,9 9,9 0,0 0),(1 1,8 1,8 8,1 8,1 1)),((2 2,2 7,7 7,7 2,2 2),(3 3,4 3,4 4,3 3)))"
      })
  void testShapeIsKept(String shape) throws Exception {
    Path source = file("a.csv", "id,WKT\n1,\"" + shape + "\"\n");
    for (String name : List.of("a.shp", "a.gpkg")) {
      assertThat(loaded(null, NO_HINTS, "ST_AsText(geom)", convert(source, name)))
          .containsExactly(shape);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"EPSG:27700", "EPSG:2263", "EPSG:3857", "EPSG:4269", "ESRI:102003"})
  void testSystemIsFoundFromItsPrjFile(String system) throws Exception {
    Path file = convert(file("a.json", FEATURES), "a.shp", "-a_srs", system, "-select", "id");
    String columns = "id int, geom geometry(Point, " + system.substring("EPSG:".length()) + ")";
    assertThat(loaded(columns, NO_HINTS, "id, ST_AsText(geom)", file))
        .containsExactly("1|POINT(1.5 2)", "2|");
    Path definition = file.resolveSibling("a.prj");
    Files.writeString(
        definition, Files.readString(definition).replace("\"Greenwich\",0.0", "\"Greenwich\",2.3"));
    assertRefused(null, workspace.request("t", file), "--from-srid");
  }

  @Test
  void testCrs84IsLongitudeAndLatitude() throws Exception {
    for (String name : List.of("a.fgb", "a.gpkg")) {
      Path file = convert(file("a.json", FEATURES), name, "-a_srs", "OGC:CRS84", "-limit", "1");
      assertThat(loaded(null, NO_HINTS, "ST_AsText(geom)", file)).containsExactly("POINT(1.5 2)");
    }
  }

  @Test
  void testIncompleteShapefileIsRefused() throws Exception {
    Path file = convert(file("a.json", FEATURES), "a.shp");
    for (String name : List.of("a.shp", "a.shx", "a.dbf")) {
      byte[] whole = Files.readAllBytes(file.resolveSibling(name));
      Files.write(file.resolveSibling(name), Arrays.copyOf(whole, whole.length - 3));
      assertRefused(null, withRejects(file), "a.shp: ");
      Files.write(file.resolveSibling(name), whole);
    }
    Files.delete(file.resolveSibling("a.dbf"));
    assertRefused(null, withRejects(file), ".dbf file is missing");
  }

  @Test
  void testShapefileThatContradictsItselfIsRefused() throws Exception {
    Path file = convert(file("a.json", FEATURES), "a.shp");
    // The first record and the index's first entry begin at byte 100, which is word 50.
    assertDamageRefused(file, "a.shx", 108, 50, "shape 2 has the record number 1");
    assertDamageRefused(file, "a.shx", 104, 2, "shape 1 has 20 bytes, but 4 by its .shx");
    assertDamageRefused(file, "a.shp", 108, 0, "shape 1 is neither null nor of the file's type");
  }

  private void assertDamageRefused(Path file, String part, int offset, int value, String message)
      throws Exception {
    byte[] whole = Files.readAllBytes(file.resolveSibling(part));
    byte[] damaged = whole.clone();
    ByteBuffer.wrap(damaged).putInt(offset, value);
    Files.write(file.resolveSibling(part), damaged);
    assertRefused(null, withRejects(file), message);
    Files.write(file.resolveSibling(part), whole);
  }

  @Test
  void testZeroFilledAttributesAreRefused() throws Exception {
    Path file = convert(file("a.json", FEATURES), "a.shp");
    byte[] table = Files.readAllBytes(file.resolveSibling("a.dbf"));
    int headerBytes = ByteBuffer.wrap(table).order(ByteOrder.LITTLE_ENDIAN).getChar(8);
    Arrays.fill(table, headerBytes, table.length, (byte) 0);
    Files.write(file.resolveSibling("a.dbf"), table);
    assertRefused(null, withRejects(file), ".dbf file is damaged");
  }

  @Test
  void testHashOfGeoPackageCoversItsWriteAheadLog() throws Exception {
    Path file = convert(file("a.json", FEATURES), "a.gpkg", "-nln", "nests");
    try (Connection editor = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement edit = editor.createStatement()) {
      edit.executeUpdate("PRAGMA journal_mode = WAL");
      String before = new InputFile(file, NO_HINTS).contentHash();
      assertThat(loaded(null, NO_HINTS, "id", file)).containsExactly("1", "2");
      assertThat(new InputFile(file, NO_HINTS).contentHash()).isEqualTo(before);
      edit.execute("DELETE FROM nests WHERE id = 2");
      assertThat(loaded(null, NO_HINTS, "id", file)).containsExactly("1");
      assertThat(new InputFile(file, NO_HINTS).contentHash()).isNotEqualTo(before);
    }
  }

  @Test
  void testOneOfSeveralLayersMustBeChosen() throws Exception {
    Path source = file("a.json", FEATURES);
    convert(source, "a.gpkg", "-nln", "nests");
    Path file = convert(source, "a.gpkg", "-update", "-nln", "first", "-limit", "1");
    assertRefused(null, workspace.request("t", file), "[first, nests]", "--layer");
    assertThat(loaded(null, ArchivesAndLaterFilesTest.options("first", null, false), "id", file))
        .containsExactly("1");
  }
}
