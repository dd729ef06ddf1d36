package org.geoquilt.client.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.client.TextResults;

/**
 * The labelled loads that a cluster has committed, and a backup lacks. A full restore takes back
 * those that came after the last change to any table that is left, since their rows are surely
 * gone. The rows of the others may live on in any table, so their labels stay.
 */
record LaterLoads(Connection connection, Manifest backup) {
  private static final int LABELS_IN_A_REMARK = 10;
  private static final String WITHOUT_TABLES =
      "SELECT label FROM system.loads WHERE label <> '' AND state = 'committed' AND cardinality(tables) = 0 ORDER BY version";
  private static final String POSITIONS =
      "SELECT 'producer:' || name || ':' || number::text FROM system.producers";

  /** Makes that part of the open transaction, and returns the labels for {@link #report}. */
  Set<String> takeBack() throws SQLException {
    Set<String> later = unsaved();
    try (Statement statement = connection.createStatement()) {
      statement.execute("CALL system.forget_lost_loads()");
    }
    return later;
  }

  /** Frees the room of what was taken back, once the restore has committed, and returns remarks. */
  List<String> report(Set<String> later) {
    try (Statement statement = connection.createStatement()) {
      connection.setAutoCommit(true);
      statement.execute("CALL system.forget_labels(0)");
      Set<String> staying = unsaved();
      Map<String, String> behind = behind();
      return Stream.of(
              remark(
                  "the backup lacks %d labelled loads that have no table. Their labels are free, so send them again",
                  Sets.difference(later, staying)),
              remark(
                  "the backup lacks %d labelled loads that have no table. Their labels stay committed, since other tables may have their rows. Send those that are lost under new ones",
                  Sets.difference(staying, behind.keySet())),
              remark(
                  "%d producers have lower numbers here than in the backup, and keep them. If they are the same, do not send their loads again, up to",
                  behind.values()))
          .flatMap(Optional::stream)
          .toList();
    } catch (SQLException e) {
      return List.of(
          "Warning: the restore is done, but could not list the loads that the backup lacks: "
              + e.getMessage());
    }
  }

  private static Optional<String> remark(String text, Collection<String> labels) {
    return labels.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Warning: %s: %s"
                .formatted(
                    text.formatted(labels.size()),
                    String.join(", ", Iterables.limit(labels, LABELS_IN_A_REMARK))));
  }

  private Set<String> unsaved() throws SQLException {
    Set<String> labels = new LinkedHashSet<>(TextResults.values(connection, WITHOUT_TABLES));
    labels.addAll(
        TextResults.values(connection, POSITIONS + " EXCEPT SELECT label FROM system.loads"));
    labels.removeAll(Set.copyOf(Lists.transform(backup.labels(), SavedLabel::label)));
    return labels;
  }

  /** Returns the positions of producers here, each with a higher one that the backup has. */
  private Map<String, String> behind() throws SQLException {
    Map<String, String> saved = new HashMap<>();
    backup.labels().stream()
        .filter(SavedLabel::isPosition)
        .forEach(each -> saved.put(producerOf(each.label()), each.label()));
    Map<String, String> behind = new TreeMap<>();
    for (String here : TextResults.values(connection, POSITIONS)) {
      String there = saved.getOrDefault(producerOf(here), here);
      if (numberOf(there) > numberOf(here)) {
        behind.put(here, there);
      }
    }
    return behind;
  }

  private static String producerOf(String label) {
    return label.substring(0, label.lastIndexOf(':'));
  }

  private static long numberOf(String label) {
    return Long.parseLong(label.substring(label.lastIndexOf(':') + 1));
  }
}
