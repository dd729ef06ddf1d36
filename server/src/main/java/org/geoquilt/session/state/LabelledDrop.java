package org.geoquilt.session.state;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadScript;
import org.geoquilt.metadata.LoadSignature;

/**
 * The idempotency key of a transaction that drops tables and is no load. It cannot be the session's
 * label, which a script that goes on to create and fill the table needs for its rows. So the first
 * such transaction after the label is set has a key that is derived from it:
 *
 * <pre>
 * LABEL [drop]          that transaction
 * LABEL [after drop]    a later definition: the drop only made room for a load
 * </pre>
 */
record LabelledDrop(Catalog catalog, Settings settings) {
  private static final String DROP = " [drop]";
  private static final String AFTER = " [after drop]";

  /** Whether a transaction that drops these tables is named by the label. */
  boolean covers(List<Table> dropped) {
    return settings.loadLabel() != null
        && !settings.isAfterLabelledDrop()
        && dropped.stream().noneMatch(table -> table.name().startsWith(Table.TEMPORARY));
  }

  /** The one that has committed the key, of which the next drop may be a retry. */
  Optional<LoadRecord> earlier() {
    return covers(List.of()) ? record(DROP) : Optional.empty();
  }

  /** The definition that followed it, if the next one may be a retry of that. */
  Optional<LoadRecord> follower() {
    return settings.isAfterLabelledDrop() ? record(AFTER) : Optional.empty();
  }

  /**
   * Whether it is a script's fresh start, and no retry: the load that it made room for has not been
   * committed, and no rows would go.
   */
  boolean startsAgain(LoadSignature signature, List<Table> dropped) {
    boolean creates = !signature.script().map(LoadScript::tables).orElseThrow().isEmpty();
    return dropped.stream().allMatch(table -> table.rows() == 0)
        && record("").isEmpty()
        && (creates || record(AFTER).isPresent());
  }

  /**
   * For a later drop, which has no key. In a script that is sent again it would take away the rows
   * of a committed load, whose retry does not bring them back.
   */
  void requireLoadIsSpared(List<Table> dropped) {
    Optional<LoadRecord> load = settings.isAfterLabelledDrop() ? record("") : Optional.empty();
    for (Table table : dropped) {
      if (load.filter(found -> found.tableIds().contains(table.ancestry().first())).isPresent()) {
        throw new SqlException(
            SqlState.NOT_IN_PREREQUISITE_STATE,
            "load \"%s\" is already committed, and this would drop its table \"%s\""
                .formatted(settings.loadLabel(), table.name()),
            "Nothing was changed. To drop the table all the same, RESET geoquilt.load_label.",
            null);
      }
    }
  }

  /** For a drop that is covered, or any other definition. Null if there is nothing to record. */
  String freeKey(boolean isCovered) {
    String suffix = isCovered ? DROP : AFTER;
    return (isCovered || settings.isAfterLabelledDrop()) && record(suffix).isEmpty()
        ? settings.loadLabel() + suffix
        : null;
  }

  private Optional<LoadRecord> record(String suffix) {
    return catalog.load(settings.loadLabel() + suffix);
  }
}
