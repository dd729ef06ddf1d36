package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.ValueOptions;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The base of tests that load small files into a table {@code t}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FileCases {
  static final InputOptions NO_HINTS = new InputOptions(null, null, null, null);
  static final InputOptions ROUNDING =
      NO_HINTS.with(new ValueOptions(null, null, null, List.of(), List.of(), true));

  private TestCluster cluster;
  Workspace workspace;
  SqlClient analyst;

  @BeforeAll
  void start() {
    cluster = new TestCluster(1);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void connect(@TempDir Path directory) throws SQLException {
    workspace = new Workspace(cluster, directory);
    analyst = new SqlClient(cluster.connect());
    table(null);
  }

  @AfterEach
  void disconnect() throws SQLException {
    analyst.close();
  }

  /** Makes the table anew, or with null leaves that to the load. */
  void table(String columns) throws SQLException {
    analyst.run("DROP TABLE IF EXISTS t");
    if (columns != null) {
      analyst.run("CREATE TABLE t (" + columns + ")");
    }
  }

  Path file(String name, String text) throws IOException {
    Files.createDirectories(workspace.directory().resolve(name).getParent());
    return workspace.write(name, text);
  }

  Path file(String text) throws IOException {
    return file("input", text);
  }

  List<String> select(String values) throws SQLException {
    return analyst.run("SELECT " + values + " FROM t ORDER BY 1");
  }

  /** Loads files into a fresh table, and returns some values of each row. */
  List<String> loaded(String columns, InputOptions hints, String values, Path... files)
      throws IOException, SQLException {
    table(columns);
    workspace.run(workspace.request("t", files).reading(hints));
    return select(values);
  }

  List<String> loaded(String columns, String text, String values) throws IOException, SQLException {
    return loaded(columns, NO_HINTS, values, file(text));
  }

  /** The load fails with a message that has all the parts, and leaves no row and no new table. */
  void assertRefused(String columns, Workspace.Request request, String... parts)
      throws SQLException {
    table(columns);
    assertThatThrownBy(() -> workspace.run(request)).hasMessageContainingAll(parts);
    assertThat(
            analyst.run(columns == null ? "SELECT 1 FROM pg_class WHERE relname = 't'" : "TABLE t"))
        .isEmpty();
  }

  void assertRefused(String columns, String text, String... parts)
      throws IOException, SQLException {
    assertRefused(columns, workspace.request("t", file(text)), parts);
  }

  Workspace.Request withRejects(Path... files) {
    return workspace.request("t", files).rejectingTo(workspace.directory().resolve("bad.csv"));
  }
}
