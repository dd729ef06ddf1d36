package org.geoquilt.client.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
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
 */
public record SavedLabel(String label, String rows, String user, String digest, String tables) {
  private static final int LABELS_A_CALL = 5000;
  private static final Pattern PRODUCER = Pattern.compile("(?s)producer:.+:\\d{1,18}");

  /** Returns the labels of the loads that this version of the catalog shows. */
  static List<SavedLabel> readAll(Connection connection, long snapshot) throws SQLException {
    // The producers come first, since their numbers at the snapshot are known only for a while.
    String producers =
        "SELECT 'producer:' || name || ':' || number::text, '', coalesce(user_name, ''), '', '{}'"
            + " FROM system.producers";
    String loads =
        "SELECT label, coalesce(rows::text, ''), coalesce(user_name, ''), coalesce(digest, ''), tables"
            + " FROM system.loads WHERE label <> '' AND version <= "
            + snapshot;
    return Stream.concat(
            TextResults.rows(connection, producers).stream(),
            TextResults.rows(connection, loads).stream())
        .map(row -> new SavedLabel(row.get(0), row.get(1), row.get(2), row.get(3), row.get(4)))
        .toList();
  }

  /**
   * Makes the labels part of the open transaction, which must have created their tables. The steps
   * of unfinished loads are left out, as their staging tables are.
   */
  static void restoreAll(Connection connection, List<SavedLabel> labels) throws SQLException {
    Set<String> unfinished =
        BulkLoad.unfinishedStepsAmong(Lists.transform(labels, SavedLabel::label));
    List<SavedLabel> kept =
        labels.stream()
            .filter(each -> !unfinished.contains(each.label) && !each.isLoadOfProducer())
            .toList();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (List<SavedLabel> some : Lists.partition(kept, LABELS_A_CALL)) {
        statement.execute(
            some.stream()
                .flatMap(
                    each -> Stream.of(each.label, each.rows, each.user, each.digest, each.tables))
                .map(Quoting::literal)
                .collect(Collectors.joining(", ", "CALL system.restore_labels(", ")")));
      }
    }
  }

  /**
   * Whether this is one of a producer's loads, and not its position, which has no rows. The loads
   * stay on record after their producer is forgotten, so they must not decide where it stands.
   */
  private boolean isLoadOfProducer() {
    return !rows.isEmpty() && !user.isEmpty() && PRODUCER.matcher(label).matches();
  }

  /** Formats 1 and 2 have only the label's text. */
  static SavedLabel of(JsonNode json) {
    return new SavedLabel(
        (json.isTextual() ? json : json.path("label")).asText(),
        json.path("rows").asText(),
        json.path("user").asText(),
        json.path("digest").asText(),
        json.path("tables").asText("{}"));
  }

  void writeTo(ObjectNode json) {
    json.put("label", label)
        .put("rows", rows)
        .put("user", user)
        .put("digest", digest)
        .put("tables", tables);
  }
}
