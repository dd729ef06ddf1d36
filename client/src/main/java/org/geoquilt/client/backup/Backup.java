package org.geoquilt.client.backup;

import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.client.TextResults;
import org.geoquilt.client.UnknownOutcomeException;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.error.SqlException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Writes one snapshot of every table to a folder, or only its changes since an earlier backup. A
 * large table has a file for each reader. Loads and queries go on meanwhile. It runs once.
 */
public final class Backup {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final long LEAST_ROWS_A_FILE = 2000;

  private final SnapshotReaders readers;
  private final BackupFolder folder;
  private final RowCounter progress;
  private final BackupCheck check;
  private Optional<Increments> increments = Optional.empty();
  private int nextFile = 1;

  /** Gives the entries of a table whose rows need not all be read, and otherwise none. */
  private interface Shortcut {
    List<Manifest.Rows> of(String table) throws IOException, SQLException, InterruptedException;
  }

  public Backup(
      SnapshotReaders readers, BackupFolder folder, RowCounter progress, BackupCheck check) {
    this.readers = readers;
    this.folder = folder;
    this.progress = progress;
    this.check = check;
  }

  public Backup(SnapshotReaders readers, BackupFolder folder, RowCounter progress) {
    this(readers, folder, progress, BackupCheck.WITHOUT_PARSER);
  }

  public Backup(SnapshotReaders readers, Path directory, RowCounter progress) {
    this(readers, BackupFolder.of(directory), progress);
  }

  /**
   * The folder must be new or empty. If this returns, the backup has passed its {@link
   * BackupCheck}. After any exception but an {@link UnknownOutcomeException}, it has no manifest.
   */
  public Manifest run() throws IOException, SQLException, InterruptedException {
    return run(true);
  }

  /** The same, with or without the named snapshots. */
  public Manifest run(boolean withSnapshots)
      throws IOException, SQLException, InterruptedException {
    return run(withSnapshots, Optional.empty(), _ -> {});
  }

