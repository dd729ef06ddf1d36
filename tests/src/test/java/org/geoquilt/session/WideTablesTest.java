package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** The memory that a table's rows take on their way out does not grow with its columns. */
class WideTablesTest {
  private static final int COLUMNS = 1600;
  private static final int ROWS = 2000;
  private static final int MOST_VALUES = 1 << 18;

  @Test
  void testBlocksOfABackupAndOfASortedExportHaveFewValues() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run(
          IntStream.range(0, COLUMNS)
              .mapToObj(number -> "c" + number + " int")
              .collect(Collectors.joining(", ", "CREATE TABLE census (", ")")));
      sql.run("INSERT INTO census (c0) SELECT generate_series(1, " + ROWS + ")");
      for (String copy :
          List.of(
              "COPY census TO STDOUT (FORMAT backup_columns)",
              "COPY (TABLE census ORDER BY c0) TO STDOUT (FORMAT columns)")) {
        CopyOut out = sql.connection().unwrap(PGConnection.class).getCopyAPI().copyOut(copy);
        List<Integer> sizes = new ArrayList<>();
        for (byte[] block = out.readFromCopy(); block != null; block = out.readFromCopy()) {
          sizes.add(ColumnBlock.rowsOf(block));
        }
        assertThat(sizes).as(copy).allMatch(rows -> rows * COLUMNS <= MOST_VALUES);
        assertThat(sizes.stream().mapToInt(rows -> rows).sum()).isEqualTo(ROWS);
      }
    }
  }
}
