package org.geoquilt.client.backup;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlState;

/**
 * Decides for each table whether a backup can hold just its changes since an earlier one.
 *
 * @param connection reads the new backup's snapshot
 * @param remarks told of each table that cannot, and why
 */
record Increments(BackupChain earlier, Connection connection, Consumer<String> remarks) {
  /** A restore holds the ids of a table's removed rows in memory, at 8 bytes each. */
  private static final long MOST_REMOVED_ROWS = 1 << 24;

  private static final String ROW_ID = "ctid";
  private static final Set<String> NO_ANSWER =
      Set.of(
          SqlState.SNAPSHOT_TOO_OLD.code(),
          SqlState.NOT_IN_PREREQUISITE_STATE.code(),
          SqlState.UNDEFINED_TABLE.code());

  /** The query for some rows in the form of a backup, and how many it gives. */
  record Selection(String query, long rows) {}

  /** A table's rows are those of the earlier backup, and the added ones, less the removed ones. */
  record Change(Manifest.Rows inherited, Selection added, Selection removed) {}

  /** Returns the name under which {@code system.lineages} lists the cluster's present history. */
  static String lineage(Connection connection) throws SQLException {
    return TextResults.values(
            connection, "SELECT id FROM system.lineages WHERE last_version IS NULL")
        .getFirst();
  }

  /** Returns nothing if the earlier backup's version may mean other rows in this cluster. */
  static Optional<Increments> after(
      BackupChain earlier, Connection connection, long snapshot, Consumer<String> remarks)
      throws SQLException {
    long since = earlier.manifest().snapshot();
    if (since <= snapshot && new SavedVersions(connection, earlier.manifest()).areOwn()) {
      return Optional.of(new Increments(earlier, connection, remarks));
    }
    remarks.accept(
        "Writing every table whole: %s is of another cluster or an earlier release, or the cluster has been set back since."
            .formatted(earlier.folder()));
    return Optional.empty();
  }

  /** Returns the entry for a table of a named snapshot that the earlier backup has too. */
  Optional<Manifest.Rows> ofSnapshot(String name, long version, String table) {
    return Optional.ofNullable(earlier.manifest().namedSnapshots().get(name))
        .filter(named -> named.snapshot() == version)
        .flatMap(_ -> inherited(name, table));
  }

  private Optional<Manifest.Rows> inherited(String snapshot, String table) {
    List<Manifest.Rows> entries = earlier.entriesOf(snapshot, table);
    return Optional.of(Manifest.Rows.inherited(table, snapshot, Manifest.Rows.total(entries)))
        .filter(_ -> !entries.isEmpty());
  }

  /** Returns nothing if the table, which now has so many rows, must be written whole. */
  Optional<Change> of(String table, long rows) throws IOException, SQLException {
    Manifest.Rows inherited = inherited(BackupChain.PRESENT, table).orElse(null);
    if (inherited == null) {
      return whole(table, "the earlier backup has no table of that name");
    }
    if (earlier.entriesOf(BackupChain.PRESENT, table).getFirst().encoding()
        != RowEncoding.COLUMNS) {
      return whole(table, "the earlier backup has an older format");
    }
    Savepoint before = connection.setSavepoint();
    try {
      return compare(inherited, rows);
    } catch (SQLException e) {
      if (!NO_ANSWER.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      return whole(
          table, e.getMessage().lines().findFirst().orElse("").replaceFirst("^\\w+: ", ""));
    } finally {
      if (!connection.isClosed()) {
        connection.rollback(before);
        connection.releaseSavepoint(before);
      }
    }
  }

  /** It leaves the connection reading the past. */
  private Optional<Change> compare(Manifest.Rows inherited, long rows)
      throws IOException, SQLException {
    String table = inherited.table();
    String name = ListedName.parse(table).sql();
    long since = earlier.manifest().snapshot();
    String period = "(%s, %d)".formatted(Quoting.literal(name), since);
    List<String> columns = columnsOf(name);
    Selection added = select(columns, "system.added" + period);
    Selection removed = select(List.of(), "system.removed" + period);
    TextResults.values(connection, "SELECT set_config('geoquilt.as_of', '" + since + "', true)");
    if (columnsOf(name).size() != columns.size()) {
      return whole(table, "a column has been added");
    } else if (columns.contains(ROW_ID)) {
      return whole(table, "its column " + ROW_ID + " hides the ids of its rows");
    } else if (inherited.count() + added.rows - removed.rows != rows) {
      return whole(table, "its changes do not add up with the earlier backup");
    } else if (removed.rows + removedEarlier(table) > Math.min(rows / 2, MOST_REMOVED_ROWS)) {
      return whole(table, "the chain would hold too many of its deleted rows");
    } else if (removed.rows > 0 && removed.rows == inherited.count()) {
      // Another table may have taken the name. The rows could then come back with the same ids.
      return whole(table, "none of its earlier rows is left");
    }
    return Optional.of(new Change(inherited, added, removed));
  }

  private long removedEarlier(String table) throws IOException {
    return earlier.filesOf(earlier.entriesOf(BackupChain.PRESENT, table)).stream()
        .map(BackupChain.File::rows)
        .filter(rows -> rows.kind() == Manifest.Rows.Kind.REMOVED)
        .mapToLong(Manifest.Rows::count)
        .sum();
  }

  private Optional<Change> whole(String table, String reason) {
    remarks.accept("Writing all of %s: %s.".formatted(table, reason));
    return Optional.empty();
  }

  private Selection select(List<String> columns, String source) throws SQLException {
    String items = columns.stream().map(column -> ", " + Quoting.name(column)).collect(joining());
    String count = TextResults.values(connection, "SELECT count(*) FROM " + source).getFirst();
    return new Selection("SELECT " + ROW_ID + items + " FROM " + source, Long.parseLong(count));
  }

  private List<String> columnsOf(String table) throws SQLException {
    List<String> names = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet none = statement.executeQuery("SELECT * FROM " + table + " LIMIT 0")) {
      for (int column = 1; column <= none.getMetaData().getColumnCount(); column++) {
        names.add(none.getMetaData().getColumnLabel(column));
      }
    }
    return names;
  }
}
