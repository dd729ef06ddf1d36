package org.geoquilt.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.Rule;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.Column;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.plan.Plan;
import org.geoquilt.sql.algebra.Algebra;
import org.geoquilt.sql.syntax.Lexer;
import org.geoquilt.sql.syntax.Token;
import org.geoquilt.sql.translation.Relations;
import org.geoquilt.sql.unnesting.Plans;

/** Plans the rows that INSERT, UPDATE and DELETE add and remove. */
record ChangePlanning(Planning planning) {
  PlannedQuery delete(Statement.Delete delete) {
    int tiled = Column.tiledAmong(table(delete.table()).columns());
    return Planning.keep(
        planning.select(delete.query()), tiled < 0 ? List.of(0) : List.of(0, 1 + tiled));
  }

  PlannedQuery update(Statement.Update update) {
    Table table = table(update.table());
    int width = table.columns().size();
    List<Column> targets = targets(table, update.columns(), update.columns().size());
    List<Column> selected =
        Plans.concat(Plans.concat(List.of(new Column("", Type.BIGINT)), table.columns()), targets);
    Algebra algebra = planning.algebra(update.query());
    if (Relations.selectsSets(algebra.root())) {
      throw SqlException.unsupported("a set-returning function in UPDATE");
    }
    Plan rows = planning.converted(algebra, selected, Functions::assign);
    if (update.joined()) {
      Plan numbered = Plans.numbered(rows, List.of(0), List.of());
      rows =
          Plans.filter(numbered, Functions.call("=", Plans.lastColumn(numbered), Plans.bigint(1)));
    }
    List<Integer> positions = new ArrayList<>();
    for (Column column : table.columns()) {
      positions.add(
          1 + (targets.contains(column) ? width + targets.indexOf(column) : positions.size()));
    }
    int tiled = Column.tiledAmong(table.columns());
    positions.addAll(tiled < 0 ? List.of(0) : List.of(0, 1 + tiled));
    return Planning.keep(new PlannedQuery(rows, selected), positions);
  }

  /** Puts each column's default in the place of the word DEFAULT in a list of VALUES. */
  private static Statement.Query withDefaults(Statement.Insert insert, Table table) {
    Map<String, String> presets = new HashMap<>();
    table.rules(Rule.Default.class).forEach(rule -> presets.put(rule.column(), rule.value()));
    List<String> names =
        insert.columns().isEmpty()
            ? table.columns().stream().map(Column::name).toList()
            : insert.columns();
    List<Token> tokens = new ArrayList<>();
    int depth = 0;
    int position = 0;
    for (Token token : insert.query().tokens()) {
      depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
      position = depth == 0 ? 0 : position + (depth == 1 && token.is(",") ? 1 : 0);
      if (token.is("default")
          && depth > 1
          && (tokens.getLast().is("(") || tokens.getLast().is(","))) {
        throw SqlException.unsupported("DEFAULT in a list of VALUES that is in parentheses");
      }
      String preset =
          token.is("default") && depth == 1 && position < names.size()
              ? presets.get(names.get(position))
              : null;
      tokens.addAll(preset == null ? List.of(token) : Lexer.tokens(preset));
    }
    return new Statement.Query(tokens);
  }

  PlannedQuery insert(Statement.Insert insert) {
    Table table = table(insert.table());
    Algebra algebra = planning.algebra(withDefaults(insert, table));
    List<Column> targets = targets(table, insert.columns(), algebra.names().size());
    Plan rows =
        new Relations(planning.bindings(), List.of())
            .converted(algebra.root(), (i, value) -> Functions.assign(value, targets.get(i)));
    List<Expr> given = Plans.columns(rows);
    List<Expr> values = new ArrayList<>();
    for (Column column : table.columns()) {
      int position = targets.indexOf(column);
      values.add(position < 0 ? preset(table, column) : given.get(position));
    }
    return new PlannedQuery(Plans.project(rows, values), table.columns());
  }

  private Expr preset(Table table, Column column) {
    return table.rules(Rule.Default.class).stream()
        .filter(rule -> rule.column().equals(column.name()))
        .findAny()
        .map(
            rule ->
                Functions.assign(
                    Planner.expression(rule.value(), List.of(), planning.environment()), column))
        .orElse(new Expr.Constant(null, column.type()));
  }

  private static List<Column> targets(Table table, List<String> names, int given) {
    SchemaStatements.checkColumns(names);
    for (Rule.Generated rule : table.rules(Rule.Generated.class)) {
      if (names.contains(rule.column())) {
        throw new SqlException(
            SqlState.GENERATED_ALWAYS,
            "column \"" + rule.column() + "\" is generated, and takes no value");
      }
    }
    List<Column> targets =
        names.isEmpty()
            ? table.columns()
            : names.stream().map(name -> column(table, name)).toList();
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

  private Table table(String name) {
    String missing = "relation \"" + name + "\" does not exist";
    return planning
        .environment()
        .snapshot()
        .table(name)
        .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_TABLE, missing));
  }
}
