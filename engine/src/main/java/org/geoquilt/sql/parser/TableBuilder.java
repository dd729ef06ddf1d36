package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.catalog.ColumnIds;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.SequenceClauses;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.statement.TableDefinitionEditor;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.TableName;

/**
 * Parse analysis of CREATE TABLE and ALTER TABLE: a table's definition while their subcommands are
 * applied to it. It also tells whether the table must be rewritten, and by which query.
 */
public final class TableBuilder implements TableDefinitionEditor {
  private static final int MAX_COLUMNS = 1600;

  private final List<Column> columns;
  private final TableRulesBuilder rules;
  private final String name;
  private ColumnIds columnIds;

  /** For each column, the SQL for its value over a row of the table as it was; null for NULL. */
  private final List<String> sources;

  private final List<String> added = new ArrayList<>();
  private final Set<String> retyped = new HashSet<>();
  private final List<TableRule> stated = new ArrayList<>();
  private final Table original;

  private boolean rewrites;

  private final Map<String, SequenceClauses> identities = new HashMap<>();

  public TableBuilder(Table table) {
    original = table;
    name = table.name();
    columnIds = table.columnIds();
    columns = new ArrayList<>(table.columns());
    rules = new TableRulesBuilder(table.rules());
    sources = new ArrayList<>(columns.stream().map(c -> Quoting.name(c.name())).toList());
  }

  /**
   * A table with the model's columns and rules. Its keys and indexes have yet to be named, and its
   * identities to get sequences of their own.
   */
  public static Table like(Table model, String name) {
    List<TableRule> others =
        model.rules().stream()
            .map(
                rule ->
                    rule instanceof TableRule.Indexed index
                        ? index.as(TableRule.Indexed.NEW_UNNAMED, "")
                        : rule)
            .filter(
                rule ->
                    !(rule instanceof TableRule.Default value && model.isIdentity(value.column())))
            .filter(
                rule -> !(rule instanceof TableRule.Comment comment && comment.column().isEmpty()))
            .toList();
    return new Table(0, name, model.columns(), List.of()).withRules(others);
  }

