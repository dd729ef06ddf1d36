package org.geoquilt.session.ddl;

import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;

/** Names that no stored table has, and that would belong to something else in PostgreSQL. */
final class TakenNames {
  /** A stored table of such a name would hide the list from every session. */
  static final Set<String> OF_POSTGIS =
      Set.of("spatial_ref_sys", "geometry_columns", "geography_columns");

  private TakenNames() {}

  /**
   * For a table whose default names its sequence. In PostgreSQL a renamed table keeps the sequence
   * of its old name, so the two would share it. Only its primary key still tells of that name.
   */
  static void requireOwnSequence(Table table, Snapshot snapshot) {
    for (Table other : snapshot.tables()) {
      if (!other.name().equals(table.name())
          && other.serial().map(Column::name).equals(table.serial().map(Column::name))
          && other.rules(TableRule.Key.class).stream()
              .anyMatch(key -> key.name().equals(table.name() + "_pkey"))) {
        throw SqlException.unsupported(
            "counting with the sequence of \"" + other.name() + "\"",
            "Two tables cannot share a counter. Make the column serial, and call setval.");
      }
    }
  }
}
