package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders that PostgreSQL keeps under some of its plans, and Geoquilt under all. */
@Tag("slow")
class RowOrderTest {
  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(5);
    analyst = new SqlClient(cluster.connect());
    analyst.run(Transcript.tables());
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT array_agg(kind) FROM unnest(ARRAY[5, 1, 3]) i JOIN spots ON id = i; {fox,owl,elk}
          SELECT array_agg(kind) FROM spots JOIN unnest(ARRAY[5, 1, 3]) i ON id = i; {fox,owl,elk}
          SELECT array_agg(kind) FROM spots JOIN (VALUES (5), (1), (3)) v(id) USING (id); {fox,owl,elk}
          SELECT array_agg(value) FROM (VALUES (5), (2), (1)) v(k) LEFT JOIN c USING (k); {3,NULL,1}
          SELECT array_agg(value) FROM c RIGHT JOIN (VALUES (5), (2), (1)) v(k) USING (k); {3,NULL,1}
          SELECT array_agg(x) FROM (SELECT k, generate_series(k + 1, k, -1) x FROM b) s GROUP BY k ORDER BY k; {2,1} {3,2,3,2} {5,4}
          SELECT array_agg(id) FROM (SELECT DISTINCT ON (kind) id FROM spots ORDER BY kind DESC) s; {1,5,3}
          SELECT x, lag(x) OVER () FROM (VALUES (9), (1), (7)) v(x) LEFT JOIN b ON id = x; 9| 1|9 7|1
          SELECT x FROM (VALUES (9), (1), (8), (2)) v(x) LEFT JOIN b ON id = x LIMIT 3; 9 1 8
          SELECT x, (SELECT max(k) FROM b WHERE id = x) FROM unnest(ARRAY[9, 1, 8, 2]) x; 9| 1|1 8| 2|2
          SELECT z, l.id FROM (SELECT id z, geom FROM zones ORDER BY id DESC) s, LATERAL (SELECT id FROM spots WHERE ST_Intersects(geom, s.geom) ORDER BY id DESC LIMIT 2) l; 3|4 2|3 2|2 1|7 1|3
          WITH RECURSIVE r(n) AS (SELECT 3 UNION SELECT 1 FROM r) SELECT array_agg(n) FROM a JOIN r ON id = n; {3,1}
          WITH s AS MATERIALIZED (SELECT x, (SELECT max(k) FROM b WHERE id = x) FROM unnest(ARRAY[9, 1]) x) TABLE s; 9| 1|1
          SELECT x, id FROM (SELECT 3 x UNION ALL SELECT 2) v, LATERAL (SELECT id FROM unnest(ARRAY[1, 0]) id WHERE id < x) l; 3|1 3|0 2|1 2|0
          SELECT j FROM generate_series(1, 100000000000) i, generate_series(i, 1, -1) j LIMIT 3; 1 2 1
          """)
  void theOrderIsKept(String query, String rows) throws SQLException {
    assertThat(String.join(" ", analyst.run(query))).isEqualTo(rows);
  }

  @Test
  void aTableGivesItsRowsAsTheyWereLoadedWhereverTheyLie() throws SQLException {
    String fixes =
        "SELECT i, ST_Point(i * 37 % 101, i * 53 % 83) FROM generate_series(FIRST, FIRST + 499) i";
    analyst.run("CREATE TABLE track (id int, geom geometry)");
    analyst.run("INSERT INTO track " + fixes.replace("FIRST", "1"));
    analyst.run("INSERT INTO track " + fixes.replace("FIRST", "501"));
    for (int tiles : new int[] {1, 64}) {
      cluster.catalog().setMinTiles(tiles);
      analyst.run("CALL system.rebalance()");
      assertTrackIsInOrder();
    }
    for (String rewrite :
        List.of(
            "ALTER TABLE track ADD speed int DEFAULT 1",
            "UPDATE track SET geom = ST_Translate(geom, 1, 1)",
            "UPDATE track SET speed = 2 FROM generate_series(1, 2)")) {
      analyst.run(rewrite);
      assertTrackIsInOrder();
    }
  }

  private static void assertTrackIsInOrder() throws SQLException {
    assertThat(
            analyst.run(
                """
          SELECT ST_OrderingEquals(ST_MakeLine(geom), ST_MakeLine(geom ORDER BY id)), bool_and(n = id)
          FROM (SELECT *, row_number() OVER () n FROM track) t"""))
        .containsExactly("t|t");
  }
}
