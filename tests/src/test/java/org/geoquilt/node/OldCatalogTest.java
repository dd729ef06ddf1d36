package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Lineage;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what nodes do when the coordinators come back on an old disk. */
@Tag("slow")
class OldCatalogTest {
  private static List<String> run(TestCluster cluster, String statement) throws SQLException {
    try (SqlClient sql = new SqlClient(cluster.connect())) {
      return sql.run(statement);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testDiskFromBeforeOtherRecoveriesIsAcceptedOnlyWhenForced(int recoveries) throws Exception {
    try (TestCluster cluster = new TestCluster(1, 1)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      run(cluster, "CREATE TABLE plots AS SELECT 1 AS id");
      cluster.kill("worker-1");
      copies.kill(1);
      copies.keep("old", 1);
      copies.keep("again", 1);
      for (int round = 0; round < recoveries; round++) {
        copies.force(1);
        cluster.start("worker-1");
        run(cluster, "INSERT INTO plots VALUES (2); CREATE TABLE lost" + round + " AS SELECT 2");
        cluster.kill("worker-1");
        copies.kill(1);
      }
      copies.restore("old", 1);
      copies.force(1);
      copies.kill(1);
      copies.start(1);
      assertThatThrownBy(() -> cluster.start("worker-1")).hasMessageContaining("went back");
      cluster.kill("worker-1");
      copies.kill(1);
      copies.restore("again", 1);

      copies.force(1);
      cluster.start("worker-1");

      run(cluster, "INSERT INTO plots VALUES (3); CREATE TABLE later AS SELECT 3");
      assertThat(run(cluster, "TABLE plots UNION ALL TABLE later ORDER BY 1"))
          .containsExactly("1", "3", "3");
    }
  }

  /** ZooKeeper's servers refuse a session that has seen a later transaction than they have. */
  @Test
  void testConnectedNodeGetsToReadTheOldCatalog() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 0)) {
      CatalogCopies copies = new CatalogCopies(cluster);
      copies.kill(1);
      copies.keep("old", 1);
      for (int start = 0; start < 2; start++) {
        copies.start(1);
        copies.kill(1);
      }
      copies.start(1);
      try (Catalog catalog = new Catalog(copies.connect(1))) {
        for (int write = 0; write < 2000; write++) {
          catalog.mark();
        }
        Lineage seen = catalog.lineage().orElseThrow();
        copies.kill(1);
        copies.restore("old", 1);
        copies.start(1);

        TestCluster.await(catalog::isConnected);

        assertThat(catalog.lineage().orElseThrow().conflictWith(seen))
            .get()
            .asString()
            .contains("went back");
      }
    }
  }
}
