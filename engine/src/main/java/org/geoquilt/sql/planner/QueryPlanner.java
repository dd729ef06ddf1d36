package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.calcite.rel.RelNode;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.sql.analyzer.RelationalAlgebra;
import org.geoquilt.sql.analyzer.SourceTable;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.TableBuilder;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.ColumnLineage;
import org.geoquilt.sql.translator.ColumnModifiers;
import org.geoquilt.sql.translator.RelationTranslator;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * Takes each query of one statement from tokens, through a syntax tree and relational algebra, to a
 * logical plan.
 */
record QueryPlanner(
    NameEnvironment environment, StatementBindings bindings, SharedWithQueries shared) {
  /** Makes a planner for text that is not the statement's own, such as a view's. */
  QueryPlanner(NameEnvironment environment, StatementBindings bindings) {
    this(environment, bindings, SharedWithQueries.none());
  }

  /** The rows that a client gets for a statement's query: no hidden column is among them. */
  PlannedQuery shown(Statement.Plannable statement) {
    return shown(algebra(statement.query()), statement);
  }

  PlannedQuery shown(RelationalAlgebra algebra, Statement.Plannable statement) {
    PlannedQuery all = select(algebra);
    return keep(
        all,
        PlanBuilder.positions(0, all.columns().size()).stream()
            .filter(i -> isShown(all.columns().get(i), statement))
            .toList());
  }

  private boolean isShown(Column column, Statement statement) {
    Optional<Relation> copied =
        statement instanceof Statement.CopyTo copy && copy.wholeTable() != null
            ? environment.names().find(copy.wholeTable())
            : Optional.empty();
    return !column.name().isEmpty()
        && !(copied.orElse(null) instanceof Table table && table.generates(column.name()));
  }

  RelationalAlgebra algebra(Statement.Query query) {
    return algebra(query, false);
  }

  RelationalAlgebra algebra(Statement.Update update) {
    return algebra(update.query(), true);
  }

  private RelationalAlgebra algebra(Statement.Query query, boolean updates) {
    Statement.Query inlined = bindings.functions().inlineQueries(query);
    List<Token> tokens =
        RecursiveQuery.resolve(new ChangeCalls(this).resolve(inlined), this).tokens();
    bindings.parameters().beginQuery();
    RelationalAlgebra algebra =
        AlgebraCache.SHARED.algebra(tokens, updates, bindings, this::tablesOf);
    bindings.access().begin(algebra.root());
    if (bindings.parameters().infers()
        && tokens.stream().anyMatch(token -> token.kind() == Token.Kind.PARAMETER)) {
      algebra.unread().forEach(this::inferFrom);
    }
    return algebra;
  }

  Map<TableName, SourceTable> tablesOf(NodeFactory nodes) {
    Map<TableName, SourceTable> tables = new HashMap<>();
    for (TableName table : nodes.tables()) {
      if (bindings.relations().find(table)) {
        tables.put(
            table,
            new SourceTable(
                bindings.columns(table),
                bindings.relations().key(table),
                bindings.relations().isRecursive(table)));
      }
    }
    bindings.relations().checkQualifiers(nodes);
    return tables;
  }

  /** A WITH query that nothing reads gives its parameters their types all the same. */
  private void inferFrom(Supplier<RelNode> unread) {
    try {
      Plan plan = new RelationTranslator(bindings).result(unread.get());
      ExpressionExtractor.expressions(plan).forEach(bindings::note);
    } catch (SqlException _) {
      // It never runs, so what it lacks is no reason to refuse the statement.
    }
  }

  /** A hidden column has an empty name. */
  PlannedQuery select(Statement.Query query) {
    return select(algebra(query));
  }

  PlannedQuery select(RelationalAlgebra algebra) {
    RelationTranslator relations = new RelationTranslator(bindings);
    Plan plan = relations.result(algebra.root());
    List<Column> columns = new ArrayList<>();
    List<ColumnOrigin> origins = new ArrayList<>();
    ColumnModifiers kept = new ColumnModifiers(bindings);
    for (Expr column : PlanBuilder.columns(plan)) {
      if (bindings.withRows()) {
        relations.requirePrintable(algebra.root(), columns.size());
      }
      origins.add(bindings.relations().originOf(ColumnLineage.of(algebra.root(), columns.size())));
      String name = ColumnNames.shown(algebra.names().get(columns.size()));
      List<String> modifiers = kept.of(algebra.root(), columns.size(), column.type());
      boolean collated = relations.isCollated(algebra.root(), columns.size());
      columns.add(new Column(name, column.type(), modifiers, false).withCollation(collated));
    }
    return new PlannedQuery(plan, columns, origins);
  }

  /** A literal among its columns may still be of unknown type. */
  Plan untyped(Statement.Query query) {
    return new RelationTranslator(bindings).untyped(algebra(query).root());
  }

  /** A query with each value converted for one of these columns. */
  Plan converted(
      Statement.Query query, List<Column> columns, BiFunction<Expr, Column, Expr> conversion) {
    return converted(algebra(query), columns, conversion);
  }

  Plan converted(
      RelationalAlgebra algebra, List<Column> columns, BiFunction<Expr, Column, Expr> conversion) {
    if (algebra.names().size() != columns.size()
        || algebra.names().contains(ColumnNames.PLACEHOLDER)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
    }
    return new RelationTranslator(bindings)
        .converted(algebra.root(), (i, value) -> conversion.apply(value, columns.get(i)));
  }

  /** An expression over a row with these columns, and nothing else. */
  static Expr expression(String sql, List<Column> columns, NameEnvironment environment) {
    StatementBindings bindings =
        new StatementBindings(environment, new Parameters(List.of()), false, ColumnNames.ROW_ID);
    bindings.functions().allowOnly(List.of());
    List<Column> row =
        PlanBuilder.concat(columns, List.of(new Column(ColumnNames.PLACEHOLDER, Type.BOOLEAN)));
    Plan source = bindings.bind("row", row, List.of());
    Statement.Query query = new Statement.Query(Lexer.tokens("SELECT " + sql + " FROM \"row\""));
    if (new QueryPlanner(environment, bindings).untyped(query) instanceof Project project
        && project.input().equals(source)) {
      return project.expressions().getFirst();
    }
    throw SqlException.unsupported("a subquery or an aggregate in a table's definition");
  }

  static PlannedQuery keep(PlannedQuery query, List<Integer> positions) {
    List<Expr> values = positions.stream().map(PlanBuilder.columns(query.plan())::get).toList();
    return new PlannedQuery(
        PlanBuilder.project(query.plan(), values),
        positions.stream().map(query.columns()::get).toList(),
        positions.stream().map(query.origins()::get).toList());
  }

  static PlannedQuery renamed(PlannedQuery query, List<String> names) {
    if (names.size() > query.columns().size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    List<Column> columns = new ArrayList<>(query.columns());
    for (int i = 0; i < names.size(); i++) {
      Column column = columns.get(i);
      columns.set(
          i,
          new Column(names.get(i), column.type(), column.modifiers(), false)
              .withCollation(column.collated()));
    }
    TableBuilder.checkColumns(columns.stream().map(Column::name).toList());
    return new PlannedQuery(query.plan(), columns);
  }
}
