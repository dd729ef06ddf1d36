package org.geoquilt.client.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.client.TextResults;

/**
 * The labelled loads that a cluster has committed, and a backup lacks. A full restore takes back
 * those that came after the last change to any table that is left, since their rows are surely
 * gone. The rows of the others may live on in any table, so their labels stay.
 */
record LaterLoads(Connection connection, Manifest backup) {
  private static final int LABELS_IN_A_REMARK = 10;
  private static final String POSITIONS =
      "SELECT 'producer:' || name || ':' || number::text FROM system.producers";

  /** Makes that part of the open transaction, and returns remarks. */
  List<String> takeBack() throws SQLException {
    Map<String, Long> versions = new HashMap<>();
    Set<String> later = new LinkedHashSet<>();
    for (List<String> load :
        TextResults.rows(
            connection,
            "SELECT label, version, cardinality(tables) FROM system.loads WHERE label <> '' AND state = 'committed' ORDER BY version")) {
      versions.put(load.getFirst(), Long.parseLong(load.get(1)));
      if (load.getLast().equals("0")) {
        later.add(load.getFirst());
      }
    }
    List<String> positions = TextResults.values(connection, POSITIONS);
    positions.stream().filter(each -> !versions.containsKey(each)).forEach(later::add);
    later.removeAll(Set.copyOf(Lists.transform(backup.labels(), SavedLabel::label)));

    Map<String, Long> saved = savedNumbers();
    long lastStaying = forgetLostLoads();
    // A position that is not listed goes back only if no load stays.
    Predicate<String> stays = label -> versions.getOrDefault(label, 1L) <= lastStaying;
    // A producer goes back to just before its first load that is freed, which may be unlisted too.
    versions.keySet().stream()
        .filter(
            label ->
                lastStaying > 0
                    && SavedLabel.PRODUCER.matcher(label).matches()
                    && !stays.test(label))
        .map(label -> producerOf(label) + ":" + (numberOf(label) - 1))
        .filter(
            label ->
                !versions.containsKey(label)
                    && numberOf(label) > saved.getOrDefault(producerOf(label), 0L))
        .forEach(later::add);
    List<String> behind = new ArrayList<>();
    for (String position : positions) {
      long number = saved.getOrDefault(producerOf(position), 0L);
      if (stays.test(position) && numberOf(position) < number) {
        later.remove(position);
        behind.add(producerOf(position) + ":" + number);
      }
    }
    return Stream.of(
            remark(
                "the backup lacks %d labelled loads that have no table. Their labels are free, so send them again",
                later.stream().filter(stays.negate()).toList()),
            remark(
                "the backup lacks %d labelled loads that have no table. Their labels stay committed, since other tables may have their rows. Send those that are lost under new ones, and with the last load of a producer those before it",
                later.stream().filter(stays).toList()),
            remark(
                "%d producers keep lower numbers than the backup has. If they are the same feeds, their loads are stored up to",
                behind))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the version up to which loads stay, with which the gateway's notice ends. */
  private long forgetLostLoads() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("CALL system.forget_lost_loads()");
      String notice = statement.getWarnings().getMessage();
      return Long.parseLong(notice.substring(notice.lastIndexOf(' ') + 1));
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

  private Map<String, Long> savedNumbers() {
    Map<String, Long> saved = new HashMap<>();
    backup.labels().stream()
        .filter(SavedLabel::isPosition)
        .forEach(each -> saved.put(producerOf(each.label()), numberOf(each.label())));
    return saved;
  }

  private static String producerOf(String label) {
    return label.substring(0, label.lastIndexOf(':'));
  }

  private static long numberOf(String label) {
    return Long.parseLong(label.substring(label.lastIndexOf(':') + 1));
  }
}
