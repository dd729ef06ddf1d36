package org.geoquilt.client.load;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;

/**
 * Shares that an earlier release has stored. It knew them only by their files' names and sizes, so
 * their rows are sent again, to a temporary table, and looked for among the stored ones.
 */
record EarlierShares(StagingTables staging, List<RowSource.Share> shares) {
  /** Throws unless all their rows are staged or published. */
  Void requireStored(Connection connection) throws IOException, SQLException {
    for (String target : staging.targets()) {
      requireStored(target, connection);
    }
    return null;
  }

  private void requireStored(String target, Connection connection)
      throws IOException, SQLException {
    Statements statements = new Statements(connection);
    String sent = staging.of(target) + "_again";
    List<Column> columns = new TargetTable(connection, target).columns();
    if (columns.isEmpty()) {
      throw mayBeOthers(target);
    }
    statements.execute("CREATE TEMP TABLE %s (LIKE %s)".formatted(sent, Quoting.name(target)));
    for (RowSource.Share share : shares) {
      if (share.table().equals(target)) {
        share.rows().copy(connection, sent, _ -> {});
        connection.setAutoCommit(true);
      }
    }
    // In one snapshot, since another machine may publish the rows at any moment.
    statements.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    String select =
        columns.stream()
            .map(column -> Quoting.name(column.name()) + "::text")
            .collect(joining(", ", "SELECT ", " FROM "));
    String staged = staging.id(connection) == 0 ? "" : " EXCEPT ALL " + select + staging.of(target);
    String missing = select + sent + staged + " EXCEPT ALL " + select + Quoting.name(target);
    if (statements.number("SELECT count(*) FROM (" + missing + ") missing") > 0) {
      throw mayBeOthers(target);
    }
    statements.execute("ROLLBACK");
  }

  private IllegalArgumentException mayBeOthers(String target) {
    return new IllegalArgumentException(
        "an earlier release has stored files of these names and sizes under the label %s, but %s lacks their rows: these are other files, or the rows were changed since"
            .formatted(staging.label(), target));
  }
}
