package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.plan.RowIds;
import org.geoquilt.session.SqlClient;
import org.geoquilt.storage.write.RowIdSpace;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every commit takes an id from one counter, and row ids are made from those. */
@Tag("slow")
class AgedIdsTest {
  private static final long TEN_YEARS_OF_COMMITS = 10 * 365 * 86_400_000L;

  @Test
  void testWritesKeepTheirRowsAndOrderAsTheIdsGrow() throws SQLException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CREATE TABLE t (n bigint, changes int)");
      long rows = 0;
      for (long id :
          new long[] {
            (1L << 31) - 2, RowIdSpace.BORDER - 6, (1L << 35) - 2, 3 * TEN_YEARS_OF_COMMITS
          }) {
        cluster.catalog().newIds(id - cluster.catalog().newId() - 1);
        client.run("INSERT INTO t VALUES (%d, 0), (%d, 0)".formatted(rows + 1, rows + 2));
        client.run("SET geoquilt.small_write_rows = 0");
        client.run("INSERT INTO t SELECT n + 2, 0 FROM t WHERE n > %d ORDER BY n".formatted(rows));
        client.run("UPDATE t SET changes = changes + 1 WHERE n > " + rows);
        client.run("RESET geoquilt.small_write_rows");
        client.run("INSERT INTO t VALUES (-1, 0)");
        client.run("DELETE FROM t WHERE n = -1");
        rows += 4;

        assertThat(client.run("SELECT count(*) FROM t WHERE changes = 1"))
            .containsExactly(Long.toString(rows));
        assertThat(client.run("SELECT array_agg(n) = array_agg(n ORDER BY n) FROM t"))
            .containsExactly("t");
      }
    }
  }

  @Test
  void testWriteOnWorkersTakesRowIdsByItsSize() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CREATE TABLE t AS SELECT 1 AS n; SET geoquilt.small_write_rows = 0");
      cluster.catalog().newIds(TEN_YEARS_OF_COMMITS);
      long before = RowIdSpace.first(cluster.catalog().newId());
      client.run("INSERT INTO t SELECT 2 FROM t");
      assertThat(RowIdSpace.first(cluster.catalog().newId()) - before)
          .isLessThan(16 * RowIds.MIN_RANGE);

      // The optimizer cannot foresee so many rows, so the first attempt runs out of ids.
      long rows = RowIds.MIN_RANGE + 10;
      client.run(
          "INSERT INTO t SELECT 3 FROM t, generate_series(n, %d) WHERE n = 1".formatted(rows));
      assertThat(RowIdSpace.first(cluster.catalog().newId()) - before)
          .isGreaterThan(RowIds.MAX_RANGE);
      assertThat(client.run("SELECT count(*) FROM t WHERE n = 3"))
          .containsExactly(Long.toString(rows));
    }
  }

  @Test
  void testLoadOfMoreRowsThanOneBlockGivesNoIdTwice() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CREATE TABLE t (n int)");
      cluster.catalog().newIds(TEN_YEARS_OF_COMMITS);
      int rows = (int) RowIdSpace.size(TEN_YEARS_OF_COMMITS) + 10;

      client.copy("t", "1\n".repeat(rows));
      client.run("INSERT INTO t VALUES (2), (2)");
      // Deletions go by row id, so they would take the rows that shared one.
      client.run("DELETE FROM t WHERE n = 2");

      assertThat(client.run("SELECT sum(n) FROM t")).containsExactly(Integer.toString(rows));
    }
  }
}
