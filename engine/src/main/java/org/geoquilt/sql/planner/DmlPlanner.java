package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.analyzer.RelationalAlgebra;
import org.geoquilt.sql.parser.LiteralRows;
import org.geoquilt.sql.parser.TableBuilder;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.RelationTranslator;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.TableName;

/** Plans the rows that INSERT, UPDATE and DELETE add and remove. */
record DmlPlanner(QueryPlanner queries) {
  PlannedQuery delete(Statement.Delete delete) {
    if (delete.asJoin() != null) {
      queries.algebra(delete.asJoin());
    }
    Table table = table(delete.table());
    RelationalAlgebra algebra = queries.algebra(delete.query());
    rights().require(Privilege.DELETE, table);
    queries.bindings().access().beginChange(algebra.root(), table, Policy.Command.DELETE);
    int tiled = Column.tiledAmong(table.columns());
    return QueryPlanner.keep(
        queries.select(algebra),
        PlanBuilder.concat(
            tiled < 0 ? List.of(0) : List.of(0, 1 + tiled),
            PlanBuilder.positions(1, delete.wholeRows() ? 1 + table.columns().size() : 1)));
  }

  PlannedQuery update(Statement.Update update) {
    Table table = table(update.table());
    int width = table.columns().size();
    List<Column> targets = targets(table, update.columns(), update.columns().size());
    targets.forEach(column -> requireTakesValues(table, column, false));
    List<Column> selected =
        PlanBuilder.concat(
            PlanBuilder.concat(List.of(new Column("", Type.BIGINT)), table.columns()), targets);
    RelationalAlgebra algebra = queries.algebra(update);
    rights().require(Privilege.UPDATE, table, update.columns());
    queries.bindings().access().beginChange(algebra.root(), table, Policy.Command.UPDATE);
    if (RelationTranslator.selectsSets(algebra.root())) {
      throw SqlException.unsupported("a set-returning function in UPDATE");
    }
    Plan rows = queries.converted(algebra, selected, Expressions::assign);
    if (update.joined() && hasPartnersWithPlaces(rows, table)) {
      rows =
          new RelationTranslator(queries.bindings())
              .firstOfEach(
                  algebra.root(), (i, value) -> Expressions.assign(value, selected.get(i)));
    } else if (update.joined()) {
      rows = PlanBuilder.onePerKey(rows, 0);
    }
    List<Integer> positions = new ArrayList<>();
    for (Column column : table.columns()) {
      positions.add(
          1 + (targets.contains(column) ? width + targets.indexOf(column) : positions.size()));
    }
    int tiled = Column.tiledAmong(table.columns());
    positions.addAll(tiled < 0 ? List.of(0) : List.of(0, 1 + tiled));
    return QueryPlanner.keep(new PlannedQuery(rows, selected), positions);
  }

  /** Of several partners, the one that arrives first would be the first by its place. */
  private boolean hasPartnersWithPlaces(Plan rows, Table target) {
    return Scan.allIn(rows).filter(queries.bindings()::mayFollowPlaces).count()
        > (Column.tiledAmong(target.columns()) < 0 ? 0 : 1);
  }

  /**
   * An INSERT's query, which makes its plan once it is told how to convert each column's values.
   */
  private record InsertedRows(
      int width, Function<BiFunction<Integer, Expr, Expr>, Plan> converted) {}

  private InsertedRows insertedRows(Statement.Query query) {
    Optional<LiteralRows> literals = LiteralRows.of(query.tokens());
    if (literals.isPresent()) {
      return new InsertedRows(
          literals.get().width(),
          conversion -> RelationTranslator.converted(literals.get().rows(), conversion));
    }
    RelationalAlgebra algebra = queries.algebra(query);
    // A query of no columns has a hidden one, which fills nothing.
    int width =
        (int) algebra.names().stream().filter(name -> !ColumnNames.shown(name).isEmpty()).count();
    return new InsertedRows(
        width,
        conversion ->
            new RelationTranslator(queries.bindings()).converted(algebra.root(), conversion));
  }

  PlannedQuery insert(Statement.Insert insert) {
    Table table = table(insert.table());
    List<String> names =
        insert.columns().isEmpty()
            ? table.columns().stream().map(Column::name).toList()
            : insert.columns();
    DefaultValues defaults = new DefaultValues(insert.query(), table, names, queries.environment());
    // Their text becomes part of the query, so each must be valid as a default first.
    table.columns().stream()
        .filter(column -> defaults.inAnyRow(column.name()))
        .forEach(column -> defaultOf(table, column));
    InsertedRows inserted = insertedRows(defaults.query());
    int width = inserted.width();
    List<Column> targets = targets(table, insert.columns(), width);
    rights().require(Privilege.INSERT, table, targets.stream().map(Column::name).toList());
    Plan rows =
        inserted
            .converted()
            .apply((i, value) -> i < width ? Expressions.assign(value, targets.get(i)) : value);
    List<Expr> given = PlanBuilder.columns(rows);
    List<Expr> values = new ArrayList<>();
    for (Column column : table.columns()) {
      int position = targets.indexOf(column);
      values.add(position < 0 ? defaultOf(table, column) : given.get(position));
      if (position >= 0 && !defaults.inEveryRow(column.name())) {
        requireTakesValues(table, column, insert.overriding());
      }
    }
    return new PlannedQuery(PlanBuilder.project(rows, values), table.columns());
  }

  private static void requireTakesValues(Table table, Column column, boolean overriding) {
    if (table.generates(column.name())
        || (!overriding && table.rules().contains(new TableRule.Identity(column.name(), true)))) {
      throw new SqlException(
          SqlState.GENERATED_ALWAYS,
          "column \"" + column.name() + "\" is generated, and takes no value");
    }
  }

  private Expr defaultOf(Table table, Column column) {
    return table
        .defaultOf(column.name())
        .map(
            rule ->
                SessionZone.withUtcLiterals(
                    () ->
                        Expressions.assign(
                            QueryPlanner.expression(
                                SequenceLiterals.sql(rule, queries.environment()),
                                List.of(),
                                new RowRules.RuleEnvironment(queries.environment(), false)),
                            column)))
        .orElse(new Expr.Constant(null, column.type()));
  }

  private static List<Column> targets(Table table, List<String> names, int given) {
    TableBuilder.checkColumns(names);
    List<Column> targets =
        names.isEmpty()
            ? table.columns()
            : names.stream().map(name -> column(table, name)).toList();
    if (given > 0 && targets.isEmpty()) {
      throw SqlException.unsupported("INSERT into a table without columns");
    }
    if (given > targets.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (given < names.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    return targets.subList(0, given);
  }

  private static Column column(Table table, String name) {
    String missing = "column \"" + name + "\" of relation \"" + table.name() + "\" does not exist";
    return table.columns().stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_COLUMN, missing));
  }

  private Table table(TableName name) {
    return queries.environment().names().requireTable(name);
  }

  private StatementRights rights() {
    return queries.bindings().access().rights();
  }
}
