package org.geoquilt.sql.tree;

/**
 * Names that only Calcite sees. It needs the columns of a query to have different names, and
 * PostgreSQL does not, so those that repeat get a suffix after a character that no SQL text holds.
 */
public final class ColumnNames {
  static final String MARK = "\0";

  /** The column of a table that holds the row id. */
  public static final String ROW_ID = MARK + "row";

  /** The only column of a SELECT that has none. */
  public static final String PLACEHOLDER = MARK + "none";

  private ColumnNames() {}

  public static String distinguished(String name, int position) {
    return name + MARK + position;
  }

  /** The name that a client sees. */
  public static String shown(String name) {
    int mark = name.indexOf(MARK);
    return mark < 0 ? name : name.substring(0, mark);
  }

  /** Whether {@code *} and the client skip the column. */
  public static boolean isHidden(String name) {
    return name.startsWith(MARK);
  }
}
