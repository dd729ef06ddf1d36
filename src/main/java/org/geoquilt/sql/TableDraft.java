package org.geoquilt.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Rule;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.Column;
import org.geoquilt.data.Modifiers;
import org.geoquilt.data.Quoting;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.data.Type;
import org.geoquilt.sql.syntax.Lexer;
import org.geoquilt.sql.syntax.Token;

/** A table's definition while the clauses of CREATE TABLE or ALTER TABLE are applied to it. */
public final class TableDraft {
  private final List<Column> columns;
  private final List<Rule> rules;
  private String name;

  /** For each column, the SQL for its value over a row of the table as it was. */
  private final List<String> sources;

  private boolean rewrites;
  private boolean changesColumns;

  public TableDraft(Table table) {
    name = table.name();
    columns = new ArrayList<>(table.columns());
    rules = new ArrayList<>(table.rules());
    sources = new ArrayList<>(columns.stream().map(c -> Quoting.name(c.name())).toList());
  }

  /** It has no id and no rows. */
  public Table table() {
    SchemaStatements.checkColumns(columns.stream().map(Column::name).toList());
    return new Table(0, name, columns, List.of()).withRules(rules);
  }

  /** Whether the rows must be written again, to change or to check them. */
  public boolean rewrites() {
    return rewrites;
  }

  /** Whether a query that was written for the table may no longer mean the same. */
  public boolean breaksQueries() {
    return changesColumns;
  }

  /** The rows of the altered table, from those that it has. */
  public Statement.Insert copy(String from, String to) {
    String query =
        "SELECT %s FROM public.%s".formatted(String.join(", ", sources), Quoting.name(from));
    return new Statement.Insert(to, List.of(), new Statement.Query(Lexer.tokens(query)), List.of());
  }

  void rename(String other) {
    name = other;
    changesColumns = true;
  }

  boolean has(String column) {
    return columns.stream().anyMatch(each -> each.name().equals(column));
  }

  void add(Column column) {
    Modifiers.of(column);
    columns.add(column);
    sources.add("NULL");
    rewrites = true;
  }