  /**
   * The same, on top of an earlier backup if one is given.
   *
   * @param remarks told of whatever is written whole all the same
   */
  public Manifest run(boolean withSnapshots, Optional<BackupFolder> since, Consumer<String> remarks)
      throws IOException, SQLException, InterruptedException {
    Connection connection = readers.first();
    long snapshot =
        Long.parseLong(TextResults.values(connection, "TABLE system.snapshot").getFirst());
    String taken = Instant.now().toString();
    requireThisRelease();
    List<Manifest.Definition> definitions = definitions();
    List<SavedLabel> labels = SavedLabel.readAll(connection, snapshot);
    List<List<String>> audit = SavedAudit.read(connection);
    List<List<String>> dependencies = dependencies();
    String lineage = Increments.lineage(connection);
    if (since.isPresent()) {
      increments = Increments.after(new BackupChain(since.get()), connection, snapshot, remarks);
    }
    Runnable release = folder.claim();
    try {
      List<Manifest.Rows> tables = saveAll(definitions, this::saveChanges);
      Map<String, Manifest> snapshots = withSnapshots ? saveSnapshots(tables) : Map.of();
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
              snapshots,
              lineage,
              earlierFor(tables, snapshots.values()));
      publish(manifest.toBytes());
      return manifest;
    } finally {
      release.run();
    }
  }

  private Optional<Manifest.Earlier> earlierFor(
      List<Manifest.Rows> tables, Collection<Manifest> snapshots) throws IOException {
    boolean inherits =
        Stream.concat(tables.stream(), snapshots.stream().flatMap(each -> each.tables().stream()))
            .anyMatch(rows -> rows.kind() == Manifest.Rows.Kind.INHERITED);
    return inherits
        ? Optional.of(increments.orElseThrow().earlier().seenFrom(folder))
        : Optional.empty();
  }

  /** The check reads the manifest from the very bytes that are then written. */
  private void publish(byte[] manifest) throws IOException {
    try {
      check.run(
          new BackupChain(
              folder,
              Manifest.parse(new ByteArrayInputStream(manifest), folder.addressOf(Manifest.FILE))));
    } catch (IOException | SqlException e) {
      throw new IOException(
          "no backup was made, since it failed its check: "
              + e.getMessage()
              + (increments.isPresent() ? ". Make one without --since" : ""));
    }
    folder.write(Manifest.FILE, manifest);
  }

  /** A table that has not changed since a snapshot shares the files of the present. */
  private Map<String, Manifest> saveSnapshots(List<Manifest.Rows> present)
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
      List<String> withheld = WithheldRights.gapsOf(readers.first(), name);
      readers.readAsOf(name);
      List<Manifest.Definition> definitions = definitions();
      long version = Long.parseLong(named.get(1));
      Shortcut shared =
          table ->
              unchanged.contains(List.of(name, table))
                  ? present.stream().filter(file -> file.table().equals(table)).toList()
                  : increments.flatMap(earlier -> earlier.ofSnapshot(name, version, table)).stream()
                      .toList();
      snapshots.put(
          name,
          new Manifest(
              version,
              named.get(2),
              definitions,
              saveAll(definitions, shared),
              List.of(),
              List.of(),
              dependencies(),
              Stream.concat(
                      gaps.stream().filter(gap -> gap.getFirst().equals(name)).map(List::getLast),
                      withheld.stream())
                  .toList(),
              Map.of()));
    }
    return snapshots;
  }

  private List<Manifest.Rows> saveAll(List<Manifest.Definition> definitions, Shortcut shortcut)
      throws IOException, SQLException, InterruptedException {
    List<Manifest.Rows> files = new ArrayList<>();
    for (Manifest.Definition definition : definitions) {
      if (definition.kind().equals("table")) {
        List<Manifest.Rows> known = shortcut.of(definition.name());
        files.addAll(known.isEmpty() ? saveWhole(definition.name()) : known);
      }
    }
    return files;
  }

  private void requireThisRelease() throws SQLException {
    if (TextResults.values(
            readers.first(),
            "SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
                + " WHERE nspname = 'system' AND relname = 'lineages'")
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

  private long count(String table) throws SQLException {
    String query = "SELECT count(*) FROM " + ListedName.parse(table).sql();
    return Long.parseLong(TextResults.values(readers.first(), query).getFirst());
  }

  private List<Manifest.Rows> saveWhole(String table)
      throws IOException, SQLException, InterruptedException {
    String name = ListedName.parse(table).sql();
    return save(table, name, "SELECT 1 FROM " + name, count(table), Manifest.Rows.Kind.STORED);
  }

  /** Returns nothing if the table must be written whole. */
  private List<Manifest.Rows> saveChanges(String table)
      throws IOException, SQLException, InterruptedException {
    Increments.Change change =
        increments.isEmpty() ? null : increments.get().of(table, count(table)).orElse(null);
    if (change == null) {
      return List.of();
    }
    List<Manifest.Rows> files = new ArrayList<>(List.of(change.inherited()));
    files.addAll(save(table, change.added(), Manifest.Rows.Kind.STORED));
    files.addAll(save(table, change.removed(), Manifest.Rows.Kind.REMOVED));
    return files;
  }

  private List<Manifest.Rows> save(String table, Increments.Selection rows, Manifest.Rows.Kind kind)
      throws IOException, SQLException, InterruptedException {
    return rows.rows() == 0
        ? List.of()
        : save(table, "(" + rows.query() + ")", rows.query(), rows.rows(), kind);
  }

  /** COPY reads the source, which has so many rows, and which is divided as the query would be. */
  private List<Manifest.Rows> save(
      String table, String source, String query, long rows, Manifest.Rows.Kind kind)
      throws IOException, SQLException, InterruptedException {
    progress.begin(table, rows);
    Manifest.Rows[] files =
        new Manifest.Rows[Math.clamp(rows / LEAST_ROWS_A_FILE, 1, readers.count())];
    int first = nextFile;
    nextFile += files.length;
    String sql = "COPY " + source + " TO STDOUT (FORMAT backup_columns)";
    ShardTurns turns = new ShardTurns();
    readers.inShards(
        query,
        files.length,
        (number, reader) -> {
          String file = (first + number) + ".copy.zst";
          turns.run(
              reader,
              () -> {
                CopyOut copy = reader.unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
                String sha256 = write(copy, file);
                files[number] =
                    new Manifest.Rows(
                        table, file, copy.getHandledRowCount(), sha256, RowEncoding.COLUMNS, kind);
              });
        });
    long saved = Stream.of(files).mapToLong(Manifest.Rows::count).sum();
    if (saved != rows) {
      throw new IllegalStateException(
          "%s has %d rows, but %d were read".formatted(source, rows, saved));
    }
    return List.of(files);
  }

  /** Returns the file's checksum. */
  private String write(CopyOut copy, String name) throws IOException, SQLException {
    try (BackupFolder.NewFile file = folder.write(name)) {
      HashingOutputStream hashed = new HashingOutputStream(Hashing.sha256(), file.stream());
      try (OutputStream out =
          new BufferedOutputStream(new ZstdOutputStream(hashed, 1), BUFFER_BYTES)) {
        for (byte[] block = copy.readFromCopy(); block != null; block = copy.readFromCopy()) {
          out.write(block);
          progress.add(ColumnBlock.rowsOf(block));
        }
      }
      file.publish();
      return hashed.hash().toString();
    } catch (UnknownOutcomeException e) {
      // Without a manifest there is no backup, whatever became of this file.
      throw new IOException("no backup was made, since " + e.getMessage());
    }
  }
}
