package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Joins as people and their frameworks write them. Each must be planned as a search, and answer as
 * its plain twin does, in which chance keeps the optimiser from touching the condition.
 */
@Tag("slow")
class SearchedJoinsTest {
  private static final String PLAIN = "CASE WHEN random() < 2 THEN %s END";
  private static final String NEAREST =
      "SELECT n.id FROM plot n ORDER BY n.g <-> t.a, n.id LIMIT 1";
  private static final List<String> KINDS_OF_JOIN =
      List.of(
          "SELECT p.id, t.id FROM plot p JOIN trip t ON %s ORDER BY 1, 2",
          "SELECT p.id, t.id FROM plot p LEFT JOIN trip t ON %s ORDER BY 1, 2",
          "SELECT p.id, t.id FROM plot p RIGHT JOIN trip t ON %s ORDER BY 1, 2",
          "SELECT p.id, t.id FROM plot p FULL JOIN trip t ON %s ORDER BY 1, 2",
          "SELECT id FROM trip t WHERE EXISTS (SELECT FROM plot p WHERE %s) ORDER BY 1",
          "SELECT id FROM trip t WHERE NOT EXISTS (SELECT FROM plot p WHERE %s) ORDER BY 1");
  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    cluster = new TestCluster(4);
    analyst = new SqlClient(cluster.connect());
    analyst.run(
        """
        CREATE TABLE trip AS SELECT i AS id, nullif(i % 7, 3) AS kind,
          CASE WHEN i % 50 = 1 THEN 'SRID=4326;POINT EMPTY' WHEN i % 11 > 0 THEN ST_Point(i % 20 / 8.0, 50 + i / 20 / 8.0, 4326) END AS a,
          CASE WHEN i % 13 > 0 THEN ST_Point(i * 7 % 20 / 8.0, 50 + i / 20 / 8.0, 4326) END AS b
        FROM generate_series(0, 399) i;
        CREATE TABLE plot AS SELECT id / 9 AS id, kind, ST_Expand(a, id % 3 / 8.0 + 0.01 * (id % 2)) AS g
        FROM trip WHERE id % 9 = 1 AND id % 3 + id % 2 > 0;
        CREATE TABLE survey AS SELECT id, id % 2 AS zone, ST_SetSRID(b, CASE id % 2 WHEN 0 THEN 4326 ELSE 4269 END) AS g FROM trip;
        DELETE FROM trip WHERE id % 37 = 0""");
    cluster.catalog().setMinTiles(16);
    analyst.run("CALL system.rebalance()");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  private static String planOf(String query) throws SQLException {
    return String.join("\n", analyst.run("EXPLAIN " + query));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Intersects(p.g, t.a) = true",
        "false <> ST_Covers(p.g, t.a)",
        "ST_Intersects(p.g, t.a) IS TRUE",
        "ST_Intersects(p.g, t.a)::int = 1",
        "coalesce(ST_DWithin(p.g, t.a, 0.1), false)",
        "CASE WHEN ST_Contains(p.g, t.a) THEN 'yes' ELSE 'no' END = 'yes'",
        "(ST_Intersects(p.g, t.a) AND t.kind > p.kind) = true",
        "NOT ST_Disjoint(p.g, t.a)",
        "ST_Disjoint(p.g, t.a) IS FALSE",
        "NOT (ST_Distance(p.g, t.a) > 0.125 OR t.kind = p.kind)",
        "ST_Distance(p.g, t.a) = 0",
        "ST_Distance(p.g, t.a) * 111 <= 13.875",
        "ST_Distance(p.g::geography, t.a::geography) / 1000 < 9",
        "round(ST_Distance(p.g, t.a)::numeric, 1) <= 0.1",
        "ST_DistanceSphere(ST_Centroid(p.g), t.a)::int <= 13899",
        "ST_DFullyWithin(p.g, t.a, 0.3)",
        "ST_DFullyWithin(p.g, t.a, p.kind / 10.0 - 0.1)",
        "ST_MaxDistance(p.g, t.a) < 0.3",
        "ST_HausdorffDistance(p.g, t.a) < 0.3",
        "ST_Intersects(p.g, t.a) OR ST_Intersects(p.g, t.b)",
        "ST_DWithin(p.g, t.a, 0.1) OR ST_DWithin(p.g, t.b, 0.2) OR p.id = t.id",
        "ST_Covers(p.g::geography, t.a::geography) OR ST_Intersects(p.g::geography, t.a::geography)",
        "t.kind < 5 AND (ST_Intersects(p.g, t.a) AND p.kind = 1 OR ST_DWithin(p.g, t.b, 0.1) = true)",
        "ST_Equals(ST_Centroid(p.g), t.b) OR ST_Touches(p.g, t.a)",
        "t.kind <> 0 AND ST_MaxDistance(p.g, t.a) < 1.0 / t.kind",
        "t.kind <> 0 AND ST_DWithin(p.g, t.a, 0.2 / t.kind)",
        "p.kind <> 0 AND ST_Intersects(ST_Expand(p.g, 0.1 / p.kind), t.a) IS TRUE",
        "t.kind <> 0 AND ST_DWithin(p.g::geography, ST_Translate(t.a, 1 / t.kind, 0)::geography, 9)",
        "t.kind <> 0 AND p.id = 100 / t.kind OR ST_Intersects(p.g, t.a)",
        "t.kind <> 0 AND (100 / t.kind = p.id OR ST_Intersects(p.g, t.a))",
        "p.g IS NOT NULL AND ST_Intersects(p.g, t.a) AND 100 / (t.id - 134) > 0 OR ST_Within(t.b, p.g)"
      })
  void testConditionIsSearchedInEveryKindOfJoin(String condition) throws SQLException {
    for (String query : KINDS_OF_JOIN) {
      String searched = query.formatted(condition);
      assertThat(analyst.run(searched))
          .as(searched)
          .isNotEmpty()
          .isEqualTo(analyst.run(query.formatted(PLAIN.formatted(condition))));
      assertThat(planOf(searched)).contains("spatial join").doesNotContain("every pair");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trip t JOIN plot p ON ST_DWithin(p.g, t.a, 0.2)",
        "trip t LEFT JOIN plot p ON ST_Intersects(p.g, t.a)",
        "trip t, LATERAL (" + NEAREST + ") p"
      })
  void testWindowFromASubqueryIsAppliedToItsScan(String from) throws SQLException {
    String query = "SELECT t.id, p.id FROM " + from + " WHERE %s ORDER BY 1, 2";
    String window = "ST_DWithin(t.a, (SELECT g FROM plot WHERE id = %d), 0.4)";
    for (int id : List.of(12, -1)) {
      assertThat(analyst.run(query.formatted(window.formatted(id))))
          .isEqualTo(analyst.run(query.formatted(PLAIN.formatted(window.formatted(id)))))
          .matches(rows -> rows.isEmpty() == (id < 0));
    }
    assertThat(planOf(query.formatted(window.formatted(12))))
        .containsPattern(
            "Semi spatial join on st_dwithin.*\\n( +[A-Z].*\\n)* +-> (Index s|S)can trip");
  }

  /** Each trip lies under many zones, whose dates it is compared with. */
  @Test
  void testComparisonsWithManyShapesAreAggregatedAsPairsAre() throws SQLException {
    analyst.run(
        """
        CREATE TABLE visit AS SELECT nullif(i % 9, 4) AS kind, date '2020-01-01' + nullif(i * 7 % 30, 3) AS day,
          ST_Point(i % 100 / 100.0, i / 100 / 100.0) AS g FROM generate_series(0, 9999) i;
        CREATE TABLE zone AS SELECT date '2020-01-01' + nullif(i * 3 % 20, 6) AS day,
          ST_Expand(ST_Point(i / 50.0, 0.5), 0.4) AS g FROM generate_series(0, 49) i""");
    for (String condition :
        List.of(
            "v.day > z.day",
            "v.day <= z.day",
            "z.day = v.day",
            "z.day BETWEEN v.day - 5 AND v.day")) {
      for (String calls :
          List.of(
              "min(v.day - z.day), max(z.day)",
              "min(z.day - v.day), max(v.day - z.day)",
              "min(z.day), max(z.day)",
              "avg(v.kind), count(DISTINCT v.day)")) {
        String query =
            "SELECT v.kind, count(*), %s FROM visit v JOIN zone z ON ST_Intersects(z.g, v.g) AND %s GROUP BY 1 ORDER BY 1";
        assertThat(analyst.run(query.formatted(calls, condition)))
            .as("%s: %s", calls, condition)
            .isNotEmpty()
            .isEqualTo(analyst.run(query.formatted(calls, PLAIN.formatted(condition))));
      }
    }
  }

  /** These are true of pairs that lie far apart, or where the predicate is NULL. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Intersects(p.g, t.a) IS NOT FALSE",
        "coalesce(ST_Intersects(p.g, t.a), true)",
        "ST_Disjoint(p.g, t.a) IS NOT TRUE",
        "CASE WHEN ST_Disjoint(p.g, t.a) THEN 0 ELSE 1 END = 1",
        "ST_Distance(p.g, t.a) * -2 < 1",
        "1 / (ST_Distance(p.g, t.a) + 1) < 0.5",
        "round(ST_Distance(p.g, t.a)::numeric, -1) < 1",
        "(ST_Distance(p.g, t.a) * 10)::int / 20 < 1",
        "t.a IS NULL OR ST_Intersects(p.g, t.a)"
      })
  void testWeakerConditionKeepsAllItsPairs(String condition) throws SQLException {
    String query = "SELECT count(*), sum(p.id * t.id) FROM plot p JOIN trip t ON ";
    assertThat(analyst.run(query + condition))
        .isEqualTo(analyst.run(query + PLAIN.formatted(condition)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t.kind = 0 OR p.id = 100 / t.kind OR ST_Intersects(p.g, t.a)",
        "p.kind = 0 OR ST_DWithin(p.g, t.a, 0.1 / p.kind)",
        "t.kind <> 0 AND (100 / t.kind > 60 OR ST_Intersects(p.g, t.a))",
        "t.kind <> 0 AND (p.id = 100 / t.kind) IS TRUE"
      })
  void testEarlierTermKeepsALaterOneFromFailing(String condition) throws SQLException {
    for (String query : KINDS_OF_JOIN) {
      assertThat(analyst.run(query.formatted(condition)))
          .as(query)
          .isEqualTo(analyst.run(query.formatted(PLAIN.formatted(condition))));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.zone = b.zone AND ST_Distance(a.g::geography, b.g::geography) / 1000 < 15",
        "ST_SRID(a.g) = ST_SRID(b.g) AND ST_Distance(a.g::geography, b.g::geography) / 1000 < 15",
        "a.zone = b.zone AND ST_DistanceSphere(a.g, b.g) / 1000 < 15",
        "a.zone = b.zone AND ST_MaxDistance(a.g, b.g) < a.zone / 10.0 + b.zone / 9.0",
        "a.zone = 1 OR b.zone = 1 OR ST_DWithin(a.g, b.g, 0.2)"
      })
  void testShapesOfOtherSystemsAreNotCompared(String condition) throws SQLException {
    String query = "SELECT count(*), sum(a.id * b.id) FROM survey a LEFT JOIN survey b ON ";
    assertThat(analyst.run(query + condition))
        .isEqualTo(analyst.run(query + PLAIN.formatted(condition)));
  }

  /** The policy makes its table a computed side, which is then nested below a stored one. */
  @Test
  void testChainOfJoinsEndsInATableWhosePolicyHasASubquery() throws SQLException {
    analyst.run(
        """
        CREATE TABLE nest AS TABLE trip; ALTER TABLE nest ENABLE ROW LEVEL SECURITY;
        CREATE POLICY known ON nest USING (EXISTS (SELECT FROM plot p WHERE p.kind = nest.kind AND p.kind > 0));
        CREATE TABLE perch AS TABLE trip; ALTER TABLE perch ENABLE ROW LEVEL SECURITY;
        CREATE POLICY known ON perch USING (kind > 0)""");
    analyst.run("CREATE ROLE visitor");
    analyst.run("GRANT SELECT ON nest, perch, plot TO visitor");
    String query =
        """
        SELECT id FROM perch s WHERE EXISTS (SELECT FROM plot p WHERE ST_Intersects(s.a, p.g)
          AND NOT EXISTS (SELECT FROM nest t WHERE %s)) ORDER BY 1""";
    String condition = "ST_DWithin(p.g, t.b, 0.01) AND t.id < 200";
    try (SqlClient visitor = new SqlClient(cluster.connect())) {
      visitor.run("SET ROLE visitor");
      assertThat(visitor.run(query.formatted(condition)))
          .isNotEmpty()
          .isEqualTo(visitor.run(query.formatted(PLAIN.formatted(condition))));
    }
  }

  @Test
  void testScaledDistanceFromAConstantIsAWindow() throws SQLException {
    String condition = "ST_Distance(a::geography, 'POINT(1 51)') / 1000 <= 30";
    String query = "SELECT id FROM trip WHERE %s ORDER BY 1";
    assertThat(analyst.run(query.formatted(condition)))
        .isNotEmpty()
        .isEqualTo(analyst.run(query.formatted(PLAIN.formatted(condition))));
    assertThat(planOf(query.formatted(condition))).contains("spatial join");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ", LATERAL (SELECT p.id FROM plot p ORDER BY @, p.id OFFSET 1 LIMIT 2) n",
        "LEFT JOIN LATERAL (SELECT p.id FROM plot p WHERE p.kind = t.kind ORDER BY @, p.id OFFSET 3 LIMIT 9) n ON true",
        ", LATERAL (SELECT p.id, row_number() OVER (ORDER BY @, p.id) FROM plot p ORDER BY @, p.id LIMIT 3) n",
        ", LATERAL (SELECT p.id, rank() OVER (ORDER BY @) FROM plot p ORDER BY @, p.id LIMIT 3 OFFSET 1) n",
        ", LATERAL (SELECT p.id, row_number() OVER (ORDER BY @, p.id) AS k FROM plot p ORDER BY k LIMIT 2) n",
        "LEFT JOIN LATERAL (SELECT p.id, dense_rank() OVER (ORDER BY @) FROM plot p WHERE p.kind = t.kind ORDER BY @, p.id LIMIT 2) n ON true",
        ", LATERAL (SELECT p.id FROM plot p WHERE p.kind > 1 ORDER BY @, p.id DESC LIMIT 2) n"
      })
  void testNearestRowsAreSearched(String lateral) throws SQLException {
    String query = "SELECT t.id, n.* FROM trip t " + lateral + " ORDER BY 1, 2";
    String searched = query.replace("@", "p.g <-> t.a");
    assertThat(analyst.run(searched))
        .isEqualTo(analyst.run(query.replace("@", "(p.g <-> t.a) + 0")));
    assertThat(planOf(searched)).containsIgnoringCase("nearest");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FROM trip t JOIN plot p ON p.id = (@)                                            | JOIN
          FROM trip t, plot p WHERE (@) = p.id                                             | JOIN
          FROM plot p, trip t WHERE p.id = (@)                                             | JOIN
          FROM trip t LEFT JOIN plot p ON p.id = (@)                                       | LEFT JOIN
          FROM trip t LEFT JOIN (SELECT id, 1 / (id + 1) FROM plot) p ON p.id = (@)        | LEFT JOIN
          FROM trip t FULL JOIN plot p ON p.id = (@)                                       | FULL JOIN
          """)
  void testSubqueryOfOneSideIsAKey(String from, String kind) throws SQLException {
    String query = "SELECT t.id, p.id " + from.replace("@", NEAREST) + " ORDER BY 1, 2";
    String twin =
        "SELECT t.id, p.id FROM (SELECT id, (%s) AS k FROM trip t) t %s plot p ON p.id = k ORDER BY 1, 2";
    assertThat(analyst.run(query)).isEqualTo(analyst.run(twin.formatted(NEAREST, kind)));
    assertThat(planOf(query)).doesNotContain("every pair");
  }

  @Test
  void testLateralWindowIsNotJoinedBackByItsShape() throws SQLException {
    String lateral =
        """
        SELECT p.id, n.* FROM (TABLE plot UNION ALL TABLE plot) p,
          LATERAL (SELECT t.id, rank() OVER (PARTITION BY t.kind ORDER BY t.id) FROM trip t WHERE t.a && p.g) n ORDER BY 1, 2""";
    String joined =
        """
        SELECT p.id, t.id, rank() OVER (PARTITION BY p.id, copy, t.kind ORDER BY t.id)
        FROM plot p JOIN trip t ON t.a && p.g, generate_series(1, 2) copy ORDER BY 1, 2""";
    assertThat(analyst.run(lateral)).isNotEmpty().isEqualTo(analyst.run(joined));
    assertThat(planOf(lateral)).doesNotContain("is_not_distinct_from");
  }

  /** The last column fails for a row that the limit drops, so it shows which rows are computed. */
  @Test
  void testOutputColumnsAreComputedForTheKeptRowsAlone() throws SQLException {
    String query =
        """
        SELECT t.id, ST_AsText(t.a), upper(ST_GeoHash(t.b, 5)), p.id, (1.0 / (t.id - 10))::text
        FROM trip t JOIN plot p ON ST_Intersects(p.g, t.a) %s ORDER BY t.id DESC, p.id LIMIT 9 OFFSET 2""";
    assertThat(analyst.run(query.formatted("")))
        .hasSize(9)
        .isEqualTo(
            analyst.run(
                "SELECT * FROM (%s) q"
                        .formatted(
                            query
                                .formatted("WHERE t.id <> 10")
                                .replace("LIMIT 9 OFFSET 2", "OFFSET 2"))
                    + " LIMIT 9"));
  }

  @Test
  void testRowsThatAreOnlyCountedAreNotSorted() throws SQLException {
    String latest = " FROM (SELECT DISTINCT ON (kind) id FROM plot ORDER BY kind, id DESC) t";
    String totals = "SELECT count(*), sum(id)";

    assertThat(planOf(totals + latest)).doesNotContain("Sort by");
    assertThat(analyst.run(totals + latest))
        .isEqualTo(analyst.run(totals + " FROM (SELECT max(id) AS id FROM plot GROUP BY kind) t"));
    assertThat(planOf("SELECT array_agg(id)" + latest)).contains("Sort by");
    assertThat(analyst.run("SELECT sum(id) FROM (SELECT id FROM plot ORDER BY id DESC OFFSET 1) t"))
        .isEqualTo(analyst.run("SELECT sum(id) - max(id) FROM plot"));
  }

  @Test
  void testKeyOfUnknownSelectivityIsNotGivenUpForADerivedBound() throws SQLException {
    String query =
        "SELECT count(*) FROM trip t JOIN trip u ON %s AND ST_Distance(t.a, u.a) * 111 < 5";
    assertThat(planOf(query.formatted("t.id = u.id + 1"))).doesNotContain("spatial join");
  }

  @ParameterizedTest
  @CsvSource({
    "x.id = a.id AND x.kind = b.id AND y.id = x.id, false",
    "x.id = a.id AND y.id = x.kind AND y.kind = b.id, false",
    "x.id = a.id AND y.id = b.id, true"
  })
  void testDisjunctionIsExpandedUnlessOtherTablesConnectItsSides(String keys, boolean isExpanded)
      throws SQLException {
    String plan =
        planOf(
            "SELECT count(*) FROM trip a, trip b, plot x, plot y WHERE (ST_DWithin(a.a, b.a, 3) OR a.kind = b.kind) AND "
                + keys);
    assertThat(plan.contains("spatial join")).as(plan).isEqualTo(isExpanded);
  }

  @Test
  void testLongValuesDoNotTravelInPlaceOfShortOutputs() throws SQLException {
    analyst.run(
        "CREATE TABLE report AS SELECT i, repeat(md5(i::text), 250) AS body FROM generate_series(1, 2000) i");
    String query = "SELECT i, left(body, 9) FROM report ORDER BY i LIMIT 900";
    analyst.run(query);
    List<String> bytes =
        analyst.run("SELECT peak_memory_bytes FROM system.queries WHERE sql = '" + query + "'");
    assertThat(Long.parseLong(bytes.getFirst())).isLessThan(2_000_000L);
  }

  @Test
  void testJoinOfAllPairsOfLargeTablesGivesANotice() throws SQLException {
    analyst.run(
        "CREATE TABLE mast AS SELECT i, ST_Point(i, i) AS g FROM generate_series(1, 11000) i");
    String query = "SELECT 1 FROM mast a JOIN mast b ON %s LIMIT 1";
    assertThat(planOf(query.formatted("ST_Disjoint(a.g, b.g)"))).contains("every pair");
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(query.formatted("ST_Disjoint(a.g, b.g)"));
      assertThat((Throwable) statement.getWarnings()).hasMessageContaining("every pair");
      for (String searched :
          List.of("a.i = b.i", "a.g && b.g", "a.i = b.i AND a.i < (SELECT avg(i) FROM mast)")) {
        statement.execute(query.formatted(searched));
        assertThat((Throwable) statement.getWarnings()).isNull();
      }
    }
  }
}
