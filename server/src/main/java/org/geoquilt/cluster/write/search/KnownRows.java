package org.geoquilt.cluster.write.search;

import java.util.HashSet;
import java.util.Set;
import org.geoquilt.catalog.CommittedRows;
import org.geoquilt.catalog.Table;
import org.geoquilt.storage.layer.ChangeLog;

/**
 * Some of a table's stored rows, by where they came from: the commits after one version and up to a
 * state of the table, and the pending parts with these ids.
 */
record KnownRows(long after, CommittedRows state, Set<Long> parts) {
  static final KnownRows NONE = new KnownRows(0, CommittedRows.none(0), Set.of());

  /**
   * Adds the rows that a table names. If its commits do not adjoin the known ones, it replaces
   * those.
   */
  KnownRows plus(Table rows) {
    ChangeLog log = rows.committed().log();
    Set<Long> all = new HashSet<>(parts);
    rows.pending().forEach(part -> all.add(part.id()));
    if (log.isEmpty()) {
      return new KnownRows(after, state, all);
    }
    return new KnownRows(
        log.floor() == state.log().version() ? after : log.floor(), rows.committed(), all);
  }

  /** Narrows a table to rows among which are all that are not known. */
  Table removeFrom(Table rows) {
    ChangeLog log = rows.committed().log();
    Table others =
        rows.withPending(
            rows.pending().stream().filter(part -> !parts.contains(part.id())).toList());
    return after <= log.floor() && log.floor() < state.log().version()
        ? others.withCommitted(rows.committed().since(state))
        : others;
  }
}
