package org.geoquilt.sql.planner;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.RecheckMarks;
import org.geoquilt.sql.translator.RelationTranslator;
import org.geoquilt.sql.tree.CallSite;

/**
 * Resolves one query's calls of functions in SQL.
 *
 * <p>A statement is first planned as it is written. If it calls a function whose body is a query,
 * that fails, and the statement is planned again with such calls inlined. So all other statements
 * are parsed only once, and ask the catalog for nothing on this account.
 */
final class FunctionCalls {
  private static final int MAX_DEPTH = 16;
  private static final int MAX_NESTED_CALLS = 1000;
  private static final int MOST_ARGUMENTS_OF_SESSION = 4;

  private final StatementBindings bindings;
  private final List<Statement.Query> queries = new ArrayList<>();
  private boolean inlinesQueries;

  /** What a stored text was bound to when it was made; null in a client's own statement. */
  private List<ViewSource> bound;

  /** The call whose body this query is, or null. */
  private ExpressionInliner enclosing;

  /** The calls of the query in whose text the outermost of the enclosing calls stands. */
  private FunctionCalls outermost = this;

  private int depth;
  private AtomicInteger nestedCalls;

  FunctionCalls(StatementBindings bindings) {
    this.bindings = bindings;
  }

  /** Says that the query is a stored text, which may call only the functions among its sources. */
  void allowOnly(List<ViewSource> sources) {
    bound = sources;
  }

  /** Returns whether planning may have failed only because its queries were not inlined. */
  boolean mayExplain(SqlException failure) {
    return !inlinesQueries
        && failure.blamesStatement()
        && failure.state() != SqlState.SYNTAX_ERROR
        && queries.stream()
            .map(Statement.Query::tokens)
            .anyMatch(
                query ->
                    new PositionalCalls(bindings.names()).changes(query)
                        || inliner().lastCall(query, FunctionBody.parse(query)).isPresent());
  }

