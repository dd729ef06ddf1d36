package org.geoquilt.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Natural Earth's countries and towns, and New York's boroughs with their shorelines, as Debian's
 * python3-geopandas ships them. psql loads the same bytes into both servers.
 */
@Tag("peers")
class RealMapsAgainstPostgisTest {
  private static final String DATASETS = "/usr/lib/python3/dist-packages/geopandas/datasets/";
  private static final List<String> TABLES =
      List.of("countries", "towns", "boroughs", "coasts", "borders", "routes", "islands", "stops");

  private static Postgis postgis;
  private static TestCluster cluster;

  @BeforeAll
  static void load(@TempDir Path scratch) throws Exception {
    postgis = new Postgis();
    cluster = new TestCluster(5);
    psql(postgis.url(), "-f", resource("map_tables.sql"));
    psql(cluster.url(1), "-f", resource("map_tables.sql"));
    importLayer("naturalearth_countries", DATASETS + "naturalearth_lowres");
    importLayer("naturalearth_cities", DATASETS + "naturalearth_cities");
    importLayer("nybb", "/vsizip/" + DATASETS + "nybb_16a.zip");
    psql(postgis.url(), "-f", resource("map_rows.sql"));
    for (String table : TABLES) {
      Path file = scratch.resolve(table + ".csv");
      psql(postgis.url(), "-c", "\\copy %s TO '%s' CSV HEADER".formatted(table, file));
      psql(cluster.url(1), "-c", "\\copy %s FROM '%s' CSV HEADER".formatted(table, file));
    }
  }

  @AfterAll
  static void stop() {
    postgis.close();
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> joins() throws IOException {
    return Corpus.tests("map_queries.sql", cluster.url(1), postgis.url());
  }

  @ParameterizedTest
  @ValueSource(strings = {"analyst_queries.sql", "analyst_loads.sql"})
  void psqlPrintsTheSame(String script) throws URISyntaxException {
    assertThat(printed(cluster.url(1), script))
        .containsExactlyElementsOf(printed(postgis.url(), script));
  }

  @Test
  void aDumpOfPostgisIsRestored(@TempDir Path scratch) {
    String dump = scratch.resolve("dump.sql").toString();
    Programs.run(List.of("pg_dump", "-d", uri(postgis.url()), "-t", "nybb*", "-f", dump));
    psql(cluster.url(1), "-f", dump);
    String rows = "SELECT *, md5(ST_AsEWKB(wkb_geometry)) FROM nybb ORDER BY 1";
    assertThat(psql(cluster.url(1), "-c", rows)).isEqualTo(psql(postgis.url(), "-c", rows));
  }

  /** Each statement, its result or the code of its error, and no notice. */
  private static List<String> printed(String url, String script) throws URISyntaxException {
    return Programs.run(
            List.of(
                "psql", "-Xe", "-v", "VERBOSITY=sqlstate", "-d", uri(url), "-f", resource(script)))
        .lines()
        .filter(line -> !line.contains("NOTICE:"))
        .toList();
  }

  private static void importLayer(String table, String source) {
    Programs.run(
        List.of(
            "ogr2ogr",
            "-f",
            "PostgreSQL",
            "PG:" + uri(postgis.url()),
            source,
            "-nln",
            table,
            "-nlt",
            "GEOMETRY",
            "-lco",
            "PRECISION=NO"));
  }

  private static String psql(String url, String option, String value) {
    return Programs.run(
        List.of("psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-d", uri(url), option, value));
  }

  private static String uri(String url) {
    return url.substring("jdbc:".length());
  }

  private static String resource(String name) throws URISyntaxException {
    return Path.of(RealMapsAgainstPostgisTest.class.getResource(name).toURI()).toString();
  }
}
