package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Programs;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Natural Earth's countries, through files that GDAL and GeoPandas write and read. */
@Tag("peers")
class FilesAgainstGdalTest {
  private static final String PYTHON = "/usr/bin/python3";
  private static final String COUNTRIES =
      "import sys, geopandas as g; world = g.read_file(g.datasets.get_path('naturalearth_lowres')); ";
  private static final String SUMMARY =
      "SELECT name, pop_est::bigint, ST_NPoints(geom), round(ST_Area(geom)::numeric, 4) FROM %s"
          + " WHERE name IN ('Côte d''Ivoire', 'Japan', 'South Africa', 'Italy') ORDER BY name";

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static Workspace workspace;
  private static Path original;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(3);
    workspace = new Workspace(cluster, directory);
    original = directory.resolve("world.geojson");
    Programs.run(
        List.of(
            PYTHON,
            "-c",
            COUNTRIES + "world.to_file(sys.argv[1], driver='GeoJSON')",
            original.toString()));
    workspace.run(workspace.request("world", original).makingValid());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "indexed, fgb, -t_srs EPSG:3857 -nlt GEOMETRY -spat -30 -50 170 60",
    "streamed, fgb, -lco SPATIAL_INDEX=NO -nlt PROMOTE_TO_MULTI",
    "solid, fgb, -dim XYZ -nlt GEOMETRY",
    "projected, geojson, -t_srs EPSG:3395 -spat -30 -50 170 60",
    "lines, geojsons, -lco RS=NO -lco COORDINATE_PRECISION=15",
    "commas, csv, -lco GEOMETRY=AS_WKT",
    "tabs, csv, -lco GEOMETRY=AS_WKT -lco SEPARATOR=TAB"
  })
  void loadsWhatGdalWrites(String table, String extension, String options) throws Exception {
    Path file = directory.resolve(table + "." + extension);
    Programs.run(List.of(("ogr2ogr " + options + " " + file + " " + original).split(" ", -1)));
    workspace.run(workspace.request(table, file).makingValid());
    assertThat(workspace.csv(SUMMARY.formatted(table)))
        .hasSize(4)
        .isEqualTo(workspace.csv(SUMMARY.formatted("world")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"geojson", "csv"})
  void geopandasReadsWhatItWritesThroughGdal(String extension) throws Exception {
    requireTheWorld(
        workspace.export("SELECT name, geom AS wkt FROM world", "written." + extension));
  }

  /** Debian's GDAL and GeoPandas lack Parquet. This reader shares no code with our writer. */
  @Test
  void anotherProgramReadsItsGeoParquet() throws Exception {
    Path parquet = workspace.export("SELECT name, geom FROM world", "written.parquet");
    Path converted = directory.resolve("converted.geojson");
    Programs.run(
        List.of(
            "npm",
            "install",
            "--ignore-scripts",
            "--no-audit",
            "--prefix",
            directory.toString(),
            "hyparquet@1.31.5"));
    Path script =
        Files.writeString(
            directory.resolve("convert.mjs"),
            """
      import { writeFileSync } from "node:fs";
      import { asyncBufferFromFile, parquetReadObjects } from "hyparquet";
      const rows = await parquetReadObjects({ file: await asyncBufferFromFile(process.argv[2]) });
      const features = rows.map(({ geom, ...properties }) => ({ type: "Feature", geometry: geom, properties }));
      writeFileSync(process.argv[3], JSON.stringify({ type: "FeatureCollection", features }));
      """);
    Programs.run(List.of("node", script.toString(), parquet.toString(), converted.toString()));
    requireTheWorld(converted);
  }

  private static void requireTheWorld(Path file) {
    String compare =
        "ours = g.read_file(sys.argv[1]).set_index('name').geometry; "
            + " world = g.read_file(sys.argv[2]); world = world[world.is_valid];"
            + " print(len(ours), all(ours[n].equals_exact(s, 0) for n, s in zip(world.name, world.geometry)))";
    assertThat(
            Programs.run(
                List.of(
                    PYTHON,
                    "-W",
                    "ignore",
                    "-c",
                    "import sys, geopandas as g; " + compare,
                    file.toString(),
                    original.toString())))
        .endsWith("177 True\n");
  }
}
