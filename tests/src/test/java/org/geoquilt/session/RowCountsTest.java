package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import java.sql.SQLException;
import java.util.SplittableRandom;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's count of a table equals its rows, and no conflict depends on that. */
class RowCountsTest {
  private static final TestCluster CLUSTER = new TestCluster(2);

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void testCountEqualsTheRowsAfterAnyWritesBesideATruncation() throws SQLException {
    SplittableRandom random = new SplittableRandom(1);
    try (SqlClient ann = new SqlClient(CLUSTER.connect());
        SqlClient bob = new SqlClient(CLUSTER.connect())) {
      create(ann, "target", 10);
      for (int round = 0; round < briefOrFull(10, 60); round++) {
        create(ann, "source", random.nextInt(20));
        change(ann, "source", random);
        boolean truncates = random.nextInt(3) > 0;
        bob.run(truncates ? "BEGIN; TRUNCATE target" : "BEGIN; DELETE FROM target WHERE id = 3");
        ann.run("CALL system.append('source', 'target')");
        ann.run("INSERT INTO target SELECT generate_series(1, %d)".formatted(random.nextInt(3)));
        bob.run(random.nextBoolean() ? "COMMIT" : "INSERT INTO target VALUES (7); COMMIT");
        change(ann, "target", random);

        assertThat(ann.run("SELECT count(*) FROM target")).containsExactly("" + count("target"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void testWrongCountNeitherHidesNorInventsAConflict(int excess) throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect());
        SqlClient bob = new SqlClient(CLUSTER.connect())) {
      create(ann, "nests", 100);
      spoilCount("nests", excess);
      // The query makes it a load that commits alone.
      String block =
          "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE nests SET seen = 0 WHERE id % 2 = 0;"
              + " SELECT count(*) FROM nests";

      ann.run(block);
      bob.run("UPDATE nests SET seen = 0 WHERE id % 2 = 1");
      ann.run("COMMIT");

      ann.run(block);
      bob.run("UPDATE nests SET seen = 10 WHERE id = 1");
      assertThat(ann.failure("UPDATE nests SET seen = 100 WHERE id = 1; COMMIT"))
          .isEqualTo("40001");
      assertThat(bob.run("SELECT seen FROM nests WHERE id = 1")).containsExactly("10");
      ann.run("ROLLBACK; DROP TABLE nests");
    }
  }

  /** The catalog is made to look like one of an earlier release, and the gateway starts again. */
  @Test
  void testWrongCountIsCorrectedAfterAnUpgrade() throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect())) {
      create(ann, "spoilt", 100);
    }
    spoilCount("spoilt", 3);
    CLUSTER.catalog().putNote("row-counts-proved", 0);
    CLUSTER.kill("coordinator-1");
    CLUSTER.start("coordinator-1");

    TestCluster.await(() -> CLUSTER.catalog().note("row-counts-proved").orElseThrow() == 1);
    assertThat(count("spoilt")).isEqualTo(100);
  }

  private static void create(SqlClient client, String table, int rows) throws SQLException {
    client.run(
        "CREATE TABLE %s AS SELECT id, 0 AS seen, ST_Point(id, 0) AS geom FROM generate_series(1, %d) id"
            .formatted(table, rows));
  }

  private static void change(SqlClient client, String table, SplittableRandom random)
      throws SQLException {
    String statement =
        random.nextBoolean() ? "DELETE FROM " + table : "UPDATE " + table + " SET seen = 1";
    client.run(statement + " WHERE id % 5 = " + random.nextInt(7));
  }

  private static long count(String table) {
    try (SnapshotPin pin = CLUSTER.catalog().pin()) {
      return pin.snapshot().table(table).orElseThrow().rows();
    }
  }

  private static void spoilCount(String name, int excess) {
    try (Lease write = CLUSTER.catalog().openWrite()) {
      CLUSTER
          .catalog()
          .update(
              write,
              head -> {
                Table table = head.table(name).orElseThrow();
                return new CatalogChange(
                    head.withTable(
                        table.withCommitted(table.committed().withCount(table.rows() + excess))));
              });
    }
  }
}
