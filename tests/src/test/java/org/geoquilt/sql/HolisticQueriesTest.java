package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Postgis;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whichever way a large group is divided, the answer is that of computing it in one place. */
class HolisticQueriesTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 3);

  /** The low ones force the rewrites for large tables, and windows over ranges. */
  private static final List<Integer> GATHER_ROWS = List.of(0, 20, 1 << 18);

  @Test
  @Tag("slow")
  void dividedAndUndividedAgree() throws SQLException {
    try (TestCluster cluster = new TestCluster(4);
        SqlClient reference = new SqlClient(cluster.connect());
        SqlClient analyst = new SqlClient(cluster.connect())) {
      HolisticQueries queries = new HolisticQueries(FIRST_SEED);
      load(cluster, analyst, queries.tables());
      compare(FIRST_SEED, queries, 60, GATHER_ROWS.subList(0, 1), reference, analyst);
      Map.of(
              "percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM spots",
              "bounds_of_percentile",
              "percentile_disc(0.5) WITHIN GROUP (ORDER BY k) FROM spots",
              "bounds_of_percentile",
              "ST_ClusterDBSCAN(g, 1, 2) OVER () FROM spots",
              "cluster_in_cell",
              "ST_Area(ST_Union(g)) FROM patches",
              "array_agg",
              "rank() OVER (PARTITION BY k > 6 ORDER BY v) FROM spots",
              "partition by ranges")
          .forEach((query, step) -> assertThat(explained(analyst, query)).contains(step));

      analyst.run(
          """
          CREATE TABLE nests AS SELECT i % 20 AS species, ST_Point(i % 97, i % 89) AS g FROM generate_series(1, 4000) i;
          ANALYZE nests; SET geoquilt.gather_rows = 1000""");
      String clusters = "ST_ClusterDBSCAN(g, 1, 2) OVER () FROM nests WHERE ";
      assertThat(explained(analyst, clusters + "species = 3"))
          .as("where statistics say that the points are few")
          .doesNotContain("cluster_in_cell");
      assertThat(explained(analyst, clusters + "species / 20 = 0"))
          .as("where that is only a guess")
          .contains("cluster_in_cell");
    }
  }

  @Test
  @Tag("peers")
  void allAgreeWithPostgis() throws SQLException {
    try (Postgis postgis = new Postgis();
        TestCluster cluster = new TestCluster(5);
        SqlClient reference = new SqlClient(postgis.connect());
        SqlClient analyst = new SqlClient(cluster.connect())) {
      for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
        HolisticQueries queries = new HolisticQueries(seed);
        String tables = queries.tables();
        reference.run(tables);
        load(cluster, analyst, tables);
        compare(seed, queries, 60, GATHER_ROWS, reference, analyst);
      }
    }
  }

  private static String explained(SqlClient analyst, String query) {
    try {
      return analyst.run("EXPLAIN ANALYZE SELECT " + query).toString();
    } catch (SQLException failure) {
      throw new AssertionError(query, failure);
    }
  }

  private static void load(TestCluster cluster, SqlClient analyst, String tables)
      throws SQLException {
    analyst.run(tables);
    cluster.catalog().setMinTiles(32);
    analyst.run("CALL system.rebalance()");
  }

  private static void compare(
      int seed,
      HolisticQueries queries,
      int count,
      List<Integer> limits,
      SqlClient reference,
      SqlClient analyst)
      throws SQLException {
    SoftAssertions all = new SoftAssertions();
    for (int i = 0; i < count; i++) {
      String query = queries.next();
      List<String> expected = reference.run(query);
      for (int limit : limits) {
        analyst.run("SET geoquilt.gather_rows = " + limit);
        Multiset<String> answer = HashMultiset.create(analyst.run(query));
        Multiset<String> wanted = HashMultiset.create(expected);
        all.assertThat(firstFew(Multisets.difference(answer, wanted)))
            .as("seed %d, gather_rows %d: %s", seed, limit, query)
            .isEqualTo(firstFew(Multisets.difference(wanted, answer)));
      }
    }
    all.assertAll();
  }

  private static List<String> firstFew(Multiset<String> rows) {
    return rows.stream().sorted().limit(3).toList();
  }
}
