package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/**
 * Checks that the totals which workers keep for a repeated join never cross from one policy to
 * another.
 */
class PolicyRollupsTest {
  private static final int POINTS = 40_000;

  @Test
  void testEachRoleGetsTheTotalsOfItsOwnRows() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run(
          "CREATE ROLE above_0 IN ROLE reader BYPASSRLS; CREATE ROLE above_20 IN ROLE reader; CREATE ROLE above_300 IN ROLE reader");
      sql.run(
          """
          CREATE TABLE seen AS SELECT i AS id, i %% 1999 AS species, i %% 97 AS day, ST_Point(i %% 200, i / 200) AS geom FROM generate_series(1, %d) i;
          CREATE TABLE areas AS SELECT 1 AS id, ST_MakeEnvelope(-1, -1, 99.5, 300) AS geom;
          ALTER TABLE seen ENABLE ROW LEVEL SECURITY;
          CREATE POLICY few ON seen TO above_20 USING (species >= 20);
          CREATE POLICY many ON seen TO above_300 USING (species >= 300)
          """
              .formatted(POINTS));
      for (int day = 0; day < 24; day++) {
        sql.run("RESET ROLE; DELETE FROM seen WHERE id <= " + 2 * day);
        for (int least : List.of(0, 20, 300)) {
          sql.run("SET ROLE above_" + least);
          assertThat(
                  sql.run(
                      "SELECT count(*), sum(species) FROM seen s JOIN areas a ON ST_Intersects(s.geom, a.geom) WHERE day > "
                          + day
                          + " GROUP BY a.id"))
              .containsExactly(expected(day, least));
        }
      }
    }
  }

  private static String expected(int day, int leastSpecies) {
    IntSummaryStatistics species =
        IntStream.rangeClosed(2 * day + 1, POINTS)
            .filter(i -> i % 200 < 100 && i % 97 > day)
            .map(i -> i % 1999)
            .filter(each -> each >= leastSpecies)
            .summaryStatistics();
    return species.getCount() + "|" + species.getSum();
  }
}
