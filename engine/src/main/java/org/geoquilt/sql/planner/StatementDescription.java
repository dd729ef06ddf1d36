package org.geoquilt.sql.planner;

import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/** What a statement takes and yields. No type is UNKNOWN. */
public record StatementDescription(
    List<Type> parameters, List<Column> columns, List<ColumnOrigin> origins) {
  public StatementDescription(List<Type> parameters, List<Column> columns) {
    this(parameters, columns, ColumnOrigin.none(columns.size()));
  }
}
