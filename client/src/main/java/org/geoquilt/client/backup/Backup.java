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
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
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
    return run(true);
  }

  /** The same, with or without the named snapshots. */
  public Manifest run(boolean withSnapshots)
      throws IOException, SQLException, InterruptedException {
    readers.liftStatementTimeout();
    Connection connection = readers.first();
    long snapshot =
        Long.parseLong(TextResults.values(connection, "TABLE system.snapshot").getFirst());
    String taken = Instant.now().toString();
    requireThisRelease();
    readers.readAsOf("");
    List<Manifest.Definition> definitions = definitions();
    List<SavedLabel> labels = SavedLabel.readAll(connection, snapshot);
    List<List<String>> audit = SavedAudit.read(connection);
    List<List<String>> dependencies = dependencies();
    makeDirectory();
    AtomicInteger nextFile = new AtomicInteger(1);
    List<Manifest.Rows> tables = saveAll(definitions, List.of(), nextFile);
    Map<String, Manifest> snapshots = withSnapshots ? saveSnapshots(tables, nextFile) : Map.of();
    Manifest manifest =
        new Manifest(
            snapshot,
            taken,
            definitions,
            tables,
            labels,
            audit,
            dependencies,
            List.of(),
            snapshots);
    manifest.writeTo(directory);
    return manifest;
  }

  /** A table that has not changed since a snapshot shares the files of the present. */
  private Map<String, Manifest> saveSnapshots(List<Manifest.Rows> present, AtomicInteger nextFile)
      throws IOException, SQLException, InterruptedException {
    Map<String, Manifest> snapshots = new TreeMap<>();
    Set<List<String>> unchanged =
        Set.copyOf(
            TextResults.rows(
                readers.first(), "SELECT name, unnest(unchanged_tables) FROM system.snapshots"));
    List<List<String>> gaps =
        TextResults.rows(readers.first(), "SELECT name, unnest(gaps) FROM system.snapshots");
    for (List<String> named :
        TextResults.rows(
            readers.first(), "SELECT name, version, created_at FROM system.snapshots")) {
      String name = named.getFirst();
      readers.readAsOf(name);
      List<Manifest.Definition> definitions = definitions();
      List<Manifest.Rows> shared =
          present.stream().filter(file -> unchanged.contains(List.of(name, file.table()))).toList();
      snapshots.put(
          name,
          new Manifest(
              Long.parseLong(named.get(1)),
              named.get(2),
              definitions,
              saveAll(definitions, shared, nextFile),
              List.of(),
              List.of(),
              dependencies(),
              gaps.stream().filter(gap -> gap.getFirst().equals(name)).map(List::getLast).toList(),
              Map.of()));
    }
    return snapshots;
  }

  /** Returns the files of all tables. Those that have been saved already are not read again. */
  private List<Manifest.Rows> saveAll(
      List<Manifest.Definition> definitions, List<Manifest.Rows> saved, AtomicInteger nextFile)
      throws IOException, SQLException, InterruptedException {
    List<Manifest.Rows> files = new ArrayList<>(saved);
    Set<String> done = saved.stream().map(Manifest.Rows::table).collect(Collectors.toSet());
    for (Manifest.Definition definition : definitions) {
      if (definition.kind().equals("table") && !done.contains(definition.name())) {
        List<Manifest.Rows> written = save(definition.name(), nextFile.get());
        nextFile.addAndGet(written.size());
        files.addAll(written);
      }
    }
    return files;
  }

  private void requireThisRelease() throws SQLException {
    if (TextResults.values(
            readers.first(),
            "SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
                + " WHERE nspname = 'system' AND relname = 'dependencies'")
        .isEmpty()) {
      throw new IllegalStateException(
          "the cluster runs an earlier release; back it up with that release's command");
    }
  }

  private List<Manifest.Definition> definitions() throws SQLException {
    List<Manifest.Definition> definitions = Manifest.Definition.readAll(readers.first());
    // There is always a user, for those who may see them.
    if (definitions.stream().noneMatch(definition -> definition.kind().equals("user"))) {
      throw new IllegalStateException("a backup holds the users, so it needs an administrator");
    }
    return definitions;
  }

  private List<List<String>> dependencies() throws SQLException {
    return TextResults.rows(readers.first(), RestoredBindings.DEPENDENCIES);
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
