package org.geoquilt.session.ddl;

import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.statement.Statement;

/** Makes columns NOT NULL without copying the rows, which so keep their history. */
record NotNullCheck(StatementContext context, Load load) {
  /**
   * Fails with 23502 if a column that the altered table requires has a NULL. The commit then fails
   * with 40001 if others have written to the table meanwhile. Both have the same first columns.
   */
  void run(Table table, Table altered) {
    for (int position = 0; position < table.columns().size(); position++) {
      if (altered.columns().get(position).notNull() && !table.columns().get(position).notNull()) {
        requireNoNull(table, table.columns().get(position).name());
        load.base().table(table.id()).ifPresent(load.ddl()::guard);
      }
    }
  }

  private void requireNoNull(Table table, String column) {
    String sql =
        "SELECT 1 FROM %s WHERE %s IS NULL LIMIT 1"
            .formatted(context.names().fullName(table).sql(), Quoting.name(column));
    Statement.Query query = new Statement.Query(Lexer.tokens(sql));
    Plan plan = context.rights().rewriting(table, () -> context.plan(query)).plan();
    try (BatchSource nulls = context.run(plan).withoutEmptyBatches()) {
      if (nulls.next() != null) {
        throw new SqlException(
            SqlState.NOT_NULL_VIOLATION,
            "column \"%s\" of relation \"%s\" contains null values"
                .formatted(column, table.name()));
      }
    }
  }
}
