package org.geoquilt.client.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.Quoting;
import org.postgresql.PGConnection;

/**
 * Makes a backup's tables, in one transaction, in a cluster that has none of their names. Users
 * cannot share that transaction, so those that are missing are made first, in one of their own.
 *
 * <p>A manifest is not trusted: the gateway runs nothing from it but the definition that it claims
 * to be.
 */
public record Restore(Connection connection, Path directory) {
  private static boolean isOfRole(Manifest.Definition definition) {
    return definition.kind().equals("user") || definition.kind().equals("setting");
  }

  public Manifest run() throws IOException, SQLException {
    Manifest manifest = Manifest.verified(directory);
    List<Manifest.Definition> tables =
        manifest.definitions().stream().filter(each -> !isOfRole(each) && !each.broken()).toList();
    requireOwnTables(manifest);
    connection.setAutoCommit(false);
    // A trial, so that a name that is taken changes nothing at all.
    define(tables);
    connection.rollback();

    Set<String> present =
        Set.copyOf(
            TextResults.values(
                connection,
                "SELECT name FROM system.definitions WHERE kind IN ('user', 'setting')"));
    define(
        manifest.definitions().stream()
            .filter(each -> isOfRole(each) && !present.contains(each.name()))
            .toList());
    connection.commit();

    define(tables);
    for (Manifest.Rows rows : manifest.tables()) {
      load(rows);
    }
    connection.commit();
    return manifest;
  }

  /** Rows and counters must not go to a table that the cluster has already. */
  private void requireOwnTables(Manifest manifest) throws IOException {
    Set<String> own = new HashSet<>();
    List<String> changed =
        new ArrayList<>(manifest.tables().stream().map(Manifest.Rows::table).toList());
    for (Manifest.Definition each : manifest.definitions()) {
      if (each.kind().equals("table")) {
        own.add(each.name());
      } else if (each.kind().equals("counter")) {
        changed.add(each.name());
      }
    }
    if (!own.containsAll(changed)) {
      throw Manifest.damaged(directory.resolve(Manifest.FILE));
    }
  }

  private void define(List<Manifest.Definition> definitions) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (Manifest.Definition definition : definitions) {
        statement.execute(
            "CALL system.define(%s, %s, %s)"
                .formatted(
                    Quoting.literal(definition.kind()),
                    Quoting.literal(definition.name()),
                    Quoting.literal(definition.sql())));
      }
    }
  }

  /** The file is checked again as it is sent: it may have been hours since it was verified. */
  private void load(Manifest.Rows rows) throws IOException, SQLException {
    Path file = directory.resolve(rows.file());
    String sql = "COPY public." + Quoting.name(rows.table()) + " FROM STDIN";
    try (HashingInputStream hashed =
            new HashingInputStream(Hashing.sha256(), Files.newInputStream(file));
        InputStream text = new ZstdInputStream(hashed)) {
      long count = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, text);
      if (count != rows.count() || !hashed.hash().toString().equals(rows.sha256())) {
        throw Manifest.damaged(file);
      }
    }
  }
}