  /** Checks that these can be the columns of one table. */
  public static void checkColumns(List<String> names) {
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

  /**
   * The original, with its new definition. A serial column that has no default needs a new
   * sequence.
   */
  public Table table() {
    checkColumns(columns.stream().map(Column::name).toList());
    return original.withColumns(columns, columnIds).withRules(rules.all());
  }

  /** The defaults, formulas and checks that the subcommands have written. */
  public List<TableRule> stated() {
    return List.copyOf(stated);
  }

  private void state(TableRule rule) {
    rules.add(rule);
    stated.add(rule);
  }

  /**
   * Whether the rows must be written again, to change or to check them. The values of new columns
   * are not looked at.
   */
  public boolean rewrites() {
    return rewrites || Column.tiledAmong(columns) != Column.tiledAmong(original.columns());
  }

  /** Whether stored values may change, and so change again if the statement is repeated. */
  public boolean retypes() {
    return !retyped.isEmpty();
  }

  /** The clauses for the sequence of each identity that was made or altered, by its column. */
  public Map<String, SequenceClauses> identities() {
    return Map.copyOf(identities);
  }

  /** Returns the SQL for the value that the rows get in a new column, unless that is NULL. */
  public Optional<String> valueOfAdded(int position) {
    return Optional.ofNullable(sources.get(position));
  }

  /** Whether a subcommand has added the column. */
  public boolean adds(String column) {
    return added.contains(column);
  }

  /**
   * The rows of the altered table, in the order in which they were loaded, for a copy that has no
   * rules yet.
   */
  public Statement.Insert copy(TableName from, TableName to) {
    List<Integer> given =
        IntStream.range(0, columns.size()).filter(i -> sources.get(i) != null).boxed().toList();
    String query =
        "SELECT %s FROM %s ORDER BY"
            .formatted(String.join(", ", given.stream().map(sources::get).toList()), from.sql());
    List<Token> tokens = new ArrayList<>(Lexer.tokens(query));
    tokens.add(new Token(Token.Kind.QUOTED_NAME, ColumnNames.ROW_ID));
    List<String> names = given.stream().map(i -> columns.get(i).name()).toList();
    return new Statement.Insert(to, names, false, new Statement.Query(tokens));
  }

  @Override
  public boolean has(String column) {
    return columns.stream().anyMatch(each -> each.name().equals(column));
  }

  @Override
  public void add(Column column) {
    TypeModifierText.parse(column);
    columns.add(column);
    columnIds = columnIds.plusColumn();
    checkColumns(columns.stream().map(Column::name).toList());
    sources.add(null);
    added.add(column.name());
  }

  @Override
  public void drop(String column) {
    int position = position(column);
    rules.dropColumn(column);

    columns.remove(position);
    columnIds = columnIds.minusColumnAt(position);
    sources.remove(position);
    rewrites = true;
  }

  @Override
  public void rename(String column, String other) {
    checkColumns(List.of(column, other));

    change(
        column, old -> new Column(other, old.type(), old.modifiers(), old.notNull(), old.serial()));
    rules.renameColumn(column, other);
  }

  @Override
  public void retype(String column, Type type, List<String> modifiers, String source) {
    TypeModifierText.parse(type, modifiers);
    if (!retyped.add(column)) {
      throw SqlException.unsupported("retyping a column twice in one statement");
    }
    if (table().generates(column) && source != null) {
      throw SqlException.unsupported("USING for a generated column");
    }
    requireSameMeaning(column(column), type);
    change(column, old -> new Column(column, type, modifiers, old.notNull(), old.serial()));
    columns.set(position(column), column(column).withCollation(false));
    if (source != null) {
      sources.set(position(column), source);
    }
    rewrites = true;
  }

  /** Refuses a type under which a column's rules or its numbering would not do the same. */
  private void requireSameMeaning(Column column, Type type) {
    rules.requireNoGeneratedColumnReads(column.name(), SqlState.FEATURE_NOT_SUPPORTED);
    boolean alike =
        type == column.type()
            || (type.isInteger() && column.type().isInteger())
            || List.of(Type.TEXT, Type.VARCHAR).containsAll(List.of(type, column.type()));
    if (!alike && (column.serial() || rules.anyIsTyped(column.name()))) {
      throw SqlException.unsupported(
          "this new type for a column that is serial, or has a default, a check or a formula,",
          "Drop the default or the constraint first, and add it again afterwards.");
    }
  }

  @Override
  public void tileBy(String column) {
    int chosen = position(column);
    if (!columns.get(chosen).type().hasPlace()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"" + column + "\" is neither geometry nor geography");
    }
    if (chosen != Column.tiledAmong(columns)) {
      columns.replaceAll(each -> each.chosenForTiling(each.name().equals(column)));
      rewrites = true;
    }
  }

  @Override
  public Column column(String column) {
    return columns.get(position(column));
  }

