package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An imported snapshot never turns a temporary table's name into a lasting one's, or back. */
class ImportedSnapshotNamesTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(1);

  @AutoClose private SqlClient exporter;
  @AutoClose private SqlClient importer;

  @BeforeEach
  void connect() throws SQLException {
    exporter = new SqlClient(CLUSTER.connect());
    importer = new SqlClient(CLUSTER.connect());
    exporter.run("DROP TABLE IF EXISTS results; CREATE TABLE results AS SELECT 1 AS id");
  }

  /** Exports a snapshot, and returns the statements that import it. */
  private String export() throws SQLException {
    String begin = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    exporter.run(begin);
    String name = exporter.run("SELECT pg_export_snapshot()").getFirst();
    return begin + "; SET TRANSACTION SNAPSHOT '" + name + "'";
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT 1, CREATE TEMP TABLE results (id int)",
    "CREATE TEMP TABLE other (id int), CREATE TEMP VIEW results AS SELECT 2",
    "CREATE TEMP TABLE other (id int), ALTER TABLE other RENAME TO results",
    "CREATE TEMP TABLE results (id int), DROP TABLE results"
  })
  void testImportThatWouldChangeWhatNameMeansIsRefused(String before, String after)
      throws SQLException {
    importer.run(before);
    String importing = export();
    importer.run(after);
    assertThat(importer.failure(importing)).isEqualTo("0A000");
  }

  @Test
  void testOtherTemporaryTablesDoNotStopTheImport() throws SQLException {
    importer.run("CREATE TEMP TABLE results (id int)");
    String importing = export();
    importer.run("CREATE TEMP TABLE scratch (id int)");
    importer.run(importing + "; TRUNCATE results; COMMIT");
    assertThat(importer.run("TABLE public.results")).containsExactly("1");
  }
}
