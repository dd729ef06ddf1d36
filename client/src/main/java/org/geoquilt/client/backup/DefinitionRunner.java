package org.geoquilt.client.backup;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Runs the definitions of a backup in a connection's open transaction. */
record DefinitionRunner(Connection connection) {
  /** The gateway's answer to SQL that is not the definition that it claims to be. */
  private static final String FORGED = "this is not just the definition of";

  /** Runs all the definitions, and returns the gateway's warnings. */
  List<String> run(List<Manifest.Definition> definitions) throws SQLException {
    List<String> warnings = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (Manifest.Definition definition : definitions) {
        statement.execute(definition.call());
        warnings.addAll(messages(statement.getWarnings()));
      }
    }
    return warnings;
  }

  /**
   * Does the same, but leaves out each function, grant, policy or parameter that the gateway finds
   * invalid, and returns a remark for it. Any user can store those, so they must not stop a
   * restore. A table gets all its policies or none, since it would show more rows without a
   * restrictive one.
   */
  List<String> runSkippingInvalid(List<Manifest.Definition> definitions) throws SQLException {
    Map<Object, List<Manifest.Definition>> groups =
        definitions.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.isPolicy() ? each.name() : each,
                    LinkedHashMap::new,
                    Collectors.toList()));
    return bisect(List.copyOf(groups.values()));
  }

  /** A savepoint costs as much as the transaction has changed, so groups share one if they can. */
  private List<String> bisect(List<List<Manifest.Definition>> groups) throws SQLException {
    List<String> remarks = new ArrayList<>();
    Savepoint before = connection.setSavepoint();
    try {
      remarks.addAll(run(groups.stream().flatMap(List::stream).toList()));
    } catch (SQLException failure) {
      if (!blamesDefinition(failure.getSQLState(), failure.getMessage())
          || (groups.size() == 1 && !mayBeLeftOut(groups.getFirst().getFirst()))) {
        throw failure;
      }
      connection.rollback(before);
      if (groups.size() == 1) {
        String reason = failure.getMessage().lines().findFirst().orElse("");
        for (Manifest.Definition each : groups.getFirst()) {
          remarks.add(
              "Left out%s (%s): %s"
                  .formatted(
                      each.isPolicy() ? " with all the policies of its table" : "",
                      reason,
                      each.sql()));
        }
      } else {
        remarks.addAll(bisect(groups.subList(0, groups.size() / 2)));
        remarks.addAll(bisect(groups.subList(groups.size() / 2, groups.size())));
      }
    }
    connection.releaseSavepoint(before);
    return remarks;
  }

  /** The state may be null, and the message may begin with its severity. */
  static boolean blamesDefinition(String state, String message) {
    return state != null
        && SqlException.blamesStatement(state)
        && !state.equals(SqlState.DUPLICATE_FUNCTION.code())
        && !message.replaceFirst("^ERROR: ", "").startsWith(FORGED);
  }

  /** An object must not come back without its owner, its row security or a REVOKE from PUBLIC. */
  static boolean mayBeLeftOut(Manifest.Definition definition) {
    String sql = definition.sql();
    return definition.isPolicy()
        || definition.kind().equals("function")
        || Stream.of("GRANT ", "ALTER DEFAULT PRIVILEGES ", "ALTER ROLE ").anyMatch(sql::startsWith)
        || (sql.startsWith("REVOKE ") && !sql.endsWith(" FROM PUBLIC"));
  }

  static List<String> messages(SQLWarning first) {
    return Stream.iterate(first, each -> each != null, SQLWarning::getNextWarning)
        .map(each -> "Warning: " + each.getMessage())
        .toList();
  }
}
