package org.geoquilt.sql.parser;

import java.util.List;
import java.util.Objects;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.TableName;

/**
 * The table that a statement changes, as the statement names it.
 *
 * @param alias null if none was written
 */
record ChangeTarget(TableName table, String alias) {
  /** Parses a table and its optional alias, after which this keyword may come. */
  static ChangeTarget parse(Tokens tokens, String nextKeyword) {
    TableName table = TableName.parse(tokens);
    boolean aliased = tokens.accept("as") || (tokens.atName() && !tokens.at(nextKeyword));
    return new ChangeTarget(table, aliased ? tokens.name() : null);
  }

  /** Returns the quoted name by which expressions refer to the table. */
  String label() {
    return Quoting.name(Objects.requireNonNullElse(alias, table.name()));
  }

  String from() {
    return "FROM " + table.asRelation().sql() + (alias == null ? "" : " " + label());
  }

  QueryText selectRowId() {
    return new QueryText().sql("SELECT " + label() + ".").name(ColumnNames.ROW_ID);
  }

  /** Returns the start of a query for each row's id and columns. */
  QueryText selectRows(List<Token> with) {
    return new QueryText().tokens(with).append(selectRowId()).sql(", " + label() + ".*");
  }
}
