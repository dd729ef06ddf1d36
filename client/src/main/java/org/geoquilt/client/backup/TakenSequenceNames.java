package org.geoquilt.client.backup;

import com.google.common.base.Utf8;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;

/**
 * Lets a table be restored beside its renamed self, whose column's sequence has kept its name. A
 * backup names that sequence in the text of defaults, rights and views. So the cluster's sequence
 * lends its name for the restore's transaction, at whose end the restored one gets a numbered name.
 */
final class TakenSequenceNames {
  /** A name has at most 63 bytes, and this leaves room for a number. */
  private static final int LONGEST_STEM_BYTES = 56;

  private final Connection connection;
  private final List<ListedName> taken;
  private final String aside = "restoring " + UUID.randomUUID() + " ";

  TakenSequenceNames(
      Connection connection,
      List<Manifest.Definition> cluster,
      List<Manifest.Definition> restored) {
    this.connection = connection;
    taken =
        Sets.intersection(ofColumns(cluster), ofColumns(restored)).stream()
            .sorted()
            .map(ListedName::parse)
            .toList();
  }

  private static Set<String> ofColumns(List<Manifest.Definition> definitions) {
    Set<String> identities =
        definitions.stream()
            .filter(Manifest.Definition::isPlainTable)
            .flatMap(table -> RestoreSelection.identitySequencesOf(table).stream())
            .collect(Collectors.toSet());
    return definitions.stream()
        .filter(each -> each.kind().equals("sequence"))
        .filter(
            each ->
                RestoreSelection.isOwnership(each)
                    || identities.contains(RestoreSelection.dumped(each.name())))
        .map(Manifest.Definition::name)
        .collect(Collectors.toSet());
  }

  /** Frees the names in the open transaction. */
  void borrow() throws SQLException {
    for (int at = 0; at < taken.size(); at++) {
      rename(taken.get(at), aside + at);
    }
  }

  /** Gives the names back, and returns a remark for each. */
  List<String> giveBack() throws SQLException {
    List<String> remarks = new ArrayList<>();
    for (int at = 0; at < taken.size(); at++) {
      ListedName name = taken.get(at);
      String free = freeName(name);
      rename(name, free);
      rename(new ListedName(name.schema(), aside + at), name.name());
      remarks.add(
          "The restored sequence %s is now called %s, as another table's has its name"
              .formatted(name.text(), free));
    }
    return remarks;
  }

  private String freeName(ListedName name) throws SQLException {
    String stem = name.name();
    while (Utf8.encodedLength(stem) > LONGEST_STEM_BYTES) {
      stem = stem.substring(0, stem.offsetByCodePoints(stem.length(), -1));
    }
    int number = 1;
    while (exists(new ListedName(name.schema(), stem + number))) {
      number++;
    }
    return stem + number;
  }

  private boolean exists(ListedName name) throws SQLException {
    return !TextResults.values(
            connection,
            "SELECT 1 WHERE to_regclass(" + Quoting.literal(name.sql()) + ") IS NOT NULL")
        .isEmpty();
  }

  private void rename(ListedName sequence, String name) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("ALTER SEQUENCE " + sequence.sql() + " RENAME TO " + Quoting.name(name));
    }
  }
}
