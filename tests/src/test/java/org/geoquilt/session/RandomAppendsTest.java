package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Tables that got their columns at different times are appended to one, while another transaction
 * stays open. Whatever commits, each row must keep its values.
 */
@Tag("slow")
class RandomAppendsTest {
  private static final int COLUMNS = 3;
  private static final List<String> BYSTANDERS =
      List.of(
          "COMMENT ON TABLE target IS 'round %d'",
          "COMMENT ON COLUMN target.id IS 'round %d'",
          "CREATE INDEX index_%d ON target (id)",
          "DELETE FROM target WHERE id = -%d");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void testAppendedRowsKeepTheirAddedColumns() throws SQLException {
    try (TestCluster cluster = new TestCluster(2);
        SqlClient loader = new SqlClient(cluster.connect());
        SqlClient other = new SqlClient(cluster.connect())) {
      for (int trial = 0; trial < briefOrFull(10, 30); trial++) {
        List<String> expected = new ArrayList<>(create(loader, "target", 0));
        for (int round = 1; round <= 3; round++) {
          expected.addAll(create(loader, "source", 10 * round));
          other.run("BEGIN; " + BYSTANDERS.get(random.nextInt(BYSTANDERS.size())).formatted(round));
          loader.run("CALL system.append('source', 'target')");
          try {
            other.run("COMMIT");
          } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("40001");
          }
          assertThat(loader.run("SELECT * FROM target ORDER BY id")).isEqualTo(expected);
        }
        loader.run("DROP TABLE target");
      }
    }
  }

  /** Makes a table with a row from before each column that it adds, and one from after. */
  private List<String> create(SqlClient client, String name, int firstId) throws SQLException {
    client.run("CREATE TABLE " + name + " (id int)");
    List<String> rows = new ArrayList<>();
    int original = random.nextInt(COLUMNS + 1);
    for (int width = 0; width <= COLUMNS; width++) {
      if (width >= original) {
        int id = firstId + width;
        client.run("INSERT INTO %s VALUES (%d%s)".formatted(name, id, (", " + id).repeat(width)));
        rows.add(id + ("|" + id).repeat(width) + "|-1".repeat(COLUMNS - width));
      }
      if (width < COLUMNS) {
        client.run(
            "ALTER TABLE %1$s ADD c%2$d int DEFAULT -1; ALTER TABLE %1$s ALTER c%2$d DROP DEFAULT"
                .formatted(name, width));
      }
    }
    return rows;
  }
}
