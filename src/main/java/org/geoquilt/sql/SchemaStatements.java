package org.geoquilt.sql;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.geoquilt.data.Column;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.sql.syntax.TableName;
import org.geoquilt.sql.syntax.Tokens;

/** CREATE, DROP, TRUNCATE and maintenance. A constraint that is not enforced is refused. */
final class SchemaStatements {
  private static final int MAX_COLUMNS = 1600;

  private SchemaStatements() {}

  static Statement create(Tokens tokens) {
    tokens.expect("create");
    if (tokens.accept("table") || tokens.accept("unlogged", "table")) {
      return createTable(tokens);
    }
    if (tokens.accept("index")) {
      return createIndex(tokens);
    }
    if (tokens.accept("extension")) {
      tokens.accept("if", "not", "exists");
      String name = tokens.name();
      if (!name.equals("postgis")) {
        throw SqlException.unsupported("the extension \"" + name + "\"");
      }
      return withoutEffect("CREATE EXTENSION", List.of(), tokens);
    }
    tokens.accept("or", "replace");
    throw SqlException.unsupported("CREATE " + tokens.label().toUpperCase(Locale.ROOT));
  }

  private static Statement createTable(Tokens tokens) {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String table = DataStatements.storedTable(tokens);
    if (tokens.at("as") || tokens.peek(tokens.pastBrackets(0)).is("as")) {
      List<String> names = tokens.optionalNames();
      tokens.expect("as");
      Statement.Query query = DataStatements.query(tokens);
      boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
      return new Statement.CreateTableAs(table, ifNotExists, names, query, withData);
    }
    ColumnDefinitions definitions = ColumnDefinitions.parse(tokens, table);
    List<Column> columns = definitions.columns();
    checkColumns(columns.stream().map(Column::name).toList());
    tokens.refuse("partition", "by");
    tokens.refuse("inherits");
    if (tokens.accept("with")) {
      tokens.skip();
    }
    return new Statement.CreateTable(table, ifNotExists, columns, definitions.rules());
  }

  /** Checks that these can be the columns of one table. */
  static void checkColumns(List<String> names) {
    if (names.size() > MAX_COLUMNS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "tables can have at most " + MAX_COLUMNS + " columns");
    }
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
  }

  /** Every table is already ordered by place, and no other index is built. */
  private static Statement createIndex(Tokens tokens) {
    tokens.accept("concurrently");
    tokens.accept("if", "not", "exists");
    if (!tokens.at("on")) {
      tokens.name();
    }
    tokens.expect("on");
    return withoutEffect("CREATE INDEX", List.of(DataStatements.storedTable(tokens)), tokens);
  }

  static Statement drop(Tokens tokens) {
    tokens.expect("drop");
    if (tokens.accept("index")) {
      return withoutEffect("DROP INDEX", List.of(), tokens);
    }
    if (!tokens.accept("table")) {
      throw SqlException.unsupported("DROP " + tokens.label().toUpperCase(Locale.ROOT));
    }
    boolean ifExists = tokens.accept("if", "exists");
    List<String> tables = tables(tokens);
    tokens.acceptAny("cascade", "restrict");
    return new Statement.DropTable(tables, ifExists);
  }

  static Statement truncate(Tokens tokens) {
    tokens.expect("truncate");
    tokens.accept("table");
    List<String> tables = tables(tokens);
    if (tokens.acceptAny("restart", "continue")) {
      tokens.expect("identity");
    }
    tokens.acceptAny("cascade", "restrict");
    return new Statement.Truncate(tables);
  }

  private static List<String> tables(Tokens tokens) {
    return tokens.list(() -> DataStatements.storedTable(tokens)).stream().distinct().toList();
  }

  /** Comments are not kept, but GDAL sends one with most tables. */
  static Statement comment(Tokens tokens) {
    tokens.expect("comment", "on");
    return withoutEffect("COMMENT", List.of(), tokens);
  }

  static Statement maintenance(Tokens tokens) {
    String tag = tokens.next().text().replace("analyse", "analyze").toUpperCase(Locale.ROOT);
    if (tag.equals("REINDEX")) {
      return withoutEffect(tag, List.of(), tokens);
    }
    while (tokens.atAny("(", "full", "freeze", "verbose", "analyze", "analyse")) {
      tokens.skip();
    }
    List<String> tables = tokens.atEnd() ? List.of() : List.of(TableName.parse(tokens).name());
    return withoutEffect(tag, tables, tokens);
  }

  private static Statement withoutEffect(String tag, List<String> tables, Tokens rest) {
    while (!rest.atEnd()) {
      rest.skip();
    }
    return new Statement.NoEffect(tag, tables);
  }
}
