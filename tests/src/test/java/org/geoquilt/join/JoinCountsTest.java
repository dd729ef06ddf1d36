package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** EXPLAIN ANALYZE gives the rows, the time and the method of each join, over all its tasks. */
@Tag("slow")
class JoinCountsTest {
  private static final String NEAREST =
      """
      SELECT m.id, n.id FROM mast m LEFT JOIN LATERAL (SELECT s.id FROM sighting s
        WHERE %s ORDER BY s.g <-> m.g, s.id OFFSET 1 LIMIT 2) n ON true ORDER BY 1, 2""";

  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    cluster = new TestCluster(4);
    analyst = new SqlClient(cluster.connect());
    analyst.run(
        """
        CREATE TABLE sighting AS SELECT i AS id, nullif(i * 37 % 211, 5) AS tag, i / 1000 AS zone,
          CASE WHEN i % 97 > 0 THEN ST_Point(i % 100, i / 100) END AS g FROM generate_series(0, 3999) i;
        CREATE TABLE plot AS SELECT i AS id, ST_MakeEnvelope(i * 10 + 0.5, 0.5, i * 10 + 2.5, 3.5) AS g
        FROM generate_series(0, 8) i;
        CREATE TABLE mast AS SELECT id, tag, zone, g FROM sighting WHERE id % 41 = 0;
        DELETE FROM sighting WHERE id > 1000 AND id % 13 = 0""");
    cluster.catalog().setMinTiles(16);
    analyst.run("CALL system.rebalance()");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  /** Returns the line of counts under the first step with this title. */
  private static String actual(List<String> plan, String title) {
    return plan.stream()
        .dropWhile(line -> !line.contains(title))
        .filter(line -> line.contains("Actual: "))
        .findFirst()
        .orElseThrow(() -> new AssertionError(String.join("\n", plan)));
  }

  @Test
  void testEachJoinShowsItsRowsAndMethod() throws SQLException {
    String spatial = "sighting s LEFT JOIN plot p ON ST_Intersects(p.g, s.g)";
    String both = spatial + " JOIN (VALUES (1), (1), (2)) v (zone) ON v.zone = s.zone + 1";
    String read = analyst.run("SELECT count(*) FROM " + spatial).getFirst();
    String joined = analyst.run("SELECT count(*) FROM " + both).getFirst();
    List<String> plan = analyst.run("EXPLAIN ANALYZE SELECT s.id, p.id FROM " + both);
    assertThat(actual(plan, "Inner join on"))
        .containsPattern(
            read + " rows in, " + joined + " rows out, [0-9.]+ ms; rows of the second");
    assertThat(actual(plan, "Left spatial join"))
        .containsPattern(" rows out, [0-9.]+ ms; (join index|point search) \\d+");
    assertThat(plan).noneMatch(line -> line.contains("Added while running"));
    assertThat(analyst.run("EXPLAIN SELECT s.id, p.id FROM " + both))
        .noneMatch(line -> line.contains("Actual"));
  }

  @Test
  void testReaderBesideHiddenRowsSeesNoCounts() throws SQLException {
    analyst.run("CREATE USER visitor PASSWORD 'visiting' IN ROLE reader");
    analyst.run(
        """
        CREATE TABLE nest AS SELECT id, g FROM mast;
        ALTER TABLE nest ENABLE ROW LEVEL SECURITY;
        CREATE POLICY few ON nest USING (id < 100)""");
    try (SqlClient visitor = new SqlClient(cluster.connect())) {
      visitor.run("SET ROLE visitor");
      for (String table : List.of("nest", "mast")) {
        assertThat(
                visitor.run(
                    "EXPLAIN ANALYZE SELECT 1 FROM plot p JOIN %s t ON ST_DWithin(p.g, t.g, 9)"
                        .formatted(table)))
            .isNotEmpty()
            .noneMatch(line -> line.contains("rows in"));
      }
    }
  }

  @Test
  void testNearestSearchTurnsToKeysOnlyIfTheyDoNotFollowPlaces() throws SQLException {
    for (String key :
        List.of("s.tag = m.tag", "s.zone = m.zone", "s.tag = m.tag AND s.id > m.id")) {
      String query = NEAREST.formatted(key);
      String plain = NEAREST.formatted(key.replace("= m.", "= 0 + m."));
      assertThat(analyst.run(query)).hasSizeGreaterThan(100).isEqualTo(analyst.run(plain));
      String counts = actual(analyst.run("EXPLAIN ANALYZE " + query), "for the nearest");
      assertThat(counts.contains("nearest among equal keys"))
          .as(counts)
          .isEqualTo(key.contains("tag"));
    }
  }
}
