package org.geoquilt.client.backup;

import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.client.AtomicFile;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.Quoting;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Writes one snapshot of every table to a directory. Loads and queries go on meanwhile. */
public record Backup(Connection connection, Path directory, RowCounter progress) {
  private static final int BUFFER_BYTES = 1 << 16;

  /** The directory must be new or empty. If this throws, it has no manifest. */
  public Manifest run() throws IOException, SQLException {
    connection.setAutoCommit(false);
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    long snapshot =
        Long.parseLong(TextResults.values(connection, "TABLE system.snapshot").getFirst());
    String taken = Instant.now().toString();
    List<Manifest.Definition> definitions = definitions();
    List<String> labels =
        TextResults.values(
            connection,
            "SELECT label FROM system.loads WHERE label <> '' AND version <= " + snapshot);
    makeDirectory();
    List<Manifest.Rows> tables = new ArrayList<>();
    for (Manifest.Definition definition : definitions) {
      if (definition.kind().equals("table")) {
        tables.add(save(definition.name(), (tables.size() + 1) + ".copy.zst"));
      }
    }
    connection.rollback();
    Manifest manifest = new Manifest(snapshot, taken, definitions, tables, labels);
    manifest.writeTo(directory);
    return manifest;
  }

  private List<Manifest.Definition> definitions() throws SQLException {
    List<Manifest.Definition> definitions =
        TextResults.rows(
                connection, "SELECT kind, name, sql FROM system.definitions ORDER BY \"position\"")
            .stream()
            .map(row -> new Manifest.Definition(row.get(0), row.get(1), row.get(2)))
            .toList();
    // There is always a user, for those who may see them.
    if (definitions.stream().noneMatch(definition -> definition.kind().equals("user"))) {
      throw new IllegalStateException("a backup holds the users, so it needs an administrator");
    }
    return definitions;
  }

  private void makeDirectory() throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      if (files.findAny().isPresent()) {
        throw new IllegalArgumentException(directory + " is not empty; give a new directory");
      }
    }
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    AtomicFile.syncName(directory);
  }

  private Manifest.Rows save(String table, String file) throws IOException, SQLException {
    progress.begin(table, RowCounter.UNKNOWN_TOTAL);
    String sql = "COPY public." + Quoting.name(table) + " TO STDOUT";
    CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
    try (AtomicFile unpublished = new AtomicFile(directory.resolve(file))) {
      HashingOutputStream hashed =
          new HashingOutputStream(Hashing.sha256(), Files.newOutputStream(unpublished.path()));
      try (OutputStream out =
          new BufferedOutputStream(new ZstdOutputStream(hashed, 1), BUFFER_BYTES)) {
        for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
          out.write(row);
          progress.row();
        }
      }
      unpublished.publish();
      return new Manifest.Rows(table, file, copy.getHandledRowCount(), hashed.hash().toString());
    }
  }
}
