package org.geoquilt.sql.tree;

import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Tokens;

/** The name of a table as it was written. The schema is null if none was. */
public record TableName(String schema, String name) {
  public static final String PUBLIC = "public";

  public static TableName parse(Tokens tokens) {
    // No table inherits from another, so ONLY and * change nothing.
    boolean only = tokens.accept("only");
    List<String> parts =
        only && tokens.at("(") ? tokens.bracketed(tokens::dottedName) : tokens.dottedName();
    if (!only) {
      tokens.accept("*");
    }
    if (parts.size() > 2) {
      throw SqlException.unsupported("a reference to another database");
    }
    return new TableName(parts.size() == 2 ? parts.getFirst() : null, parts.getLast());
  }

  /** The table that a {@link #key} stands for. */
  public static TableName ofKey(String key) {
    int mark = key.indexOf(ColumnNames.MARK);
    return new TableName(mark < 0 ? null : key.substring(0, mark), key.substring(mark + 1));
  }

  /** The single name by which Calcite knows the table. */
  public String key() {
    return schema == null ? name : schema + ColumnNames.MARK + name;
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
