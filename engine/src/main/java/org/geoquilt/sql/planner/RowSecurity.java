package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.TableName;

/**
 * Applies row policies. As in PostgreSQL, a row must pass one of the permissive policies and all
 * the restrictive ones, for each kind of access that the statement makes.
 */
public final class RowSecurity {
  /** The name by which a policy's query reads the rows to be tested. No schema can have it. */
  static final TableName CANDIDATES = new TableName("pg_policy", "rows");

  private RowSecurity() {}

  /** Returns the rows of a scan, of all the table's columns and its ids, that a role may reach. */
  static Plan filterStoredRows(
      Plan scan, Table table, List<Policy.Command> commands, StatementBindings user) {
    return Fence.securityBarrier(
        filter(scan, table, condition(table, commands, Policy::using, user), user), List.of());
  }

  /** Returns a plan for those of a table's new rows that the statement's role may store. */
  public static Plan filterNewRows(
      Batch rows,
      Table table,
      Policy.Command command,
      NameEnvironment environment,
      UnaryOperator<Plan> initPlans) {
    StatementBindings bindings =
        new StatementBindings(environment, new Parameters(List.of()), true, ColumnNames.ROW_ID);
    bindings.replaceInitPlans(initPlans);
    StatementRights rights = environment.rights();
    Table current = rights.current(table);
    bindings.access().checkPoliciesFit(table);
    List<Policy.Command> commands =
        rights.readsChangedRows() ? List.of(Policy.Command.SELECT) : List.of();
    String condition =
        condition(current, List.of(command), Policy::conditionOfNewRows, bindings)
            + " AND "
            + condition(current, commands, Policy::using, bindings);
    return filter(
        bindings.bind(table.name(), table.columns(), List.of(rows)), current, condition, bindings);
  }

  private static String condition(
      Table table,
      List<Policy.Command> commands,
      Function<Policy, String> clause,
      StatementBindings user) {
    Authority authority = user.access().authority();
    Namespace namespace = user.environment().present().snapshot().namespace();
    Set<String> terms = new LinkedHashSet<>();
    for (Policy.Command command : commands) {
      user.access().checkCanApplyPolicies(table, command);
      List<String> alternatives = new ArrayList<>();
      for (Policy policy : authority.policiesFor(command, table)) {
        if (!clause.apply(policy).isEmpty()) {
          (policy.permissive() ? alternatives : terms)
              .add("(" + currentText(policy, clause.apply(policy), table, namespace) + ")");
        }
      }
      terms.add(alternatives.isEmpty() ? "false" : "(" + String.join(" OR ", alternatives) + ")");
    }
    return terms.isEmpty() ? "true" : String.join(" AND ", terms);
  }

  /** Returns one of a policy's conditions with today's names, as {@link ViewText#current} does. */
  public static String currentText(Policy policy, String stored, Table table, Namespace namespace) {
    if (!fits(policy, table, namespace)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: policy \"%s\" reads a table or column that is newer than this transaction"
              .formatted(policy.name()));
    }
    String condition = PolicyColumns.named(stored, table);
    if (policy.sources().isEmpty()) {
      return condition;
    }
    List<Token> query = Lexer.tokens(ViewText.current(policy.viewOf(condition), namespace));
    return Token.written(query.subList(1, query.size()));
  }

  /** Whether this state of the table and of the namespace has all that the policy reads. */
  public static boolean fits(Policy policy, Table table, Namespace namespace) {
    return !lacksSource(policy, namespace)
        && table.columnIds().ids().containsAll(PolicyColumns.idsIn(policy));
  }

  static boolean lacksSource(Policy policy, Namespace namespace) {
    return policy.sources().stream().anyMatch(source -> namespace.relation(source.oid()).isEmpty());
  }

  private static Plan filter(Plan rows, Table table, String condition, StatementBindings user) {
    String name = Quoting.name(table.name());
    List<Token> query = new ArrayList<>(Lexer.tokens("SELECT %1$s.*, %1$s.".formatted(name)));
    query.add(new Token(Token.Kind.QUOTED_NAME, ColumnNames.ROW_ID));
    query.addAll(
        Lexer.tokens("FROM %s AS %s WHERE %s".formatted(CANDIDATES.sql(), name, condition)));
    StatementBindings inner =
        user.forPolicyOf(
            table,
            rows instanceof Scan,
            sourcesOf(query, table, user.environment().present().snapshot().namespace()));
    inner.relations().bind(CANDIDATES, table.columns(), rows);
    // A reader must not move a policy's dates and times by choosing another time zone.
    return SessionZone.withUtcLiterals(
        () -> new QueryPlanner(inner.environment(), inner).untyped(new Statement.Query(query)));
  }

  /** Binds the names here, so that neither the reader's search path nor its schemas matter. */
  private static List<ViewSource> sourcesOf(List<Token> query, Table guarded, Namespace namespace) {
    List<ViewSource> sources = new ArrayList<>();
    guarded.protection().policies().stream()
        .flatMap(policy -> policy.sources().stream())
        .filter(source -> namespace.relation(source.oid()).orElse(null) instanceof UserFunction)
        .forEach(sources::add);
    for (TableName name : TableReferences.namesIn(query)) {
      if (!name.isQualified() && name.name().startsWith("pg_")) {
        // This is a catalog, since the policy's current text gives a stored table of such a name
        // its schema.
        continue;
      }
      namespace
          .schema(name.isQualified() ? name.schema() : Schema.PUBLIC.name())
          .flatMap(schema -> namespace.relation(schema.oid(), name.name()))
          .flatMap(relation -> namespace.table(relation.oid()))
          .ifPresent(table -> sources.add(ViewSource.of(name.schema(), name.name(), table)));
    }
    return sources;
  }
}
