package org.geoquilt.sql.tree;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;

/**
 * The factory of one query's syntax tree. It interns operators, so that equal meanings get the same
 * one.
 */
public final class NodeFactory {
  /** Our errors do not say where in the text they are, so no node has a position. */
  public static final SqlParserPos NOWHERE = SqlParserPos.ZERO;

  private final Map<String, List<String>> recordColumns = new HashMap<>();
  private final Map<CallMeaning, SqlOperator> operators = new HashMap<>();
  private final IdentityHashMap<SqlNode, ColumnLabel> headings = new IdentityHashMap<>();
  private final Set<TableName> tables = new LinkedHashSet<>();
  private final Map<Integer, TableReference> references = new TreeMap<>();
  private final NavigableMap<Integer, CallSite> calls = new TreeMap<>();
  private final Set<TableName> qualifiers = new HashSet<>();
  private final Set<Integer> columnPositions = new HashSet<>();
  private final Set<SqlNode> unaliased = Sets.newIdentityHashSet();
  private final Set<SqlNode> scalars = Sets.newIdentityHashSet();
  private final IdentityHashMap<SqlNode, Set<String>> hidden = new IdentityHashMap<>();
  private final List<String> withNames = new ArrayList<>();
  private final Collations collations = new Collations();
  private final ParameterOrder parameters = new ParameterOrder();
  private final Literals literals = new Literals();
  private final ColumnMentions mentions = new ColumnMentions();
  private final ExpressionSpans spans = new ExpressionSpans();
  private int aliases;
  private boolean takesAllColumns;

  /** What a column is called for want of an alias. A weak one gives way to an enclosing cast. */
  private record ColumnLabel(String text, boolean strong) {}

  public SqlNode call(CallMeaning meaning, List<SqlNode> operands) {
    String name = "#" + operators.size();
    SqlOperator operator =
        operators.computeIfAbsent(
            meaning,
            _ ->
                meaning instanceof CallMeaning.Aggregation aggregation
                    ? new OpaqueOperator.Aggregator(name, aggregation)
                    : new OpaqueOperator.Scalar(name, meaning));
    return operator.createCall(NOWHERE, operands);
  }

  public SqlNode function(String name, SqlNode... operands) {
    return function(name, List.of(operands));
  }

  public SqlNode function(String name, List<SqlNode> operands) {
    collations.noteCall(name, operands);
    CallMeaning function = new CallMeaning.Function(name);
    // It gives text here.
    if (name.equals("pg_typeof")
        && operands.size() == 1
        && function.equals(OpaqueOperator.meaningOf(operands.getFirst()))) {
      return literal(new Expr.Constant("regtype", Type.TEXT));
    }
    return call(function, operands);
  }

  /** Returns the call of a scalar subquery, made equal to all that are written alike. */
  public SqlNode writtenAs(List<Token> written, SqlCall call) {
    return new OpaqueOperator.Scalar(
            call.getOperator().getName(), OpaqueOperator.meaningOf(call), written)
        .createCall(NOWHERE, call.getOperandList());
  }

  /** All uses of a parameter have one name, and so are the same to GROUP BY. */
  public SqlNode parameter(int number) {
    return new OpaqueOperator.Scalar(
            "$" + number, new CallMeaning.Parameter(number, parameters.add()))
        .createCall(NOWHERE);
  }

  public ParameterOrder parameters() {
    return parameters;
  }

  public Collations collations() {
    return collations;
  }

  SqlNode literal(Expr.Constant value) {
    return call(literals.fixed(value), List.of());
  }

  /** Consumes a string, or a number with its minus sign if it has one. */
  public SqlNode literal(Tokens tokens) {
    boolean negated = tokens.accept("-");
    int position = tokens.position();
    return call(literals.written(tokens.next(), position, negated), List.of());
  }

  public ColumnMentions mentions() {
    return mentions;
  }

  public ExpressionSpans spans() {
    return spans;
  }

  public Literals literals() {
    return literals;
  }

  public SqlNode row(List<SqlNode> fields) {
    return headed("row", call(CallMeaning.Row.anonymous(fields.size()), fields));
  }

  public SqlNode field(SqlNode record, String name) {
    return headed(name, function(RecordFields.accessor(name), record));
  }

  /** Each field of the record that a function returns, under its name; none for another value. */
  public List<SqlNode> fields(String function, SqlNode record) {
    return RecordFields.fieldsOf(function).stream()
        .map(name -> as(field(record, name), name))
        .toList();
  }

  /** Notes a column's name, by which {@link #fieldsOfColumn} knows a function's record. */
  public void noteColumn(String name, SqlNode value) {
    List<String> fields = RecordFields.fieldsOf(headingOf(value));
    if (fields.isEmpty() && value instanceof SqlIdentifier other) {
      fields = recordColumns.getOrDefault(other.names.getLast(), fields);
    }
    if (!fields.isEmpty()) {
      recordColumns.merge(name, fields, (some, others) -> some.equals(others) ? some : List.of());
    }
  }

  /** Each field of a column, if the statement so far gives its name to one kind of record only. */
  public List<SqlNode> fieldsOfColumn(SqlIdentifier column) {
    return recordColumns.getOrDefault(column.names.getLast(), List.of()).stream()
        .map(name -> as(field(column, name), name))
        .toList();
  }

  public SqlNode number(String text) {
    return literal((Expr.Constant) Expressions.number(text));
  }

  /** A quoted literal, or NULL. */
  public SqlNode untyped(String text) {
    return literal(new Expr.Constant(text, Type.UNKNOWN));
  }

