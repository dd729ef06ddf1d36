package org.geoquilt.client.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The tables in which the rows of a {@link BulkLoad} wait, one for each of its targets. They are in
 * the schema public, and have row security without any policy, so that only their owner and
 * administrators reach their rows.
 *
 * @param label of the load that hands the rows over; the tables' names follow from it
 */
record StagingTables(String label, List<String> targets) {
  private static final int DIGEST_DIGITS = 12;

  static String digest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_DIGITS);
  }

  String of(String target) {
    return "incoming_" + digest(label + "\0" + target);
  }

  /** Creates those that are not there. */
  void create(Connection connection) throws SQLException {
    create(connection, SchemaEvolution.Alteration.NONE);
  }

  /** Creates those that are not there, as their targets will be after a change. */
  void create(Connection connection, SchemaEvolution.Alteration alteration) throws SQLException {
    connection.setAutoCommit(false);
    for (String target : targets) {
      TargetTable staged = new TargetTable(connection, of(target));
      if (staged.columns().isEmpty()) {
        staged.createLike(new TargetTable(connection, target));
        alteration.applyTo(staged);
        staged.alter(List.of("OWNER TO CURRENT_USER"));
      } else if (!staged.belongsToUser()) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "the rows of %s would wait in a table of another role; start again after %s"
                .formatted(target, dropping()));
      }
      if (!staged.hasRowSecurity()) {
        staged.closeToOthers();
      }
    }
    connection.setAutoCommit(true);
  }

  /** Throws if a target was altered since they were created, so that they cannot be published. */
  void requireColumnsOfTargets(Connection connection) throws SQLException {
    for (String target : targets) {
      if (differsFromTarget(connection, target)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "%s has changed since this load began; start again after %s"
                .formatted(target, dropping()));
      }
    }
  }

  private boolean differsFromTarget(Connection connection, String target) throws SQLException {
    TargetColumns staged = new TargetTable(connection, of(target)).describe();
    TargetColumns wanted = new TargetTable(connection, target).describe();
    boolean haveOtherFields =
        !Maps.difference(staged.fields(), wanted.fields()).entriesDiffering().isEmpty();
    return !staged.all().isEmpty() && (haveOtherFields || !staged.all().equals(wanted.all()));
  }

  /**
   * Begins the transaction that alters the targets, gives them all the rows, and drops these
   * tables. The rows are copied, since {@code system.append} cannot follow an ALTER. The caller
   * commits.
   */
  void alterAndCopy(Connection connection, SchemaEvolution.Alteration alteration, String digest)
      throws SQLException {
    Statements statements = new Statements(connection);
    statements.beginLoad(label, digest);
    for (String name : targets) {
      TargetTable target = new TargetTable(connection, name);

      // Another load may have made the same change meanwhile.
      if (differsFromTarget(connection, name)) {
        alteration.applyTo(target);
      }
    }
    requireColumnsOfTargets(connection);
    for (String name : targets) {
      statements.execute(
          "INSERT INTO %s TABLE public.%s"
              .formatted(new TargetTable(connection, name).sql(), of(name)));
    }
    drop(connection);
  }

  /** Tells them from earlier tables of the same names; 0 if they are not there. */
  long id(Connection connection) throws SQLException {
    return new Statements(connection)
        .number(
            "SELECT coalesce(max(oid::int8), 0) FROM pg_class"
                + " WHERE relnamespace = 'public'::regnamespace AND relname = "
                + Quoting.literal(of(targets.getFirst())));
  }

  long rows(Connection connection) throws SQLException {
    long rows = 0;
    for (String target : targets) {
      rows += new Statements(connection).number("SELECT count(*) FROM public." + of(target));
    }
    return rows;
  }

  /** Returns the statements that create the missing targets like these tables. */
  List<String> creatingTargets(Connection connection) throws SQLException {
    List<String> statements = new ArrayList<>();
    for (String name : targets) {
      TargetTable target = new TargetTable(connection, name);
      if (target.columns().isEmpty()) {
        statements.add(
            "CREATE TABLE %s (LIKE public.%s INCLUDING ALL)".formatted(target.sql(), of(name)));
      }
    }
    return statements;
  }

  /**
   * Gives all their rows to the targets and drops them, unless the label has been committed. The
   * statements that create targets run in the same transaction.
   */
  void publish(Connection connection, List<String> creation, String digest) throws SQLException {
    List<String> statements = new ArrayList<>(creation);
    statements.add(
        targets.stream()
            .map(target -> Quoting.literal(of(target)) + ", " + Quoting.literal(target))
            .collect(joining(", ", "CALL system.append(", ")")));
    try {
      new Statements(connection).executeAsLoad(label, digest, String.join("; ", statements));
    } catch (SQLException e) {
      if (!CommittedLoad.isCauseOf(e)) {
        throw e;
      }
    }
  }

  String dropping() {
    return "DROP TABLE IF EXISTS "
        + targets.stream().map(target -> "public." + of(target)).collect(joining(", "));
  }

  void drop(Connection connection) throws SQLException {
    new Statements(connection).execute(dropping());
  }
}
