package org.geoquilt.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.StringWriter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.KnownBug;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Blurred rows come, and are numbered, as their source was loaded and not as its places lie. */
class HiddenOrderTest extends RightsFixture {
  HiddenOrderTest() {
    super(new TestCluster(2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          granted   | 12 | CREATE VIEW $ AS SELECT id, 0 AS n, geom FROM $_all
          limited   |  5 | CREATE VIEW $ AS SELECT id, 0 AS n FROM $_all LIMIT 5
          nested    |  5 | CREATE VIEW $_some AS SELECT * FROM $_all LIMIT 5; CREATE VIEW $ AS SELECT id, 0 AS n FROM $_some
          iterated  | 12 | CREATE VIEW $ AS WITH RECURSIVE r AS (SELECT id FROM $_all UNION SELECT id FROM r) SELECT id, 0 AS n FROM r
          created   | 12 | CREATE TABLE $ AS SELECT id, 0 AS n, ST_SnapToGrid(geom, 100) FROM $_all
          tied      | 12 | CREATE TABLE $ AS SELECT id, 0 AS n FROM $_all ORDER BY id / 100
          sampled   |  5 | CREATE TABLE $ AS SELECT id, 0 AS n FROM $_all LIMIT 5
          copied    | 12 | CREATE TABLE $_copy AS TABLE $_all; CREATE VIEW $ AS SELECT id, 0 AS n FROM $_copy
          refreshed | 12 | CREATE MATERIALIZED VIEW $ AS SELECT id, 0 AS n FROM $_all WITH NO DATA; REFRESH MATERIALIZED VIEW $
          inserted  | 12 | CREATE TABLE $ (id int, day date, n serial); INSERT INTO $ SELECT id, '2020-01-01' FROM $_all
          merged    | 12 | CREATE TABLE $ (id int, n serial); MERGE INTO $ t USING $_all s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)
          grouped   | 12 | CREATE TABLE $ AS SELECT min(id) AS id, 0 AS n, '{}'::json FROM $_all GROUP BY geom
          ordinates | 12 | CREATE SEQUENCE $_n; CREATE TABLE $ AS SELECT nextval('$_n') AS n, min(id) AS id FROM $_all GROUP BY ST_X(geom)
          sorted    | 12 | CREATE TABLE $ AS SELECT min(id) AS id, 0 AS n FROM $_all GROUP BY geom ORDER BY count(*)
          unique    | 12 | CREATE VIEW $ AS SELECT id, 0 AS n FROM (SELECT DISTINCT geom, id FROM $_all) d
          united    | 12 | CREATE VIEW $ AS SELECT geom, id, 0 AS n FROM $_all UNION SELECT geom, id, 0 FROM $_all
          within    | 12 | CREATE SEQUENCE $_n; CREATE TABLE $ AS WITH w AS (SELECT id, nextval('$_n') AS n FROM $_all) TABLE w
          viewed    | 12 | CREATE SEQUENCE $_n MAXVALUE 12 CYCLE; GRANT USAGE ON $_n TO ann; CREATE VIEW $ AS SELECT id, nextval('$_n') AS n FROM $_all
          added     | 12 | CREATE SEQUENCE $_n; ALTER TABLE $_all ADD n int DEFAULT 0 + nextval('$_n'); CREATE VIEW $ AS SELECT id, n FROM $_all
          updated   | 12 | CREATE SEQUENCE $_n; ALTER TABLE $_all ADD n int; UPDATE $_all SET n = 0 + nextval('$_n'); CREATE VIEW $ AS SELECT id, n FROM $_all
          drawn     | 12 | CREATE SEQUENCE $_n; CREATE TABLE $ AS SELECT id, nextval('$_n') AS n FROM $_all
          """)
  void orderDoesNotDependOnHiddenPlaces(String name, int rows, String script) throws SQLException {
    List<List<String>> answers = new ArrayList<>();
    for (int step : List.of(5, 7)) {
      String source =
          "CREATE TABLE $_all AS SELECT id, ST_Point(id * %d %% 12 * 3, 10, 4326) AS geom FROM generate_series(1, 12) id;"
              .formatted(step);
      administrator.run(
          (source + script + "; GRANT SELECT (id, n) ON $ TO ann").replace("$", name + step));
      // A table without places is scanned by a hash of its row ids, so only a view has an order.
      String list = script.contains("CREATE VIEW") ? "id" : "unnest(array_agg(id))";
      answers.add(ann.run("SELECT " + list + " FROM " + name + step));
      assertThat(ann.run("SELECT id FROM " + name + step + " WHERE n NOT IN (0, id)")).isEmpty();
    }
    List<String> loaded = IntStream.rangeClosed(1, rows).mapToObj(Integer::toString).toList();
    assertThat(answers).isEqualTo(List.of(loaded, loaded));
  }

  @Test
  void testStoredSampleComputesOnlyItsOwnRows() throws SQLException {
    administrator.run(
        """
        CREATE TABLE sites AS SELECT id, ST_Point(id % 49, id / 49) AS geom FROM generate_series(1, 2000) id;
        CREATE TABLE sample AS SELECT 2000 / (2000 - id) AS n FROM sites LIMIT 2""");
    assertThat(administrator.run("TABLE sample")).containsExactly("1", "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rounded | 12 | GROUP BY ST_X(geom)::int",
        "first | 5 | GROUP BY geom LIMIT 5",
        "rolled | 5 | GROUP BY ROLLUP (geom) HAVING count(*) = 1 LIMIT 5"
      })
  void testGroupsDoNotFollowHiddenPlaces(String name, int rows, String grouping)
      throws SQLException {
    orderDoesNotDependOnHiddenPlaces(
        name, rows, "CREATE TABLE $ AS SELECT min(id) AS id, 0 AS n FROM $_all " + grouping);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          windowed  | 12 | CREATE VIEW $ AS SELECT min(id) AS id, row_number() OVER () AS n FROM $_all GROUP BY geom
          derived   |  5 | CREATE VIEW $ AS SELECT min(id) AS id, 0 AS n FROM (SELECT id, max(ST_X(geom))::int AS x FROM $_all GROUP BY id) g GROUP BY x LIMIT 5
          gathered  | 12 | CREATE VIEW $ AS SELECT unnest(array_agg(id)) AS id, 0 AS n FROM (SELECT DISTINCT geom, id FROM $_all) d
          either    |  5 | CREATE VIEW $ AS SELECT id, 0 AS n FROM (SELECT geom, id FROM $_all UNION SELECT geom, id FROM $_all LIMIT 5) u
          common    |  5 | CREATE VIEW $ AS SELECT id, 0 AS n FROM (SELECT geom, id FROM $_all INTERSECT ALL SELECT geom, id FROM $_all LIMIT 5) u
          remaining |  5 | CREATE VIEW $ AS SELECT id, 0 AS n FROM (SELECT ST_X(geom)::int, id FROM $_all EXCEPT SELECT ST_X(geom)::int, id FROM $_all WHERE id > 5) u
          valued    |  2 | CREATE TABLE $ (id int, n serial); INSERT INTO $ VALUES ((SELECT id FROM $_all LIMIT 1)), ((SELECT id FROM $_all OFFSET 1 LIMIT 1))
          counted   | 12 | CREATE SEQUENCE $_n; CREATE TABLE $ AS WITH w AS (SELECT min(id) AS id, nextval('$_n') AS n FROM $_all GROUP BY geom) TABLE w
          """)
  void testNothingWithinAQueryPicksRowsByTheirPlaces(String name, int rows, String script)
      throws SQLException {
    orderDoesNotDependOnHiddenPlaces(name, rows, script);
  }

  @Test
  void testStoredGroupsStillComeByKeysThatAreNoPlaces() throws SQLException {
    administrator.run(
        """
        CREATE TABLE fixes AS SELECT 4 - id AS day, ST_Point(id, 0) AS geom FROM generate_series(1, 3) id;
        CREATE TABLE days AS SELECT array_agg(day) FROM (SELECT day FROM fixes GROUP BY day, geom) g""");
    assertThat(administrator.run("TABLE days")).containsExactly("{1,2,3}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          assigned |  1 | CREATE TABLE $ AS SELECT 0 AS id, 0 AS n; UPDATE $ SET id = (SELECT min(id) FROM $_all GROUP BY geom LIMIT 1)
          picked   |  1 | CREATE TABLE $ AS SELECT 0 AS id, 0 AS n; UPDATE $ SET id = (SELECT id FROM $_all LIMIT 1)
          thinned  |  5 | DELETE FROM $_all WHERE id IN (SELECT id FROM $_all OFFSET 5); CREATE VIEW $ AS SELECT id, 0 AS n FROM $_all
          through  |  5 | CREATE VIEW $_some AS TABLE $_all OFFSET 5; DELETE FROM $_all USING $_some s WHERE s.id = $_all.id; CREATE VIEW $ AS SELECT id, 0 AS n FROM $_all
          ranked   | 12 | CREATE TABLE $ AS SELECT id, 0::bigint AS n FROM $_all; UPDATE $ SET n = g.n FROM (SELECT min(id) AS id, row_number() OVER () AS n FROM $_all GROUP BY geom) g WHERE g.id = $.id
          partner  |  1 | CREATE TABLE $ AS SELECT 0 AS id, 0 AS n; UPDATE $ SET id = s.id FROM $_all s
          upserted |  1 | CREATE TABLE $ (id int, n int PRIMARY KEY); INSERT INTO $ VALUES (0, 0); INSERT INTO $ VALUES (0, 0) ON CONFLICT (n) DO UPDATE SET id = (SELECT id FROM $_all LIMIT 1)
          matched  |  1 | CREATE TABLE $ AS SELECT 0 AS id, 0 AS n; MERGE INTO $ t USING (SELECT 0 AS n) s ON t.n = s.n WHEN MATCHED THEN UPDATE SET id = (SELECT id FROM $_all LIMIT 1)
          """)
  void testChangeDoesNotPickRowsByTheirPlaces(String name, int rows, String script)
      throws SQLException {
    orderDoesNotDependOnHiddenPlaces(name, rows, script);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          parted | 12 | CREATE TABLE $ AS SELECT 0 AS n, id, count(*) OVER (PARTITION BY geom) FROM $_all
          banded | 12 | CREATE TABLE $ AS SELECT id, 0 AS n, count(*) OVER (PARTITION BY ST_X(geom)::int) FROM $_all
          topped |  5 | CREATE VIEW $ AS SELECT id, 0 AS n, count(*) OVER (PARTITION BY geom) FROM $_all LIMIT 5
          latest | 12 | CREATE TABLE $ AS SELECT id, row_number() OVER () AS n FROM (SELECT id, rank() OVER (PARTITION BY geom ORDER BY id) AS r FROM $_all) w WHERE r = 1
          """)
  void testPartitionsDoNotFollowHiddenPlaces(String name, int rows, String script)
      throws SQLException {
    orderDoesNotDependOnHiddenPlaces(name, rows, script);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          single  | 12 | CREATE VIEW $ AS SELECT DISTINCT ON (geom) id, 0 AS n FROM $_all
          fewer   |  5 | CREATE TABLE $ AS SELECT DISTINCT ON (ST_X(geom)::int) id, 0 AS n FROM $_all LIMIT 5
          partial | 12 | CREATE VIEW $ AS SELECT DISTINCT ON (id / 100, geom) id, 0 AS n FROM $_all ORDER BY id / 100
          chosen  |  1 | CREATE TABLE $ AS SELECT 0 AS id, 0 AS n; UPDATE $ SET id = (SELECT DISTINCT ON (geom) id FROM $_all LIMIT 1)
          """)
  void testDistinctOnDoesNotSortByHiddenPlaces(String name, int rows, String script)
      throws SQLException {
    orderDoesNotDependOnHiddenPlaces(name, rows, script);
  }

  @Test
  void testDistinctOnKeepsAnOrderThatIsAskedFor() throws SQLException {
    administrator.run(
        """
        CREATE TABLE stops AS SELECT id, ST_Point(-id / 2, 0) AS geom FROM generate_series(2, 7) id;
        CREATE TABLE western AS SELECT DISTINCT ON (ST_X(geom)) id FROM stops ORDER BY ST_X(geom), id DESC LIMIT 2""");
    assertThat(administrator.run("SELECT array_agg(id) FROM western")).containsExactly("{7,5}");
  }

  @Test
  void testRowsThatMayBeLoadedAgainAreSentAsTheyWereLoaded() throws Exception {
    administrator.run(
        "CREATE TABLE dumped AS SELECT id, ST_Point(id * 5 % 12 * 3, 10, 4326) AS geom FROM generate_series(1, 12) id");
    List<String> loaded = IntStream.rangeClosed(1, 12).mapToObj(Integer::toString).toList();
    assertThat(copied("dumped (id)")).as("as they were loaded").isEqualTo(loaded);
    assertThat(copied("(SELECT id FROM dumped LIMIT 5)")).isEqualTo(loaded.subList(0, 5));
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    new Export("SELECT id FROM dumped", ExportFormat.CSV)
        .to(administrator.connection(), file, RowCounter.SILENT);
    assertThat(file.toString(UTF_8).lines().skip(1)).isEqualTo(loaded);
  }

  @Test
  void testShardsAreSentAsTheyWereLoaded() throws Exception {
    administrator.run(
        """
        CREATE TABLE divided AS SELECT id, ST_Point(id * 5 % 12 * 3, 10, 4326) AS geom FROM generate_series(1, 12) id;
        SET geoquilt.result_shard = '1/1'""");
    assertThat(copied("divided (id)").stream().map(Integer::valueOf))
        .as("as they were loaded")
        .isSorted();
  }

  @Test
  @KnownBug(name = "stored-cells-order-groups", failsWith = "but was")
  void testGroupsDoNotFollowAStoredCell() throws SQLException {
    orderDoesNotDependOnHiddenPlaces(
        "celled",
        12,
        """
        ALTER TABLE $_all ADD cell int; UPDATE $_all SET cell = ST_X(geom);
        CREATE VIEW $ AS SELECT min(id) AS id, 0 AS n FROM $_all GROUP BY cell""");
  }

  private List<String> copied(String source) throws Exception {
    StringWriter dump = new StringWriter();
    administrator
        .connection()
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY " + source + " TO STDOUT", dump);
    return dump.toString().lines().toList();
  }

  /** The condition fails for the last row, and so shows whether the whole join was computed. */
  @Test
  void testLimitInTheOrderOfLoadingJoinsOnlyTheFirstRows() throws Exception {
    administrator.run(
        "CREATE TABLE plots AS SELECT id, id % 10 AS kind, ST_Point(-id % 49, -id / 49) AS geom FROM generate_series(1, 3000) id");
    String pairs =
        "SELECT a.id, b.id AS other FROM plots a JOIN plots b ON a.kind = b.kind AND a.id > b.id + %d AND b.id / (3000 - a.id) >= 0";
    administrator.run("CREATE TABLE early AS " + pairs.formatted(0) + " LIMIT 2 OFFSET 1");
    assertThat(administrator.run("SELECT id || ' ' || other FROM early ORDER BY id"))
        .containsExactly("12 2", "13 3");
    assertThat(copied("(" + pairs.formatted(100) + " LIMIT 2)"))
        .containsExactly("111\t1", "112\t2");
    assertThat(
            administrator.run(
                "DELETE FROM plots WHERE id IN (SELECT id FROM (%s LIMIT 1) p) RETURNING id"
                    .formatted(pairs.formatted(0))))
        .containsExactly("11");
    assertThat(
            copied(
                "(SELECT a.id FROM plots a JOIN plots b ON a.id = b.id + 2997 OR a.id * b.id = 1 LIMIT 9)"))
        .containsExactly("1", "2998", "2999", "3000");
  }
}
