package org.geoquilt.client.backup;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Restores the rights on single tables, which may name roles and tables that the cluster lacks. */
record PartialRights(Connection connection) {
  /** The SQLSTATEs for a role, table, column, function or schema that does not exist. */
  private static final Set<String> MISSING = Set.of("42704", "42P01", "42703", "42883", "3F000");

  /**
   * Runs the definitions that can be run, and returns a remark for each other one. A table gets all
   * its policies or none, since it would show more rows without a restrictive one.
   */
  List<String> define(List<Manifest.Definition> rights) throws SQLException {
    Map<Object, List<Manifest.Definition>> groups =
        rights.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.sql().startsWith("CREATE POLICY") ? each.name() : each,
                    LinkedHashMap::new,
                    Collectors.toList()));
    List<String> remarks = new ArrayList<>();
    for (List<Manifest.Definition> group : groups.values()) {
      if (!tryToDefine(group)) {
        group.forEach(each -> remarks.add("Left out, for lack of a role or table: " + each.sql()));
      }
    }
    return remarks;
  }

  private boolean tryToDefine(List<Manifest.Definition> group) throws SQLException {
    Savepoint before = connection.setSavepoint();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (Manifest.Definition definition : group) {
        statement.execute(definition.call());
      }
    } catch (SQLException failure) {
      if (!MISSING.contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      }
      connection.rollback(before);
      connection.releaseSavepoint(before);
      return false;
    }
    connection.releaseSavepoint(before);
    return true;
  }
}
