package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of a plain SELECT tells no more of the places than its columns do. */
class SelectedOrderTest extends RightsFixture {
  /** These have the same rows, in other places within one cell of a grid of 100 degrees. */
  private static final List<String> TABLES = List.of("nests7", "nests11");

  private static final List<Integer> LOADED = IntStream.rangeClosed(1, 60).boxed().toList();

  SelectedOrderTest() {
    super(new TestCluster(2));
  }

  @BeforeAll
  void createTables() throws SQLException {
    try (SqlClient owner = new SqlClient(cluster.connect())) {
      for (String table : TABLES) {
        owner.run(
            """
            CREATE TABLE $ AS SELECT id, id % 2 AS kind, ST_Point(id * # % 60 / 2.0, 10, 4326) AS geom
              FROM generate_series(1, 60) id;
            CREATE VIEW blurred_$ AS SELECT id, ST_SnapToGrid(geom, 100) AS geom FROM $"""
                .replace("$", table)
                .replace("#", table.substring("nests".length())));
      }
      owner.run(
          """
          CREATE TABLE zones AS SELECT 1 AS zone, ST_MakeEnvelope(-1, 0, 40, 20, 4326) AS geom;
          CREATE TABLE kinds AS SELECT generate_series(0, 1) AS kind""");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM $",
        "SELECT id, ST_SnapToGrid(geom, 100) FROM $",
        "SELECT id, ST_AsText(geom, 0) FROM $",
        "SELECT id, ST_GeoHash(geom, 1) FROM $ WHERE geom && ST_MakeEnvelope(-1, 0, 40, 20, 4326)",
        "SELECT id, CASE WHEN id < 0 THEN geom END FROM $",
        "SELECT id, ST_Y(geom) FROM $",
        "SELECT id, round(ST_X(geom)), ST_Y(geom) FROM $",
        "TABLE blurred_$",
        "SELECT id FROM $ ORDER BY id / 100",
        "SELECT id FROM $ LIMIT 100",
        "SELECT id FROM $ JOIN kinds USING (kind)",
        "SELECT id, z.geom FROM $ CROSS JOIN zones z",
        "SELECT id, ST_SnapToGrid(n.geom, 100) FROM $ n JOIN zones z ON ST_Intersects(z.geom, n.geom)",
        "SELECT id, count(*) FROM $ n JOIN zones z ON ST_Intersects(z.geom, n.geom) GROUP BY id",
        "SELECT id, ST_SnapToGrid(geom, 100), count(*) FROM $ GROUP BY 2, 1",
        "SELECT id, count(*) FROM $ GROUP BY id ORDER BY 2",
        "SELECT DISTINCT id FROM $",
        "SELECT id FROM $ WHERE id <= 30 UNION ALL SELECT id FROM $ WHERE id > 30"
      })
  void testResultWithoutItsPlacesDoesNotFollowThem(String query) throws SQLException {
    for (String table : TABLES) {
      assertThat(ids(query.replace("$", table))).as(table).isEqualTo(LOADED);
    }
  }

  @Test
  void testTiesAtALimitAreNotBrokenByPlace() throws SQLException {
    for (String table : TABLES) {
      assertThat(ids("SELECT id FROM " + table + " ORDER BY kind LIMIT 3"))
          .containsExactly(2, 4, 6);
    }
  }

  @Test
  void testShardsAreRunsOfTheOrderOfLoading() throws SQLException {
    for (String table : TABLES) {
      List<Integer> all = new ArrayList<>();
      for (int shard = 1; shard <= 3; shard++) {
        administrator.run("SET geoquilt.result_shard = '" + shard + "/3'");
        List<Integer> run = ids("TABLE blurred_" + table);
        assertThat(run).isNotEmpty();
        all.addAll(run);
      }
      assertThat(all).isEqualTo(LOADED);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE nests7",
        "SELECT id, ST_X(geom), ST_Y(geom) FROM nests7",
        "SELECT id, ST_AsBinary(ST_Force2D(geom), 'NDR') FROM nests7 WHERE geom && ST_MakeEnvelope(0, 0, 9, 20, 4326)",
        "SELECT id, ST_AsGeoJSON(ST_Transform(geom, 3857)) FROM nests7",
        "SELECT ST_AsText(geom::geography) FROM nests7 JOIN kinds USING (kind)",
        "SELECT id, zone FROM nests7 n JOIN zones z ON ST_Intersects(z.geom, n.geom)",
        "SELECT id, ST_Distance(n.geom, z.geom) FROM nests7 n, zones z WHERE ST_DWithin(z.geom, n.geom, 1)",
        "SELECT kind, (SELECT count(*) FROM nests7) FROM kinds",
        "SELECT sum(ST_X(geom)) FROM nests7"
      })
  void testResultWhoseOrderTellsNothingMoreIsNotSorted(String query) throws SQLException {
    assertThat(administrator.run("EXPLAIN " + query)).noneMatch(line -> line.contains("Sort"));
  }

  @Test
  void testDeletedRowsAreReturnedAsTheyWereLoaded() throws SQLException {
    administrator.run("CREATE TABLE doomed AS TABLE nests7");
    assertThat(ids("DELETE FROM doomed RETURNING id")).isEqualTo(LOADED);
  }

  @Test
  void testCursorDoesNotFollowPlaces() throws SQLException {
    administrator.run("BEGIN; DECLARE c CURSOR FOR TABLE blurred_nests7");
    assertThat(ids("FETCH 5 c")).isEqualTo(LOADED.subList(0, 5));
  }

  @Test
  void testOnlyTheRowsThatALimitHasTakenAreSorted() throws SQLException {
    assertThat(administrator.run("EXPLAIN SELECT id FROM nests7 LIMIT 3"))
        .map(String::strip)
        .containsSequence("-> Sort by nests7.row_id", "-> Limit 3", "-> Gather from the workers");
  }

  private List<Integer> ids(String query) throws SQLException {
    return administrator.run(query).stream()
        .map(row -> Integer.valueOf(row.split("\\D", 2)[0]))
        .toList();
  }
}