  /**
   * A function in FROM that does not exist seems to have one column, so a name of any other fails
   * first. This reports the function instead, as PostgreSQL does.
   */
  void requireKnownIfInFrom(CallSite call) {
    String name = call.name();
    if (call.inFrom()
        && !CallSite.isBuiltIn(name)
        && !RelationTranslator.isSetFunction(name)
        && overloads(name).isEmpty()
        && !isOfSession(name)) {
      throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + name + " does not exist");
    }
  }

  /** The session has no list of its functions, but it accepts or refuses calls of them. */
  private boolean isOfSession(String name) {
    try {
      return IntStream.rangeClosed(0, MOST_ARGUMENTS_OF_SESSION)
          .mapToObj(
              count -> Collections.<Expr>nCopies(count, new Expr.Constant(null, Type.UNKNOWN)))
          .anyMatch(
              arguments ->
                  bindings
                      .environment()
                      .call(SessionCalls.withoutPublic(name), arguments)
                      .isPresent());
    } catch (SqlException _) {
      return true;
    }
  }

  /** Makes this the next attempt after an earlier one. */
  void follow(FunctionCalls earlier, boolean startsInlining) {
    inlinesQueries = earlier.inlinesQueries || startsInlining;
  }

  Statement.Query inlineQueries(Statement.Query query) {
    queries.add(query);
    return inlinesQueries ? new Statement.Query(inliner().inlineAll(query.tokens())) : query;
  }

  private QueryInliner inliner() {
    return new QueryInliner(
        bindings.names(), bindings.access().rights(), bindings.recheckMarks().isPresent());
  }

  /** Returns whether the name is that of a volatile function in SQL. */
  boolean isVolatile(String name) {
    return overloads(name).stream().anyMatch(each -> FunctionDefinition.of(each).isVolatile());
  }

  boolean leadsToAny(String name, Set<String> called) {
    return Iterables.any(
        Traverser.forGraph(this::namesCalledBy).breadthFirst(name), called::contains);
  }

  private List<String> namesCalledBy(String name) {
    return overloads(name).stream()
        .map(FunctionDefinition::of)
        .filter(FunctionDefinition::isVolatile)
        .map(FunctionDefinition::body)
        .flatMap(
            body ->
                IntStream.range(1, body.size())
                    .filter(at -> body.get(at).is("("))
                    .mapToObj(at -> body.get(at - 1).text()))
        .toList();
  }

  private List<UserFunction> overloads(String name) {
    return CallSite.isBuiltIn(name) ? List.of() : bindings.names().functions(name);
  }

  /** Returns what $1, $2 and so on mean if this query is a function's body. */
  Optional<Expr> argument(int number) {
    return Optional.ofNullable(enclosing).map(call -> call.standIn(number - 1));
  }

  /** Returns nothing if no function in SQL has the name. */
  Optional<Expr> inlineExpression(String name, List<Expr> arguments) {
    if (name.equals(QueryInliner.COERCION) && arguments.size() == 3) {
      Type given = arguments.getFirst().type();
      if (!Casts.allows(given, arguments.get(1).type(), Casts.Context.IMPLICIT)) {
        throw new SqlException(
            SqlState.UNDEFINED_FUNCTION,
            "function %s cannot take a %s there"
                .formatted(bindings.valueOf(arguments.getLast(), name), given.sqlName()));
      }
      return Optional.of(Expressions.coerce(arguments.getFirst(), arguments.get(1).type()));
    }
    if (name.equals(RecheckMarks.VOLATILE_BODY) && arguments.size() <= 1) {
      return Optional.of(Expr.TRUE);
    }
    if (name.equals(CallSite.NAMED_ARGUMENTS)) {
      throw unfitting((String) bindings.valueOf(arguments.getFirst(), name));
    }
    List<UserFunction> overloads = overloads(name);
    if (overloads.isEmpty()) {
      return Optional.empty();
    } else if (bound == null
        && enclosing == null
        && !inlinesQueries
        && mayOmitArguments(overloads, arguments.size())) {
      throw unfitting(name);
    }
    List<UserFunction> callable = callable(overloads, arguments.size());
    if (callable.isEmpty()) {
      throw SqlException.unsupported(
          "calling "
              + overloads.getFirst().name()
              + " in a table's definition, or in a view or policy that is older than it");
    }
    ExpressionInliner call = ExpressionInliner.of(callable, arguments, bindings.names());
    outermost.bindings.access().checkCanCall(call.body().function);
    call.arguments().forEach(bindings::note);
    StatementBindings inner = bindings.forFunction();
    inner.functions().enter(call, this);
    return Optional.of(SessionZone.withLiterals(SessionZone.ofBodies(), () -> call.inline(inner)));
  }

  private static boolean mayOmitArguments(List<UserFunction> overloads, int given) {
    return overloads.stream()
        .map(each -> FunctionDefinition.of(each).arity())
        .anyMatch(arity -> arity.contains(given) && given < arity.upperEndpoint());
  }

  /**
   * Returns the failure of a call that {@link PositionalCalls} has yet to rewrite, or could not.
   */
  private SqlException unfitting(String name) {
    return overloads(name).isEmpty()
        ? SqlException.unsupported("calling " + name + " with named arguments")
        : new SqlException(
            SqlState.UNDEFINED_FUNCTION,
            "function " + name + " does not exist with these arguments");
  }

  /** Stored SQL chooses among the overloads that it was made with, and sees no later one. */
  private List<UserFunction> callable(List<UserFunction> overloads, int arguments) {
    if (bound != null) {
      return among(bound, overloads);
    } else if (enclosing == null) {
      return overloads;
    }
    List<UserFunction> fitting =
        overloads.stream()
            .filter(each -> FunctionDefinition.of(each).parameters().size() == arguments)
            .toList();
    return fitting.isEmpty()
        ? overloads
        : FunctionBody.callableFrom(enclosing.body().function, fitting, bindings.names());
  }

  static List<UserFunction> among(List<ViewSource> sources, List<UserFunction> overloads) {
    return overloads.stream()
        .filter(each -> sources.stream().anyMatch(source -> source.oid() == each.oid()))
        .toList();
  }

  private void enter(ExpressionInliner call, FunctionCalls caller) {
    enclosing = call;
    outermost = caller.outermost;
    depth = caller.depth + 1;
    nestedCalls = depth == 1 ? new AtomicInteger() : caller.nestedCalls;
    if (depth > MAX_DEPTH || nestedCalls.incrementAndGet() > MAX_NESTED_CALLS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a function calls itself, or leads to calls over %d deep or %d in all"
              .formatted(MAX_DEPTH, MAX_NESTED_CALLS));
    }
  }
}