  void drop(String column) {
    int position = position(column);
    if (rules.stream()
        .anyMatch(rule -> rule instanceof Rule.Generated how && mentions(how.value(), column))) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS, "a generated column depends on \"" + column + "\"");
    }
    columns.remove(position);
    sources.remove(position);
    rules.removeIf(
        rule ->
            switch (rule) {
              case Rule.Key key -> key.columns().contains(column);
              case Rule.Check check -> mentions(check.condition(), column);
              case Rule.Default preset -> preset.column().equals(column);
              case Rule.Generated generated -> generated.column().equals(column);
              case Rule.View _ -> false;
            });
    rewrites = true;
    changesColumns = true;
  }

  void rename(String column, String other) {
    change(
        column, old -> new Column(other, old.type(), old.modifiers(), old.notNull(), old.serial()));
    UnaryOperator<String> renamed = each -> each.equals(column) ? other : each;
    rules.replaceAll(
        rule ->
            switch (rule) {
              case Rule.Key key ->
                  new Rule.Key(
                      key.name(), key.columns().stream().map(renamed).toList(), key.primary());
              case Rule.Check check ->
                  new Rule.Check(check.name(), renameIn(check.condition(), column, other));
              case Rule.Default preset ->
                  new Rule.Default(renamed.apply(preset.column()), preset.value());
              case Rule.Generated how ->
                  new Rule.Generated(
                      renamed.apply(how.column()), renameIn(how.value(), column, other));
              case Rule.View view -> view;
            });
    changesColumns = true;
  }

  /** The source may be null, for the column's own value. */
  void retype(String column, Type type, List<String> modifiers, String source) {
    Modifiers.of(type, modifiers);
    change(
        column,
        old ->
            new Column(column, type, modifiers, old.notNull(), old.serial() && type.isInteger()));
    if (source != null) {
      sources.set(position(column), source);
    }
    rewrites = true;
    changesColumns = true;
  }

  Column column(String column) {
    return columns.get(position(column));
  }

  void setNotNull(String column, boolean notNull) {
    if (!notNull && primaryKey().filter(key -> key.columns().contains(column)).isPresent()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "column \"" + column + "\" is in a primary key");
    }
    rewrites |= notNull && !column(column).notNull();
    change(column, old -> new Column(column, old.type(), old.modifiers(), notNull, old.serial()));
  }

  void makeSerial(String column) {
    if (!column(column).type().isInteger()) {
      throw SqlException.unsupported("numbering a column that is not an integer");
    }
    // The copy moves the counter past the stored values, which the check of keys relies on.
    rewrites |= !column(column).serial();
    setNotNull(column, true);
    change(column, old -> new Column(column, old.type(), old.modifiers(), true, true));
  }

  /** A null value takes the default away. */
  void setDefault(String column, String value) {
    change(column, old -> new Column(column, old.type(), old.modifiers(), old.notNull(), false));
    rules.removeIf(rule -> rule instanceof Rule.Default old && old.column().equals(column));
    if (value != null) {
      rules.add(new Rule.Default(column, value));
    }
  }

  /** For a column that is being added, whose existing rows get the value too. */
  void fill(String column, String value) {
    sources.set(position(column), value);
  }

  void generate(String column, String value) {
    rules.add(new Rule.Generated(column, value));
  }

  /** The constraint's name may be null, here and in {@link #addCheck}. */
  void addKey(String constraint, List<String> key, boolean primary) {
    if (primary && primaryKey().isPresent()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + name + "\" are not allowed");
    }
    key.forEach(column -> setNotNull(column, column(column).notNull() || primary));
    String usual = name + (primary ? "_pkey" : "_" + String.join("_", key) + "_key");
    rules.add(new Rule.Key(constraint == null ? usual : constraint, key, primary));
  }

  void addCheck(String constraint, String condition) {
    List<String> read =
        columns.stream().map(Column::name).filter(each -> mentions(condition, each)).toList();
    String usual = name + (read.size() == 1 ? "_" + read.getFirst() : "") + "_check";
    rules.add(new Rule.Check(constraint == null ? usual : constraint, condition));
    rewrites = true;
  }

  void dropConstraint(String constraint, boolean ifExists) {
    boolean found =
        rules.removeIf(
            rule ->
                (rule instanceof Rule.Key key && key.name().equals(constraint))
                    || (rule instanceof Rule.Check check && check.name().equals(constraint)));
    if (!found && !ifExists) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" of relation \"%s\" does not exist".formatted(constraint, name));
    }
  }

  private Optional<Rule.Key> primaryKey() {
    return table().rules(Rule.Key.class).stream().filter(Rule.Key::primary).findAny();
  }

  private int position(String column) {
    return Column.positions(columns, List.of(column)).getFirst();
  }

  private void change(String column, UnaryOperator<Column> change) {
    columns.set(position(column), change.apply(column(column)));
  }

  private static boolean mentions(String sql, String column) {
    return !renameIn(sql, column, column + "_").equals(Token.written(Lexer.tokens(sql)));
  }

  /** A function or a type may have the column's name too. */
  private static String renameIn(String sql, String column, String other) {
    List<Token> tokens = new ArrayList<>(Lexer.tokens(sql));
    for (int i = 0; i < tokens.size(); i++) {
      boolean isType = i > 0 && (tokens.get(i - 1).is("::") || tokens.get(i - 1).is("as"));
      Token next = i + 1 < tokens.size() ? tokens.get(i + 1) : tokens.get(i);
      if (tokens.get(i).names(column)
          && !isType
          && !next.is("(")
          && next.kind() != Token.Kind.STRING) {
        tokens.set(i, new Token(Token.Kind.QUOTED_NAME, other));
      }
    }
    return Token.written(tokens);
  }
}
