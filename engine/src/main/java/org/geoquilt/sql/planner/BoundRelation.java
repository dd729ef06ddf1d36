package org.geoquilt.sql.planner;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Values;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.TableName;

/**
 * What a name in FROM stands for. The last of its columns is the row's id.
 *
 * @param rows null for a stored table or a view, whose rows only {@link TableAccess} gives
 */
record BoundRelation(List<Column> columns, Supplier<Plan> rows) {
  static BoundRelation of(List<Column> columns, String rowId, Supplier<Plan> rows) {
    return new BoundRelation(
        PlanBuilder.concat(columns, List.of(new Column(rowId, Type.BIGINT))), rows);
  }

  static BoundRelation ofBatches(List<Column> columns, List<Batch> rows) {
    return held(columns, () -> Batch.concat(typesOf(columns), rows));
  }

  static BoundRelation computed(VirtualTable table, boolean withRows) {
    return withRows
        ? held(table.columns(), table.rows())
        : held(table.columns(), () -> Batch.ofRows(typesOf(table.columns()), List.of()));
  }

  /** Returns a system table with one more column, which has the table's oid. */
  static VirtualTable withOid(VirtualTable table, TableName name, NameEnvironment environment) {
    Expr relation =
        environment
            .call("regclass", List.of(new Expr.Constant(name.sql(), Type.TEXT)))
            .orElseThrow();
    Evaluator oid = ExpressionCompiler.compile(Expressions.cast(relation, Type.OID));
    return new VirtualTable(
        PlanBuilder.concat(table.columns(), List.of(new Column(RowIdColumn.TABLE_OID, Type.OID))),
        () -> {
          Batch rows = table.rows().get();
          return rows.beside(new Batch(rows.size(), List.of(oid.evaluate(rows).flat())));
        });
  }

  /** The gateway holds these rows, and their ids are their positions. */
  private static BoundRelation held(List<Column> columns, Supplier<Batch> rows) {
    List<Type> types = PlanBuilder.concat(typesOf(columns), List.of(Type.BIGINT));
    return of(
        columns,
        ColumnNames.ROW_ID,
        Suppliers.memoize(() -> new Values(types, numbered(rows.get()))));
  }

  private static Batch numbered(Batch rows) {
    return rows.beside(
        new Batch(
            rows.size(), List.of(new LongVector(LongStream.range(0, rows.size()).toArray()))));
  }

  private static List<Type> typesOf(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }
}
