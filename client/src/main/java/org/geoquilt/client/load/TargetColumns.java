package org.geoquilt.client.load;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.data.type.Column;

/**
 * What a load must know of its table's columns.
 *
 * @param all those that take values
 * @param defaulted the names of those that have a default
 * @param fields by a column's name, the field that it was made for, if its comment says so
 * @param drawn the position among all of the one that takes a file's geometry, or -1
 */
record TargetColumns(
    List<Column> all, Set<String> defaulted, Map<String, String> fields, int drawn) {
  static final TargetColumns NONE = plain(List.of());

  /** Returns these columns without defaults or comments. */
  static TargetColumns plain(List<Column> all) {
    return new TargetColumns(all, Set.of(), Map.of(), Column.drawnAmong(all));
  }

  TargetColumns withoutDefaults() {
    return new TargetColumns(all, Set.of(), Map.of(), drawn);
  }
}
