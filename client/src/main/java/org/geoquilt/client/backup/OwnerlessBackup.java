package org.geoquilt.client.backup;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.geoquilt.data.format.EarlierSystemTables;
import org.geoquilt.data.format.ListedName;

/**
 * Gives a backup of a release before 0.3, which had neither owners nor schemas, the meaning that an
 * upgrade gives to its directory.
 *
 * @param relations the listed names of its tables and views; none for a later release's backup
 */
record OwnerlessBackup(List<String> relations) {
  static OwnerlessBackup of(Manifest backup) {
    return new OwnerlessBackup(
        backup.definitions().stream().anyMatch(each -> each.kind().equals("rights"))
            ? List.of()
            : backup.definitions().stream()
                .filter(each -> RestoreSelection.RELATIONS.contains(each.kind()))
                .map(Manifest.Definition::name)
                .toList());
  }

  /** A view would otherwise run as the administrator who restores it, and pass every policy. */
  List<Manifest.Definition> owners() {
    return relations.stream()
        .map(
            name ->
                new Manifest.Definition(
                    "rights",
                    name,
                    "ALTER TABLE " + ListedName.parse(name).sql() + " OWNER TO loader"))
        .toList();
  }

  /** Lets its views find a table whose name has since become that of a system table. */
  void setSearchPath(Connection connection) throws SQLException {
    if (relations.stream().anyMatch(name -> name.startsWith("pg_"))
        && relations.stream().noneMatch(EarlierSystemTables.NAMES::contains)) {
      try (Statement statement = connection.createStatement()) {
        statement.execute("SET search_path = public, pg_catalog");
      }
    }
  }
}