  public SqlNode truth(boolean value) {
    return literal(new Expr.Constant(value ? 1L : 0L, Type.BOOLEAN));
  }

  public SqlNode negatedIf(boolean negated, SqlNode condition) {
    return negated ? function("not", condition) : condition;
  }

  public SqlNode cast(SqlNode value, TypeName type) {
    SqlNode cast =
        type.namesCatalogObject() || type.isBox3d()
            ? function(type.isBox3d() ? "box_without_z" : type.name(), value)
            : call(new CallMeaning.Cast(type.resolve(), type.modifiers(), false), List.of(value));
    return headedLike(value, type.name(), cast);
  }

  public SqlNode headed(String heading, SqlNode node) {
    headings.put(node, new ColumnLabel(heading, true));
    return node;
  }

  /** Gives a node the heading of one of its parts, or a weak one if that part has no strong one. */
  public SqlNode headedLike(SqlNode part, String otherwise, SqlNode node) {
    ColumnLabel heading = headings.get(part);
    headings.put(
        node, heading != null && heading.strong ? heading : new ColumnLabel(otherwise, false));
    return node;
  }

  public String headingOf(SqlNode node) {
    return headings.containsKey(node) ? headings.get(node).text : "?column?";
  }

  public SqlNode table(TableName table) {
    if (table.schema() != null || !withNames.contains(table.name())) {
      tables.add(table);
    }
    return name(table.key());
  }

  /** Records where the table that was last given to {@link #table} is named. */
  public void noteReference(TableReference reference) {
    if (reference.name().schema() != null || !withNames.contains(reference.name().name())) {
      references.put(reference.start(), reference);
    }
  }

  /** The places of {@link #tables}, in the order of the text. */
  public Collection<TableReference> references() {
    return references.values();
  }

  /** Returns the calls by name, under the positions of their first tokens. */
  public NavigableMap<Integer, CallSite> calls() {
    return calls;
  }

  /** The tables that are written with their schemas before the names of columns. */
  public Set<TableName> qualifiers() {
    return qualifiers;
  }

  /** The names of the WITH queries that the parser has in scope. */
  public List<String> withNames() {
    return withNames;
  }

  /**
   * The names without a schema in the FROM clauses, less those that mean a WITH query of the text.
   */
  public Set<String> freeNames() {
    return tables.stream()
        .filter(table -> table.schema() == null)
        .map(TableName::name)
        .collect(Collectors.toSet());
  }

  /**
   * Says that a join's ON does not see some of its relations, since a comma was written after them.
   */
  public void hideFrom(SqlNode join, Set<String> relations) {
    hidden.put(join, relations);
  }

  public Set<String> hiddenFrom(SqlNode join) {
    return hidden.getOrDefault(join, Set.of());
  }

  public void noteUnaliased(SqlNode relation) {
    unaliased.add(relation);
  }

  /** Whether an item of FROM is a table or a WITH query that goes by its own name. */
  public boolean isUnaliased(SqlNode relation) {
    return unaliased.contains(relation);
  }

  public void noteScalar(SqlNode relation) {
    scalars.add(relation);
  }

  /** Whether an item of FROM is a function of plain values. Its alias means those, and no row. */
  public boolean isScalar(SqlNode relation) {
    return scalars.contains(relation);
  }

  /** The names in the FROM clauses. Only those of recursive queries may mean a query in WITH. */
  public Set<TableName> tables() {
    return tables;
  }

  /** The positions of the tokens that name a column, and not a function, a type or a field. */
  public Set<Integer> columnPositions() {
    return columnPositions;
  }

  public void noteAllColumns() {
    takesAllColumns = true;
  }

  /**
   * Whether a star, NATURAL or the like makes the query depend on columns that it does not name.
   */
  public boolean takesAllColumns() {
    return takesAllColumns;
  }

  /** A name for a relation that the user did not name, and cannot. */
  public String freshAlias() {
    return ColumnNames.MARK + aliases++;
  }

  /** {@code SELECT * FROM (query)}. */
  public SqlSelect selectAllFrom(SqlNode query) {
    return selectAll(as(query, freshAlias()));
  }

  /** The query with a constant where a table has its row id, to show that a row is there. */
  public SqlSelect withRowMarker(SqlNode query) {
    return select(
        List.of(SqlIdentifier.star(NOWHERE), as(truth(true), ColumnNames.ROW_ID)),
        as(query, freshAlias()));
  }

  public static SqlSelect selectAll(SqlNode from) {
    return select(List.of(SqlIdentifier.star(NOWHERE)), from);
  }

  public static SqlSelect select(List<SqlNode> items, SqlNode from) {
    return new SqlSelect(
        NOWHERE, null, list(items), from, null, null, null, null, null, null, null, null, null);
  }

  /** A table or a query, with new names for its first columns if there are any. */
  public SqlNode renamed(SqlNode relation, List<String> names) {
    collations.noteRelation(relation);
    return names.isEmpty() ? relation : new ColumnAliases(as(relation, freshAlias()), names);
  }

  public static SqlNode as(SqlNode node, String alias) {
    return SqlStdOperatorTable.AS.createCall(NOWHERE, node, name(alias));
  }

  public static SqlIdentifier name(String... parts) {
    return new SqlIdentifier(List.of(parts), NOWHERE);
  }

  public static SqlNodeList list(List<? extends SqlNode> nodes) {
    return new SqlNodeList(nodes, NOWHERE);
  }
}
