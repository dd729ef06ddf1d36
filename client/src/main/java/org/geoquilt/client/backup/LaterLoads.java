package org.geoquilt.client.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.Quoting;

/**
 * The labelled loads that a cluster has committed, and a backup lacks. A full restore into the
 * cluster of the backup, or into one without tables, sets that cluster back. So it forgets those
 * whose tables are gone, or their senders would be told that the rows are stored.
 */
record LaterLoads(Connection connection, Manifest backup) {
  private static final int LABELS_IN_A_REMARK = 10;
  private static final String WITHOUT_TABLES =
      "SELECT label FROM system.loads WHERE label <> '' AND state = 'committed' AND cardinality(tables) = 0 ORDER BY version";
  private static final String POSITIONS =
      "SELECT 'producer:' || name || ':' || number::text FROM system.producers";

  static String identityOf(Connection connection) throws SQLException {
    return TextResults.values(connection, "TABLE system.identity").getFirst();
  }

  /** Returns remarks. No rollback undoes this, so it belongs just before the commit. */
  List<String> takeBack(boolean hadNoTables) throws SQLException {
    Set<String> forgotten = unsaved();
    if (hadNoTables || backup.cluster().equals(identityOf(connection))) {
      // Any producer may stand elsewhere than in the backup, which gives it its number again.
      forget(Iterables.concat(forgotten, TextResults.values(connection, POSITIONS)));
    }
    Set<String> kept = unsaved();
    forgotten.removeAll(kept);
    List<String> remarks = new ArrayList<>();
    if (!forgotten.isEmpty()) {
      remarks.add(remark(forgotten, "are free, so send them again"));
    }
    if (!kept.isEmpty()) {
      remarks.add(remark(kept, "stay committed, so send them again under new ones"));
    }
    return remarks;
  }

  private Set<String> unsaved() throws SQLException {
    Set<String> labels = new LinkedHashSet<>(TextResults.values(connection, WITHOUT_TABLES));
    labels.removeAll(Set.copyOf(Lists.transform(backup.labels(), SavedLabel::label)));
    return labels;
  }

  private void forget(Iterable<String> labels) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (List<String> some : Iterables.partition(labels, SavedLabel.LABELS_A_CALL)) {
        statement.execute(
            some.stream()
                .map(Quoting::literal)
                .collect(Collectors.joining(", ", "CALL system.forget_lost_loads(", ")")));
      }
    }
  }

  private static String remark(Collection<String> labels, String fate) {
    return "Warning: the backup lacks %d labelled loads whose tables are gone. Their labels %s: %s"
        .formatted(
            labels.size(), fate, String.join(", ", Iterables.limit(labels, LABELS_IN_A_REMARK)));
  }
}
