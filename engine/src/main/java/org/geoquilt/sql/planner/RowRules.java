package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.write.ConstraintChecker;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.RowConstraints;

/** A table's defaults, generated columns and checks, ready to be applied to its new rows. */
public final class RowRules {
  private final Table table;
  private final Map<Integer, Expr> defaults = new TreeMap<>();
  private final Map<Integer, Evaluator> evaluators = new TreeMap<>();

  /** Whether a default reads what another has just drawn, so that the rows must take turns. */
  private final boolean rowByRow;

  private final RowConstraints constraints;
  private final ConstraintChecker checker;

  /** Fails if a generated column or a check is not valid. No default is looked at. */
  public RowRules(Table table, NameEnvironment session) {
    this(table, session, List.of());
  }

  /** For rows that omit these columns, whose defaults must be valid too. */
  public RowRules(Table table, NameEnvironment session, List<Integer> omitted) {
    NameEnvironment environment = new RuleEnvironment(session, false);
    this.table = table;
    if (table.copiedColumns().isEmpty() && !table.columns().isEmpty()) {
      throw SqlException.unsupported("a table whose columns are all generated");
    }
    Map<Integer, Expr> generated = new TreeMap<>();
    List<RowConstraints.Check> checks = new ArrayList<>();
    for (TableRule rule : table.rules()) {
      switch (rule) {
        case TableRule.Default given
            when omitted.contains(position(given.column())) && !isSerial(given.column()) ->
            addDefault(given, session);
        case TableRule.Generated(String column, String value) ->
            generated.put(
                position(column),
                SessionZone.inUtc(() -> value(column, generationExpression(value, session))));
        case TableRule.Check(String name, String condition) ->
            checks.add(
                new RowConstraints.Check(
                    name, SessionZone.withUtcLiterals(() -> violation(condition, environment))));
        case TableRule.Default _,
            TableRule.Indexed _,
            TableRule.Identity _,
            TableRule.EarlierSerial _,
            TableRule.View _,
            TableRule.Comment _ -> {}
      }
    }
    rowByRow = defaults.values().stream().anyMatch(SequenceCalls::readCurrentValue);
    for (TableRule.Default given : table.rules(TableRule.Default.class)) {
      if (rowByRow && omitted.contains(position(given.column())) && isSerial(given.column())) {
        addDefault(given, session);
      }
    }
    constraints = new RowConstraints(table.name(), table.columns(), generated, checks);
    checker = new ConstraintChecker(constraints);
  }

  private void addDefault(TableRule.Default given, NameEnvironment session) {
    NameEnvironment environment = new RuleEnvironment(session, false);
    Expr value =
        SessionZone.withUtcLiterals(
            () ->
                value(
                    given.column(),
                    QueryPlanner.expression(
                        SequenceLiterals.sql(given, session), List.of(), environment)));
    defaults.put(position(given.column()), value);
    evaluators.put(position(given.column()), ExpressionCompiler.compile(value));
  }

  private Expr violation(String condition, NameEnvironment environment) {
    Expr holds = QueryPlanner.expression(condition, table.columns(), environment);
    if (SequenceCalls.occurIn(holds)) {
      throw SqlException.unsupported("a sequence function in a check");
    }
    return Expressions.call("not", holds);
  }

  /** Fails if one of the table's expressions would be valid in no session. */
  public static void requireValid(Table table, NameEnvironment session) {
    RowRules _ =
        new RowRules(
            table,
            new DescribingEnvironment(session),
            PlanBuilder.positions(0, table.columns().size()));
  }

  /** Returns the value of a default as a vector of one row, unless each row may get another. */
  public static Optional<Vector> constantDefault(
      String sql, Column column, NameEnvironment session) {
    Expr value =
        Expressions.assign(
            QueryPlanner.expression(sql, List.of(), new RuleEnvironment(session, false)), column);
    return Expressions.isVolatile(value) || SequenceCalls.occurIn(value)
        ? Optional.empty()
        : Optional.of(ExpressionCompiler.compile(value).evaluate(new Batch(1, List.of())));
  }

  /** Generated columns are computed side by side, so one would find no value in another. */
  private Expr generationExpression(String sql, NameEnvironment environment) {
    Expr formula =
        QueryPlanner.expression(sql, table.columns(), new RuleEnvironment(environment, true));
    if (Expressions.isVolatile(formula)) {
      throw notImmutable();
    }
    if (table.rules(TableRule.Generated.class).stream()
        .anyMatch(rule -> formula.inputs().get(position(rule.column())))) {
      throw SqlException.unsupported("a generated column that reads a generated column");
    }
    return formula;
  }

  /**
   * A rule has no effect on the session of whoever writes a row.
   *
   * @param immutable for a generated column, which an alteration computes again
   */
  record RuleEnvironment(NameEnvironment session, boolean immutable) implements NameEnvironment {
    @Override
    public Snapshot snapshot() {
      return session.snapshot();
    }

    @Override
    public SearchPath searchPath() {
      return session.searchPath();
    }

    @Override
    public Optional<VirtualTable> virtualTable(String schema, String name) {
      return session.virtualTable(schema, name);
    }

    @Override
    public Optional<Expr> call(String function, List<Expr> arguments) {
      session.requireNoEffect(function);
      Optional<Expr> call = session.call(function, arguments);
      if (immutable && call.isPresent()) {
        throw notImmutable();
      }
      return call;
    }
  }

  static SqlException notImmutable() {
    return new SqlException(
        SqlState.INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
  }

  private boolean isSerial(String column) {
    return table.columns().get(position(column)).serial();
  }

  private int position(String column) {
    return Column.positions(table.columns(), List.of(column)).getFirst();
  }

  private Expr value(String column, Expr value) {
    return Expressions.assign(value, table.columns().get(position(column)));
  }

  /** Whether {@link #complete} fills this column. It mostly leaves a serial one for later. */
  public boolean fills(int column) {
    return defaults.containsKey(column);
  }

  /** Returns the rows with the defaults of the columns that they omit. */
  public Batch complete(Batch rows) {
    if (!rowByRow) {
      return withDefaults(rows);
    }
    SequenceCalls.expect(List.copyOf(defaults.values()), rows.size());
    return Batch.concat(
        table.columns().stream().map(Column::type).toList(),
        IntStream.range(0, rows.size())
            .mapToObj(row -> withDefaults(rows.take(new int[] {row})))
            .toList());
  }

  private Batch withDefaults(Batch rows) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    evaluators.forEach((i, value) -> columns.set(i, value.evaluate(rows)));
    return new Batch(rows.size(), columns);
  }

  public RowConstraints constraints() {
    return constraints;
  }

  public ConstraintChecker checker() {
    return checker;
  }
}