  @Override
  public void setNotNull(String column, boolean notNull) {
    if (!notNull && rules.primaryKey().filter(key -> key.columns().contains(column)).isPresent()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "column \"" + column + "\" is in a primary key");
    }
    if (!notNull && table().isIdentity(column)) {
      throw isGenerated(column);
    }
    change(column, old -> new Column(column, old.type(), old.modifiers(), notNull, old.serial()));
  }

  @Override
  public void makeIdentity(String column, boolean always, SequenceClauses clauses) {
    if (!column(column).type().isInteger()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column type must be smallint, integer, or bigint");
    } else if (added.contains(column)) {
      setNotNull(column, true);
    }
    if (column(column).serial()
        || table().defaultOf(column).isPresent()
        || table().generates(column)) {
      throw new SqlException(
          added.contains(column) ? SqlState.SYNTAX_ERROR : SqlState.NOT_IN_PREREQUISITE_STATE,
          "column \"" + column + "\" already has a default value, or is generated");
    } else if (!column(column).notNull()) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "column \"" + column + "\" must be declared NOT NULL before identity can be added");
    }
    makeSerial(column);
    rules.add(new TableRule.Identity(column, always));
    identities.put(column, clauses);
  }

  void makeSerial(String column) {
    change(column, old -> old.numbered(true));
  }

  @Override
  public void alterIdentity(String column, Optional<Boolean> always, SequenceClauses clauses) {
    requireIdentity(column);
    always.ifPresent(chosen -> rules.setIdentity(column, chosen));
    if (identities.putIfAbsent(column, clauses) != null) {
      throw SqlException.unsupported("altering an identity twice in one statement");
    }
  }

  @Override
  public void dropIdentity(String column, boolean ifExists) {
    if (!ifExists || table().isIdentity(column(column).name())) {
      requireIdentity(column);
      rules.dropDefault(column);
      change(column, old -> old.numbered(false));
    }
  }

  private void requireIdentity(String column) {
    if (!table().isIdentity(column(column).name())) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "column \"%s\" of relation \"%s\" is not an identity column".formatted(column, name));
    }
  }

  private static SqlException isGenerated(String column) {
    return new SqlException(SqlState.SYNTAX_ERROR, "column \"" + column + "\" is generated");
  }

  /** Unlike in PostgreSQL, dropping the default of an identity BY DEFAULT ends the identity. */
  @Override
  public void setDefault(String column, String value) {
    boolean isNewSerial = added.contains(column) && column(column).serial();
    if (table().generates(column)
        || rules.all().contains(new TableRule.Identity(column, true))
        || (value != null && (isNewSerial || table().isIdentity(column)))) {
      throw isGenerated(column);
    }
    change(column, old -> old.numbered(false));
    rules.dropDefault(column);
    if (value != null) {
      state(new TableRule.Default(column, value));
    }
  }

  @Override
  public void fill(String column, String value) {
    sources.set(position(column), value);
  }

  @Override
  public void generate(String column, String value) {
    state(new TableRule.Generated(column, value));
    rewrites = true;
  }

  @Override
  public void addKey(String constraint, List<String> key, boolean primary) {
    if (primary && rules.primaryKey().isPresent()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + name + "\" are not allowed");
    }
    key.forEach(column -> setNotNull(column, column(column).notNull() || primary));
    String usual = primary ? "pkey" : String.join("_", key) + "_key";
    long oid = constraint == null ? TableRule.Indexed.NEW_UNNAMED : TableRule.Indexed.NEW;
    rules.add(new TableRule.Key(rules.freeName(name, constraint, usual), key, primary, true, oid));
  }

  @Override
  public void addCheck(String constraint, String condition) {
    List<String> read =
        columns.stream()
            .map(Column::name)
            .filter(each -> constraint == null && ColumnReferences.reads(condition, each))
            .toList();
    String usual = read.size() == 1 ? read.getFirst() + "_check" : "check";
    state(
        new TableRule.Check(
            rules.freeName(name, constraint, usual),
            ColumnReferences.unqualified(condition, name)));
    rewrites = true;
  }

  /** Adds a check from a backup without parsing it, since this release may refuse its text. */
  void addStoredCheck(String constraint, String condition) {
    state(new TableRule.Check(rules.freeName(name, constraint, "check"), condition));
  }

  @Override
  public void dropConstraint(String constraint, boolean ifExists) {
    rules.dropConstraint(name, constraint, ifExists);
  }

  private int position(String column) {
    return Column.positions(columns, List.of(column)).getFirst();
  }

  private void change(String column, UnaryOperator<Column> change) {
    Column old = column(column);
    columns.set(
        position(column),
        change.apply(old).chosenForTiling(old.tiling()).withCollation(old.collated()));
  }
}
