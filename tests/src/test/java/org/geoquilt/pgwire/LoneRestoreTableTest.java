package org.geoquilt.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

/** Checks that a lone {@code system.restore_table} removes no load that commits while it runs. */
class LoneRestoreTableTest {
  @Test
  void testRestoreIsNotRunAgainAfterAConflict() throws Exception {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient feed = new SqlClient(cluster.connect());
        BareClient owner = new BareClient(cluster.url(1))) {
      feed.run("CREATE TABLE t AS SELECT 1 AS id, 'mere' AS note");
      String good = feed.run("SELECT version FROM system.history").getFirst();
      feed.run("ALTER TABLE t DROP note");

      // The call commits at its Sync, which is held back.
      owner.open("", "CALL system.restore_table('t', " + good + ")").execute("").flush();
      feed.run("INSERT INTO t VALUES (2)");
      assertThat(owner.sync()).containsExactly("40001");
      assertThat(feed.run("SELECT id FROM t ORDER BY 1")).containsExactly("1", "2");
    }
  }
}
