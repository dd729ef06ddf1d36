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
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.ListedName;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Writes one snapshot of every table to a directory. A large table has a file for each reader.
 * Loads and queries go on meanwhile.
 */
public record Backup(SnapshotReaders readers, Path directory, RowCounter progress) {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final long LEAST_ROWS_A_FILE = 2000;

  /** The directory must be new or empty. If this throws, it has no manifest. */
  public Manifest run() throws IOException, SQLException, InterruptedException {
    readers.liftStatementTimeout();
    Connection connection = readers.first();
    long snapshot =
        Long.parseLong(TextResults.values(connection, "TABLE system.snapshot").getFirst());
    String taken = Instant.now().toString();
    List<Manifest.Definition> definitions = definitions();
    List<SavedLabel> labels = SavedLabel.readAll(connection, snapshot);
    makeDirectory();
    List<Manifest.Rows> tables = new ArrayList<>();
    for (Manifest.Definition definition : definitions) {
      if (definition.kind().equals("table")) {
        tables.addAll(save(definition.name(), tables.size() + 1));
      }
    }

    Manifest manifest = new Manifest(snapshot, taken, definitions, tables, labels);
    manifest.writeTo(directory);
    return manifest;
  }

  private List<Manifest.Definition> definitions() throws SQLException {
    List<List<String>> rows =
        TextResults.rows(readers.first(), "SELECT * FROM system.definitions ORDER BY \"position\"");
    if (rows.stream().anyMatch(row -> row.size() < 5)) {
      throw new IllegalStateException(
          "the cluster runs an earlier release; back it up with that release's command");
    }
    List<Manifest.Definition> definitions =
        rows.stream()
            .map(row -> new Manifest.Definition(row.get(1), row.get(2), row.get(3), row.get(4)))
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

  private List<Manifest.Rows> save(String table, int firstFile)
      throws IOException, SQLException, InterruptedException {
    String name = ListedName.parse(table).sql();
    long rows =
        Long.parseLong(
            TextResults.values(readers.first(), "SELECT count(*) FROM " + name).getFirst());
    progress.begin(table, rows);
    Manifest.Rows[] files =
        new Manifest.Rows[Math.clamp(rows / LEAST_ROWS_A_FILE, 1, readers.count())];
    readers.inShards(
        "SELECT 1 FROM " + name,
        files.length,
        (number, reader) ->
            files[number] = save(reader, table, (firstFile + number) + ".copy.zst"));
    long saved = Stream.of(files).mapToLong(Manifest.Rows::count).sum();
    if (saved != rows) {
      throw new IllegalStateException(
          "%s has %d rows, but %d were read".formatted(name, rows, saved));
    }
    return List.of(files);
  }

  private Manifest.Rows save(Connection connection, String table, String file)
      throws IOException, SQLException {
    String sql = "COPY " + ListedName.parse(table).sql() + " TO STDOUT (FORMAT backup)";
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
      return new Manifest.Rows(
          table, file, copy.getHandledRowCount(), hashed.hash().toString(), true);
    }
  }
}
