package org.geoquilt.client.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.client.TextResults;

/**
 * The labelled loads that a cluster has committed, and a backup lacks. If the cluster has no table,
 * their rows are surely gone, and a full restore takes their labels back. Otherwise the rows may
 * live on in any table, so the labels stay.
 */
record LaterLoads(Connection connection, Manifest backup) {
  private static final int LABELS_IN_A_REMARK = 10;
  private static final String WITHOUT_TABLES =
      "SELECT label FROM system.loads WHERE label <> '' AND state = 'committed' AND cardinality(tables) = 0 ORDER BY version";
  private static final String UNLISTED_POSITIONS =
      "SELECT 'producer:' || name || ':' || number::text FROM system.producers EXCEPT SELECT label FROM system.loads";

  /** Returns remarks. No rollback undoes this, so only the backup's labels should follow it. */
  List<String> takeBack() throws SQLException {
    Set<String> later = unsaved();
    try (Statement statement = connection.createStatement()) {
      statement.execute("CALL system.forget_lost_loads()");
    }
    if (later.isEmpty()) {
      return List.of();
    }
    String fate =
        Collections.disjoint(later, unsaved())
            ? "Their labels are free, so send them again"
            : "Their labels stay committed, since other tables may have their rows. Send those that are lost under new ones";
    return List.of(
        "Warning: the backup lacks %d labelled loads that have no table. %s: %s"
            .formatted(
                later.size(), fate, String.join(", ", Iterables.limit(later, LABELS_IN_A_REMARK))));
  }

  private Set<String> unsaved() throws SQLException {
    Set<String> labels = new LinkedHashSet<>(TextResults.values(connection, WITHOUT_TABLES));
    labels.addAll(TextResults.values(connection, UNLISTED_POSITIONS));
    labels.removeAll(Set.copyOf(Lists.transform(backup.labels(), SavedLabel::label)));
    return labels;
  }
}
