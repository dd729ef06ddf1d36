package org.geoquilt.client;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;

/** Backs a cluster up, empties it and restores it, and tells what it holds before and after. */
record RoundTrip(TestCluster cluster, SqlClient sql) {
  void backUp(Path directory) throws Exception {
    try (SnapshotReaders readers = new SnapshotReaders(_ -> cluster.connect(), 3)) {
      new Backup(readers, directory, Workspace.SILENT).run();
    }
  }

  void restore(Path directory) throws Exception {
    try (Connection connection = cluster.connect()) {
      new Restore(connection, directory).run();
    }
  }

  void run(Path directory) throws Exception {
    backUp(directory);
    empty();
    restore(directory);
  }

  void empty() throws SQLException {
    for (List<String> relation : relations("kind LIKE '%view' OR kind = 'table'").reversed()) {
      String kind = relation.getLast().replaceFirst("(?s)CREATE (.*?) \".*", "$1");
      String name = " IF EXISTS " + ListedName.parse(relation.getFirst()).sql() + " CASCADE";
      try (Statement drop = sql.connection().createStatement()) {
        drop.execute("DROP " + kind + name);
      } catch (SQLException e) {
        // One whose query no longer works is listed as a table.
        sql.run("DROP MATERIALIZED VIEW" + name);
      }
    }
    for (List<String> schema : relations("kind = 'schema'")) {
      sql.run("DROP SCHEMA " + Quoting.name(schema.getFirst()) + " CASCADE");
    }
  }

  /** The definitions, and the rows of each table in their order. */
  List<String> contents() throws SQLException {
    List<String> lines =
        new ArrayList<>(sql.run("SELECT kind, name, sql FROM system.definitions ORDER BY 1, 2, 3"));
    for (List<String> table :
        relations("kind = 'table'").stream()
            .sorted(Comparator.comparing(List::getFirst))
            .toList()) {
      lines.addAll(
          sql.run(
              "SELECT row_number() OVER (), * FROM "
                  + ListedName.parse(table.getFirst()).sql()
                  + " ORDER BY 1"));
    }
    return lines;
  }

  private List<List<String>> relations(String condition) throws SQLException {
    return TextResults.rows(
        sql.connection(),
        "SELECT name, left(sql, 200) FROM system.definitions WHERE "
            + condition
            + " ORDER BY \"position\"");
  }
}
