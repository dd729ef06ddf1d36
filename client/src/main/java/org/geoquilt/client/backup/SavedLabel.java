package org.geoquilt.client.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.client.TextResults;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.data.format.Quoting;

/**
 * A row of {@code system.loads} in a backup, so that a load that is sent again after a restore is
 * still refused. A field that is not known is empty.
 *
 * @param tables an array in SQL's text form
 * @param plain whether it is known to be no producer's, though it may have that form. Releases
 *     before 0.3 had no producers
 */
public record SavedLabel(
    String label, String rows, String user, String digest, String tables, boolean plain) {
  private static final int LABELS_A_CALL = 5000;

  static final Pattern PRODUCER = Pattern.compile("(?s)producer:.+:\\d{1,18}");

  /** Returns the labels of the loads that this version of the catalog shows. */
  static List<SavedLabel> readAll(Connection connection, long snapshot) throws SQLException {
    List<SavedLabel> labels = new ArrayList<>();
    // The producers come first, since their numbers at the snapshot are known only for a while.
    for (String query :
        List.of(
            "SELECT 'producer:' || name || ':' || number::text, '', coalesce(user_name, ''), '', '{}', false FROM system.producers",
            "SELECT label, coalesce(rows::text, ''), coalesce(user_name, ''), coalesce(digest, ''), tables, false FROM system.loads WHERE label <> '' AND version <= "
                + snapshot,
            "SELECT label, '', coalesce(user_name, ''), '', '{}', true FROM system.plain_labels")) {
      for (List<String> row : TextResults.rows(connection, query)) {
        labels.add(
            new SavedLabel(
                row.get(0),
                row.get(1),
                row.get(2),
                row.get(3),
                row.get(4),
                row.get(5).startsWith("t")));
      }
    }
    Set<String> plain =
        labels.stream()
            .filter(SavedLabel::plain)
            .map(SavedLabel::label)
            .collect(Collectors.toSet());
    labels.removeIf(each -> !each.plain && plain.contains(each.label));
    return labels;
  }

  /** Makes labels and producers' positions part of the open transaction. */
  static void restoreAll(Connection connection, List<SavedLabel> plain, List<SavedLabel> positions)
      throws SQLException {
    call(connection, "system.restore_plain_labels", plain);
    call(connection, "system.restore_labels", positions);
  }

  /**
   * Returns the labels that are no producer's. The steps of unfinished loads are left out, as their
   * staging tables are.
   */
  static List<SavedLabel> plainAmong(List<SavedLabel> labels) {
    Set<String> unfinished =
        BulkLoad.unfinishedStepsAmong(Lists.transform(labels, SavedLabel::label));
    return labels.stream()
        .filter(each -> !unfinished.contains(each.label))
        .filter(each -> each.plain || !PRODUCER.matcher(each.label).matches())
        .toList();
  }

  /**
   * Returns where each producer stands, which is saved without rows. Its loads stay on record after
   * it is forgotten, so they tell only its tables and its user, whom release 0.3.0 did not save
   * with the position.
   */
  static List<SavedLabel> positionsAmong(List<SavedLabel> labels) {
    List<SavedLabel> numbered =
        labels.stream().filter(each -> PRODUCER.matcher(each.label).matches()).toList();
    Map<String, SavedLabel> loads = new HashMap<>();
    numbered.stream()
        .filter(each -> !each.rows.isEmpty())
        .forEach(each -> loads.put(each.label, each));
    return Stream.concat(numbered.stream().filter(SavedLabel::isPosition), unbrokenRuns(numbered))
        .map(
            each -> {
              SavedLabel last = loads.getOrDefault(each.label, each);
              return new SavedLabel(
                  each.label,
                  each.rows,
                  each.user.isEmpty() ? last.user : each.user,
                  each.digest,
                  last.tables,
                  false);
            })
        .toList();
  }

  /** Whether it says where a producer stands. */
  private boolean isPosition() {
    return rows.isEmpty() && !plain && PRODUCER.matcher(label).matches();
  }

  /** Returns the plain labels that count up from 1, so that their feed can go on as a producer. */
  private static Stream<SavedLabel> unbrokenRuns(List<SavedLabel> numbered) {
    Map<String, SavedLabel> plain = new HashMap<>();
    numbered.stream().filter(SavedLabel::plain).forEach(each -> plain.put(each.label, each));
    return plain.keySet().stream()
        .filter(label -> label.endsWith(":1"))
        .map(first -> first.substring(0, first.length() - 1))
        .flatMap(
            prefix ->
                Stream.iterate(1, n -> plain.containsKey(prefix + n), n -> n + 1)
                    .map(n -> plain.get(prefix + n)));
  }

  private static void call(Connection connection, String procedure, List<SavedLabel> labels)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (List<SavedLabel> some : Lists.partition(labels, LABELS_A_CALL)) {
        statement.execute(
            some.stream()
                .flatMap(
                    each -> Stream.of(each.label, each.rows, each.user, each.digest, each.tables))
                .map(Quoting::literal)
                .collect(Collectors.joining(", ", "CALL " + procedure + "(", ")")));
      }
    }
  }

  /** Formats 1 and 2 have only the label's text. A load without a user is of release 0.1. */
  static SavedLabel of(JsonNode json) {
    String rows = json.path("rows").asText();
    String user = json.path("user").asText();
    return new SavedLabel(
        (json.isTextual() ? json : json.path("label")).asText(),
        rows,
        user,
        json.path("digest").asText(),
        json.path("tables").asText("{}"),
        json.isTextual() || json.path("plain").asBoolean() || (user.isEmpty() && !rows.isEmpty()));
  }

  void writeTo(ObjectNode json) {
    json.put("label", label)
        .put("rows", rows)
        .put("user", user)
        .put("digest", digest)
        .put("tables", tables);
    if (plain) {
      json.put("plain", true);
    }
  }
}
