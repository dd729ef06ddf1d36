package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;

/**
 * A table as one query sees it. A view's query sees the columns that the table had when the view
 * was made, under the names that they had then.
 *
 * @param positions of those columns in the table as it is now
 */
record BoundTable(Table table, List<Integer> positions, List<String> names) {
  static BoundTable whole(Table table) {
    List<String> names = table.columns().stream().map(Column::name).toList();
    return new BoundTable(table, PlanBuilder.positions(0, names.size()), names);
  }

  /** A column that has been dropped is left out, since the view cannot have used it. */
  static BoundTable of(ViewSource source, Table table) {
    List<Integer> positions = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int at = 0; at < source.columnIds().size(); at++) {
      int position = table.columnIds().ids().indexOf(source.columnIds().get(at));
      if (position >= 0) {
        positions.add(position);
        names.add(source.columnNames().get(at));
      }
    }
    return new BoundTable(table, positions, names);
  }

  List<Column> columns() {
    List<Column> columns = new ArrayList<>();
    for (int at = 0; at < positions.size(); at++) {
      columns.add(table.columns().get(positions.get(at)).named(names.get(at)));
    }
    return columns;
  }

  /** Returns a scan of these columns, and then of the row's id. It checks no right. */
  Plan scan(String name) {
    List<Type> types = columns().stream().map(Column::type).toList();
    return new Scan(
        table.id(),
        name,
        PlanBuilder.concat(positions, List.of(Scan.ROW_ID)),
        PlanBuilder.concat(types, List.of(Type.BIGINT)),
        Expr.TRUE);
  }

  /** The columns of the primary key. None if there is no such key, or it has a later column. */
  List<String> primaryKey() {
    List<Integer> key =
        table.rules(TableRule.Key.class).stream()
            .filter(TableRule.Key::primary)
            .flatMap(primary -> Column.positions(table.columns(), primary.columns()).stream())
            .toList();
    return positions.containsAll(key)
        ? key.stream().map(position -> names.get(positions.indexOf(position))).toList()
        : List.of();
  }
}
