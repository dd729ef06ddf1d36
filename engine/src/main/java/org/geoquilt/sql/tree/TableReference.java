package org.geoquilt.sql.tree;

/**
 * One place where a query names a table.
 *
 * @param start the position of the name's first token
 * @param end the position after its last one
 * @param alias null if none follows
 * @param renamesColumns whether the alias has a list of names for the columns
 */
public record TableReference(
    TableName name, int start, int end, String alias, boolean renamesColumns) {
  /** The name by which the rest of the query knows the table. */
  public String label() {
    return alias == null ? name.name() : alias;
  }
}
