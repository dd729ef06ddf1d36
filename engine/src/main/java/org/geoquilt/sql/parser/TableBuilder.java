package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
  private String name;
  private ColumnIds columnIds;

  /**
   * For each column, the SQL for its value over a row of the table as it was; null for NULL or a
   * new number.
   */
  private final List<String> sources;

  private final List<String> added = new ArrayList<>();
  private final Set<String> retyped = new HashSet<>();
  private final List<TableRule> stated = new ArrayList<>();
  private final Table original;

  private boolean rewrites;

  private boolean namesSequence;

  public TableBuilder(Table table) {
    original = table;
    name = table.name();
    columnIds = table.columnIds();
    columns = new ArrayList<>(table.columns());
    rules = new TableRulesBuilder(table.rules());
    sources = new ArrayList<>(columns.stream().map(c -> Quoting.name(c.name())).toList());
  }

  /** A table with the model's columns and rules. Its keys and indexes have yet to be named. */
  public static Table like(Table model, String name) {
    if (model.serial().isPresent()) {
      throw SqlException.unsupported(
          "LIKE INCLUDING ALL of a table that has a serial column",
          "Two tables cannot share a counter. Write out the columns.");
    }
    List<TableRule> others =
        model.rules().stream()
            .map(
                rule ->
                    rule instanceof TableRule.Indexed index
                        ? index.as(TableRule.Indexed.NEW_UNNAMED, "")
                        : rule)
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

  /** The original, with its new definition. */
  public Table table() {
    if (columns.stream().filter(Column::serial).count() > 1) {
      throw SqlException.unsupported("a second serial column in one table");
    }
    checkColumns(columns.stream().map(Column::name).toList());
    return original.named(name).withColumns(columns, columnIds).withRules(rules.all());
  }

  /** The defaults, formulas and checks that the subcommands have written. */
  public List<TableRule> stated() {
    return List.copyOf(stated);
  }

  private void state(TableRule rule) {
    rules.add(rule);
    stated.add(rule);
  }

  /** Whether the rows must be written again, to change or to check them. */
  public boolean rewrites() {
    return rewrites;
  }

  /** Whether stored values may change, and so change again if the statement is repeated. */
  public boolean retypes() {
    return !retyped.isEmpty();
  }

  /** Whether its serial column is a new one, which counts from 1. */
  public boolean restartsSequence() {
    return table().serial().filter(column -> added.contains(column.name())).isPresent();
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
    return new Statement.Insert(to, names, false, new Statement.Query(tokens), List.of());
  }

  public void rename(String other) {
    keepSequenceName();
    name = other;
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
    rewrites = true;
  }

  @Override
  public void drop(String column) {
    int position = position(column);
    rules.dropColumn(column);
    if (column(column).serial()) {
      rules.dropSequence();
    }
    columns.remove(position);
    columnIds = columnIds.minusColumnAt(position);
    sources.remove(position);
    rewrites = true;
  }

  @Override
  public void rename(String column, String other) {
    checkColumns(List.of(column, other));
    if (column(column).serial()) {
      keepSequenceName();
    }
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
    if (!columns.get(chosen).type().isSpatial()) {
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
    if (!notNull && column(column).serial()) {
      throw SqlException.unsupported("NULL in a serial column", "Drop its default first.");
    }
    rewrites |= notNull && !column(column).notNull();
    change(column, old -> new Column(column, old.type(), old.modifiers(), notNull, old.serial()));
  }

  @Override
  public void setSequenceDefault(String column, String sequence) {
    Optional<TableRule.Sequence> own =
        sequence().filter(it -> column(column).serial() && it.name().equals(sequence));
    String usual = TableRule.Sequence.usualName(name, column);
    if (own.isEmpty() && !sequence.equals(usual)) {
      throw SqlException.unsupported(
          "a sequence that is not the column's own",
          "Make the column serial, or name the sequence %s.".formatted(usual));
    }
    namesSequence |= own.isEmpty();
    makeSerial(column);
    rules.add(own.orElse(new TableRule.Sequence(sequence, false)));
  }

  private Optional<TableRule.Sequence> sequence() {
    return new Table(0, name, columns, List.of()).withRules(rules.all()).sequence();
  }

  /** Before a name changes that it may be derived from. */
  private void keepSequenceName() {
    Optional<TableRule.Sequence> sequence = sequence();
    rules.dropSequence();
    sequence.ifPresent(rules::add);
  }

  /** Whether a column has been given another sequence, by a default of nextval. */
  public boolean namesSequence() {
    return namesSequence;
  }

  @Override
  public void makeIdentity(String column, boolean always) {
    if (added.contains(column)) {
      setNotNull(column, true);
    }
    makeSerial(column);
    rules.add(new TableRule.Identity(column, always));
  }

  void makeSerial(String column) {
    if (!column(column).type().isInteger() || !column(column).notNull()) {
      throw SqlException.unsupported("numbering a column that is not an integer and NOT NULL");
    }
    // The copy moves the counter past the stored values, which the check of keys relies on.
    rewrites |= !column(column).serial();
    setDefault(column, null);
    change(column, old -> old.numbered(true));
  }

  @Override
  public void setDefault(String column, String value) {
    if (table().generates(column) || rules.all().contains(new TableRule.Identity(column, true))) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "column \"" + column + "\" is generated");
    }
    if (column(column).serial()) {
      rules.dropSequence();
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
    state(new TableRule.Check(rules.freeName(name, constraint, usual), condition));
    rewrites = true;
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
