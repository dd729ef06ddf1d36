package org.geoquilt.client.load;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.geoquilt.client.ClusterSystems;
import org.geoquilt.client.CommitInDoubtException;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.type.Column;
import org.geoquilt.runtime.SpareCores;

/**
 * One atomic load of some files into a table, which is created if there is none.
 *
 * @param srid of a new table, and of a column that takes any
 * @param replace whether the table's present rows go
 * @param rejects where bad rows go; if null, the first one ends the load
 * @param label names the load, so that it happens at most once
 * @param systems those that users have added. A load asks the cluster for them when it starts
 */
public record FileLoad(
    String table,
    List<InputFile> files,
    int srid,
    boolean replace,
    boolean makeValid,
    Path rejects,
    String label,
    AddedDefinitions systems) {
  /** A new table's types are guessed from so many rows, and then checked against all. */
  private static final int GUESSED_FROM_ROWS = 10_000;

  public FileLoad {
    requireLabel(label);
  }

  public FileLoad(
      String table,
      List<InputFile> files,
      int srid,
      boolean replace,
      boolean makeValid,
      Path rejects,
      String label) {
    this(table, files, srid, replace, makeValid, rejects, label, AddedDefinitions.NONE);
  }

  /** To a gateway an empty label is none. */
  static void requireLabel(String label) {
    if (label.isEmpty()) {
      throw new IllegalArgumentException("--label must not be empty");
    }
  }

  /** What became of a load that did not fail. */
  public sealed interface Outcome {}

  /**
   * The rows were committed.
   *
   * @param created the columns of a table that was created, each as its name and type
   * @param alterations the actions of the ALTER TABLE by which an existing table was made to fit
   */
  public record Loaded(long rows, long rejected, List<String> created, List<String> alterations)
      implements Outcome {
    public Loaded(long rows, long rejected, List<String> created) {
      this(rows, rejected, created, List.of());
    }
  }

  /** The same load had been committed before, so nothing changed. */
  public record Repeated() implements Outcome {}

  /** The answer to COMMIT was lost. */
  public record InDoubt(String reason) implements Outcome {}

  /** If this throws, nothing was loaded, and the connection is good only for closing. */
  public Outcome run(Connection connection, RowCounter progress) throws IOException, SQLException {
    // The files are hashed while they are sent.
    Future<String> hashing =
        CompletableFuture.supplyAsync(
            () -> InputDigest.of(this), Thread.ofPlatform().daemon()::start);
    Supplier<String> digest = () -> SpareCores.await(hashing);
    if (isRepeat(connection, digest)) {
      return new Repeated();
    }
    try {
      return load(connection, digest, progress);
    } catch (IOException | SQLException | RuntimeException failure) {
      // Another attempt may have committed the label since it was looked up.
      if (CommittedLoad.isCauseOf(failure)) {
        connection.rollback();
        if (isRepeat(connection, digest)) {
          return new Repeated();
        }
      }
      throw failure;
    }
  }

  /** Whether this command has committed the label. It throws if another load has. */
  private boolean isRepeat(Connection connection, Supplier<String> digest) throws SQLException {
    Optional<CommittedLoad> earlier = CommittedLoad.find(connection, label);
    if (earlier.isPresent()) {
      earlier.get().checkDigest(digest.get());
      earlier.get().checkUserAndTables(List.of(table));
    }
    return earlier.isPresent();
  }

  private Outcome load(Connection connection, Supplier<String> digest, RowCounter progress)
      throws IOException, SQLException {
    TargetTable target = new TargetTable(connection, table);
    TargetColumns columns = target.describe();
    FileLoad informed = informedBy(connection, columns);
    Loaded loaded =
        columns.all().isEmpty()
            ? informed.fillNew(target, progress)
            : informed.fillExisting(target, columns, progress);
    new Statements(connection).setDigest(digest.get());
    return commit(connection, loaded);
  }

  /** The files are read once if their first rows show the right types, and otherwise twice. */
  private Loaded fillNew(TargetTable target, RowCounter progress) throws IOException, SQLException {
    Statements statements = new Statements(target.connection());
    SchemaInference inference = SchemaInference.ofFirstRows(files, GUESSED_FROM_ROWS);
    if (!inference.isComplete() && inference.columns(srid).isEmpty()) {
      inference = infer(files, progress);
    } else if (!inference.isComplete()) {
      statements.beginLoad(label, "");
      List<String> created = described(create(target, inference));
      progress.begin("Loading", RowCounter.UNKNOWN_TOTAL);
      try (BadRows bad = new BadRows(rejects)) {
        RowSender sender = sender(target, target.describe(), bad, progress);
        if (new GuessedLoad(inference, sender, srid).run(files)) {
          return new Loaded(sender.end(), bad.publish(), created);
        }
        sender.cancel();
      }
      target.connection().rollback();
    }
    statements.beginLoad(label, "");
    List<String> created = described(create(target, inference));
    progress.begin("Loading", inference.rows());
    try (BadRows bad = new BadRows(rejects)) {
      long rows = sender(target, target.describe(), bad, progress).send(files);
      return new Loaded(rows, bad.publish(), created);
    }
  }

  private Loaded fillExisting(TargetTable target, TargetColumns before, RowCounter progress)
      throws IOException, SQLException {
    SchemaEvolution.Alteration alteration = new SchemaEvolution(this, files, before).plan(progress);
    new Statements(target.connection()).beginLoad(label, "");
    if (replace) {
      target.truncate();
    }
    alteration.applyTo(target);
    TargetColumns columns = alteration.isEmpty() ? before : target.describe();
    progress.begin("Loading", RowCounter.UNKNOWN_TOTAL);
    try (BadRows bad = new BadRows(rejects)) {
      long rows = sender(target, columns, bad, progress).send(files);
      Loaded loaded = new Loaded(rows, bad.publish(), List.of(), alteration.actions());
      if (replace && rows == 0) {
        throw nothingLeft(loaded.rejected());
      }
      return loaded;
    }
  }

  private RowSender sender(
      TargetTable target, TargetColumns columns, BadRows bad, RowCounter progress)
      throws SQLException {
    return new RowSender(this, target, columns, new ColumnNaming(columns), bad, progress::add);
  }

  /**
   * If there is no such table, creates the staging table of a {@link BulkLoad} with its columns.
   * The table itself is then created by the commit that publishes the rows.
   *
   * @return the columns of the table that is to be created, as in {@link Loaded}
   */
  public List<String> createTable(Connection connection, RowCounter progress) throws SQLException {
    TargetTable target = new TargetTable(connection, table);
    if (!target.columns().isEmpty()) {
      return List.of();
    }
    CommittedLoad.find(connection, label)
        .ifPresent(earlier -> earlier.checkUserAndTables(List.of(table)));
    TargetTable staged = stagingTable(connection);
    SchemaInference inference = infer(filesFor(connection, TargetColumns.NONE), progress);
    dropStagingUnlessItHas(connection, inference.columns(srid));
    if (staged.columns().isEmpty()) {
      connection.setAutoCommit(false);
      create(staged, inference);
      staged.alter(List.of("OWNER TO CURRENT_USER"));
      connection.setAutoCommit(true);
    }
    return described(staged.columns());
  }

  /** A mended file or another option may call for other types. The load then starts afresh. */
  private void dropStagingUnlessItHas(Connection connection, List<Column> wanted)
      throws SQLException {
    List<Column> staged = stagingTable(connection).columns();
    if (!staged.isEmpty() && !described(staged).equals(described(wanted))) {
      new StagingTables(label, List.of(table)).drop(connection);
    }
  }

  private TargetTable stagingTable(Connection connection) {
    return new TargetTable(connection, new StagingTables(label, List.of(table)).of(table));
  }

  private static SchemaInference infer(List<InputFile> inputs, RowCounter progress) {
    progress.begin("Reading", RowCounter.UNKNOWN_TOTAL);
    return new SchemaInference(inputs, TargetColumns.NONE, progress);
  }

  private List<Column> create(TargetTable target, SchemaInference inference) throws SQLException {
    List<Column> columns = inference.columns(srid);
    target.create(columns);
    target.recordFields(inference.newFields());
    return columns;
  }

  /**
   * Plans the change by which the existing table fits the files, and makes it to the staging table.
   * The table itself is changed by the commit that publishes the rows.
   */
  private SchemaEvolution.Alteration stageAlteration(Connection connection, TargetColumns columns)
      throws SQLException {
    SchemaEvolution.Alteration planned =
        new SchemaEvolution(this, files, columns).plan(RowCounter.SILENT);
    if (CommittedLoad.find(connection, label).isPresent()) {
      return SchemaEvolution.Alteration.NONE;
    }
    dropStagingUnlessItHas(connection, planned.applyTo(columns.all()));
    if (!planned.isEmpty()) {
      new StagingTables(label, List.of(table)).create(connection, planned);
    }
    return planned;
  }

  /** The same rows as one machine's part of a {@link BulkLoad}, into a table that exists. */
  public FileRowSource source(Connection connection, int writers, int machines)
      throws SQLException {
    TargetColumns columns = new TargetTable(connection, table).describe();
    FileLoad informed = informedBy(connection, columns);
    boolean creates = columns.all().isEmpty() && machines == 1;
    // Rows that bring a change are published by a copy, so it is made only on request.
    SchemaEvolution.Alteration alteration =
        !creates && machines == 1 && files.stream().anyMatch(file -> file.hints().addColumns())
            ? informed.stageAlteration(connection, columns)
            : SchemaEvolution.Alteration.NONE;
    if (creates || !alteration.isEmpty()) {
      columns = stagingTable(connection).describe();
    }
    if (columns.all().isEmpty()) {
      throw new IllegalArgumentException(
          "create the table " + table + " first: one machine's files may not show all its types");
    }
    return new FileRowSource(informed, columns, creates, alteration, writers, machines);
  }

  /** Returns this load with the role's order of dates and the cluster's reference systems. */
  private FileLoad informedBy(Connection connection, TargetColumns columns) throws SQLException {
    return new FileLoad(
        table,
        filesFor(connection, columns),
        srid,
        replace,
        makeValid,
        rejects,
        label,
        ClusterSystems.read(connection));
  }

  private IllegalArgumentException nothingLeft(long rejected) {
    return new IllegalArgumentException(
        "--replace would leave %s empty, since %s. Nothing was changed; TRUNCATE empties a table."
            .formatted(
                table,
                rejected == 0
                    ? "the files have no rows"
                    : "every row was rejected, for the reasons in " + rejects));
  }

  /** The files, whose dates are in the order of the role's DateStyle unless an option gives one. */
  private List<InputFile> filesFor(Connection connection, TargetColumns columns)
      throws SQLException {
    return DateStyles.applyRole(InputFile.together(files, columns.fields().values()), connection);
  }

  private static List<String> described(List<Column> columns) {
    return columns.stream().map(each -> each.name() + " " + TargetTable.written(each)).toList();
  }

  private static Outcome commit(Connection connection, Outcome outcome) throws SQLException {
    try {
      CommitInDoubtException.commit(connection);
      return outcome;
    } catch (CommitInDoubtException e) {
      return new InDoubt(e.getMessage());
    }
  }
}
