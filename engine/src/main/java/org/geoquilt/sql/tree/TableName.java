package org.geoquilt.sql.tree;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Tokens;

/** The name of a table as it was written. The schema is null if none was. */
public record TableName(String schema, String name) implements Comparable<TableName> {
  private static final Comparator<TableName> ORDER =
      Comparator.comparing(TableName::name)
          .thenComparing(TableName::schema, Comparator.nullsFirst(Comparator.naturalOrder()));

  public static final String PUBLIC = "public";

  /**
   * In place of a schema, it says that the name is looked for on the search path, and never means a
   * WITH query. No schema can have this name.
   */
  private static final String ON_SEARCH_PATH = "pg_search_path";

  /** The name in a {@link ListedName}. The search path plays no part. */
  public static TableName ofListed(String text) {
    ListedName listed = ListedName.parse(text);
    return new TableName(listed.schemaOrPublic(), listed.name());
  }

  /** Returns the first reading of a procedure's argument that fits, or else the first of all. */
  public static TableName ofListed(String text, Predicate<TableName> fits) {
    return ListedName.readingsOf(text).stream()
        .map(each -> new TableName(each.schema(), each.name()))
        .filter(fits)
        .findFirst()
        .orElse(ofListed(text));
  }

  public static TableName parse(Tokens tokens) {
    // No table inherits from another, so ONLY and * change nothing.
    boolean only = tokens.accept("only");
    List<String> parts =
        only && tokens.at("(") ? tokens.bracketed(tokens::dottedName) : tokens.dottedName();
    if (!only) {
      tokens.accept("*");
    }
    if (parts.size() > 3) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "improper qualified name (too many dotted names): " + String.join(".", parts));
    }
    // A third part names the one database, which answers to any name.
    return new TableName(parts.size() > 1 ? parts.get(parts.size() - 2) : null, parts.getLast());
  }

  /** The table that a {@link #key} stands for. */
  public static TableName ofKey(String key) {
    int mark = key.indexOf(ColumnNames.MARK);
    return new TableName(mark < 0 ? null : key.substring(0, mark), key.substring(mark + 1));
  }

  public boolean isQualified() {
    return schema != null && !schema.equals(ON_SEARCH_PATH);
  }

  /**
   * The name for a query in which it must mean a relation, whatever the WITH queries are called.
   */
  public TableName asRelation() {
    return schema == null ? new TableName(ON_SEARCH_PATH, name) : this;
  }

  public String sql() {
    return (schema == null ? "" : Quoting.name(schema) + ".") + Quoting.name(name);
  }

  /** See {@link ListedName}. */
  public String listed() {
    return new ListedName(schema, name).text();
  }

  /** The single name by which Calcite knows the table. */
  public String key() {
    return schema == null ? name : schema + ColumnNames.MARK + name;
  }

  /** A hash table needs an order to stay fast among names whose hash codes collide. */
  @Override
  public int compareTo(TableName other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return isQualified() ? schema + "." + name : name;
  }
}
