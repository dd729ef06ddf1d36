package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableDifference;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * Replaces each call of {@code system.added} and {@code system.removed} in a query by the name of a
 * table, and binds that name to the {@link ChangedRows}. The arguments are computed first, once.
 */
record ChangeCalls(QueryPlanner planner) {
  private static final String ADDED = "system.added";
  private static final Set<String> NAMES = Set.of(ADDED, "system.removed");

  private static List<CallSite> callsIn(NodeFactory nodes) {
    return nodes.calls().values().stream().filter(call -> NAMES.contains(call.name())).toList();
  }

  private static boolean occurIn(List<Token> query) {
    for (int at = 2; at < query.size(); at++) {
      if (query.get(at - 1).is(".")
          && query.get(at - 2).names("system")
          && NAMES.contains("system." + query.get(at).text())) {
        return !callsIn(FunctionBody.parse(query)).isEmpty();
      }
    }
    return false;
  }

  /** Whether a name stands among the arguments of such a call. */
  static boolean isArgument(String name, List<Token> query) {
    return occurIn(query)
        && callsIn(FunctionBody.parse(query)).stream()
            .anyMatch(call -> new Tokens(query.subList(call.start(), call.end())).mentions(name));
  }

  /** A stored text would not follow its table's renames, and would lend its owner's past. */
  static void requireNoneIn(List<Token> storedText) {
    if (occurIn(storedText)) {
      throw SqlException.unsupported(
          "system.added or system.removed in a view, a policy or a RETURN clause",
          "A function whose body is a string can call them.");
    }
  }

  Statement.Query resolve(Statement.Query written) {
    if (planner.bindings().isStoredText()) {
      requireNoneIn(written.tokens());
    }
    List<Token> query = written.tokens();
    while (occurIn(query)) {
      CallSite call = callsIn(FunctionBody.parse(query)).getLast();
      requireSupported(call, query);
      TableName name = bind(call, List.copyOf(FunctionBody.arguments(call, query).values()));
      query = TokenEdits.replaced(query, call.start(), call.end(), name.sql());
    }
    return query.equals(written.tokens()) ? written : new Statement.Query(query);
  }

