package org.geoquilt.client.backup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.Quoting;

/**
 * The gaps of a named snapshot that say which tables are saved without grants or policies that they
 * had. See journal/bugs/restored-snapshot-lacks-its-rights.md.
 */
final class WithheldRights {
  private static final String GAP =
      "lacks grants or policies of a table that was dropped later, or whose rights or roles changed: ";

  private WithheldRights() {}

  /** Returns none for a cluster of release 0.5, which does not tell. */
  static List<String> gapsOf(Connection connection, String snapshot) throws SQLException {
    String column =
        "SELECT 1 FROM pg_attribute WHERE attname = 'withheld_rights' AND attrelid = 'system.snapshots'::regclass";
    String tables =
        "SELECT unnest(withheld_rights) FROM system.snapshots WHERE name = "
            + Quoting.literal(snapshot);
    return TextResults.values(connection, column).isEmpty()
        ? List.of()
        : TextResults.values(connection, tables).stream().map(table -> GAP + table).toList();
  }

  /** Returns the manifest's gaps, without those about tables that it does not have. */
  static List<String> gapsThatConcern(Manifest restored) {
    Set<String> own =
        restored.definitions().stream().map(each -> GAP + each.name()).collect(Collectors.toSet());
    return restored.gaps().stream()
        .filter(gap -> !gap.startsWith(GAP) || own.contains(gap))
        .toList();
  }
}
