package org.geoquilt.sql.analyzer;

import java.util.List;
import org.geoquilt.data.type.Column;

/**
 * A table's columns, and the names of those in its primary key if it has one. It may hold the rows
 * of a recursive query.
 */
public record SourceTable(List<Column> definitions, List<String> key, boolean recursive) {
  List<String> columns() {
    return definitions.stream().map(Column::name).toList();
  }
}