  private static void requireSupported(CallSite call, List<Token> query) {
    int arguments = FunctionBody.arguments(call, query).size();
    if (arguments < 2 || arguments > 3) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s takes a table, a version, and optionally a later version"
              .formatted(call.name()));
    } else if (!call.inFrom()) {
      throw SqlException.unsupported("calling " + call.name() + " outside FROM");
    } else if (new Tokens(query.subList(call.end(), query.size())).at("with", "ordinality")) {
      throw SqlException.unsupported(call.name() + " WITH ORDINALITY");
    }
    // By itself, an argument would take the name of a WITH query for that of a table.
    long tables =
        new TableReferences(query)
            .all().stream()
                .filter(each -> each.start() > call.start() && each.start() < call.end())
                .count();
    if (tables
        != FunctionBody.arguments(call, query).values().stream()
            .mapToLong(argument -> new TableReferences(asText(argument)).all().size())
            .sum()) {
      throw SqlException.unsupported("a WITH query in an argument of " + call.name());
    }
  }

  private TableName bind(CallSite call, List<List<Token>> arguments) {
    StatementBindings bindings = planner.bindings();
    List<Optional<String>> values = new ArrayList<>();
    arguments.forEach(argument -> values.add(valueOf(argument, call)));
    String table =
        values
            .getFirst()
            .orElseThrow(
                () -> SqlException.unsupported(call.name() + " of a table that is not a constant"));
    String label = call.name().substring(call.name().indexOf('.') + 1);
    if (!bindings.withRows()) {
      return bindings
          .relations()
          .bindChanges(label, describedTable(table, values), Optional.empty());
    }
    TableVersions versions =
        planner
            .environment()
            .versions()
            .orElseThrow(() -> SqlException.unsupported("calling " + call.name() + " here"));
    // EXPLAIN runs no subquery, so it may lack a version.
    PastSnapshot until = until(values, versions);
    PastSnapshot since = values.get(1).map(versions::at).orElse(until);
    Table after = find(table, planner.environment().namesIn(until.definitions()));
    if (!PastSnapshot.isPast(after.id())) {
      throw wrongKind(after);
    }
    requireUsageOfSchema(after, until);
    TableDifference difference = TableDifference.of(since, until, after);
    // The period may have begun in the backup's cluster, where the number meant another version.
    if (!difference.isOneTable() && versions.hasRestoreBetween(since.version(), until.version())) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD,
          "version %d is from before another cluster's backup was restored, and \"%s\" is from after"
              .formatted(since.version(), after.name()),
          "Read the whole table once, and go on from that version.",
          null);
    }
    ChangedRows rows =
        new ChangedRows(
            difference,
            call.name().equals(ADDED) ? difference.added() : difference.removed(),
            versions);
    requireUsageOfSchema(rows.table(), rows.version());
    return bindings.relations().bindChanges(label, rows.table(), Optional.of(rows));
  }

  private static PastSnapshot until(List<Optional<String>> values, TableVersions versions) {
    return values.stream()
        .skip(2)
        .flatMap(Optional::stream)
        .findAny()
        .map(versions::at)
        .orElseGet(versions::current);
  }

  private Table describedTable(String table, List<Optional<String>> values) {
    NameEnvironment environment = planner.environment();
    return find(
        table,
        environment
            .versions()
            .filter(_ -> values.size() == 3 && values.getLast().isPresent())
            .map(versions -> environment.namesIn(until(values, versions).definitions()))
            .orElseGet(planner.bindings()::names));
  }

  private void requireUsageOfSchema(Table table, PastSnapshot version) {
    planner
        .bindings()
        .access()
        .rights()
        .require(Privilege.USAGE, version.definitions().namespace().schemaOf(table));
  }

  private static Table find(String text, NameResolver names) {
    Table table =
        names.requireTable(TableName.ofListed(text, name -> names.find(name).isPresent()));
    if (table.kind() == RelationKind.VIEW) {
      throw wrongKind(table);
    }
    return table;
  }

  private static SqlException wrongKind(Table table) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "\"%s\" is a view or a temporary table, which has no history of rows"
            .formatted(table.name()));
  }

  private static List<Token> asText(List<Token> argument) {
    return Lexer.tokens("SELECT (" + Token.written(argument) + ")::text");
  }

  /** Returns nothing if the value needs a parameter or a query that this planning does without. */
  private Optional<String> valueOf(List<Token> argument, CallSite call) {
    Token.Kind kind = argument.getFirst().kind();
    if (argument.size() == 1 && (kind == Token.Kind.STRING || kind == Token.Kind.NUMBER)) {
      return Optional.of(argument.getFirst().text());
    }
    Plan plan = planAlone(argument, call);
    ExpressionExtractor.expressions(plan).forEach(planner.bindings()::note);
    if (plan instanceof Project project
        && project.expressions().getFirst() instanceof Expr.Constant constant) {
      return Optional.of(requireNotNull(constant.value(), call));
    } else if (!planner.bindings().withRows()) {
      return Optional.empty();
    }
    try (BatchSource source = planner.environment().run(plan).withoutEmptyBatches()) {
      Batch first = source.next();
      if (first != null && (first.size() > 1 || source.next() != null)) {
        throw SqlException.unsupported("a set as an argument of " + call.name());
      }
      return Optional.ofNullable(first).map(row -> requireNotNull(row.column(0).get(0), call));
    }
  }

  /** An argument is computed once, so the columns of the query around it are out of its reach. */
  private Plan planAlone(List<Token> argument, CallSite call) {
    try {
      return planner.untyped(new Statement.Query(asText(argument)));
    } catch (SqlException e) {
      boolean hasNoFrom = new TableReferences(asText(argument)).all().isEmpty();
      if ((e.state() == SqlState.UNDEFINED_COLUMN && hasNoFrom)
          || (e.state() == SqlState.UNDEFINED_TABLE && e.getMessage().startsWith("missing FROM"))) {
        throw SqlException.unsupported(
            "a column of another table as an argument of " + call.name(),
            "Give a constant, a parameter or a subquery that stands alone.");
      }
      throw e;
    }
  }

  private static String requireNotNull(Object value, CallSite call) {
    if (value == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "an argument of " + call.name() + " is null");
    }
    return (String) value;
  }
}
