package org.geoquilt.sql.planner;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TypeName;

/**
 * Early binding of the calls in stored SQL. As PostgreSQL does when it prints a definition, it
 * casts each argument to the type of the chosen function's parameter. An exact match beats every
 * overload that is made later, also in a cluster into which the text is restored.
 *
 * <p>Only planning knows the types of arguments. So the text is described once, with a probe in
 * place of each function's name.
 */
public final class CallBinding {
  private static final String PROBE = "pg_probe ";

  private final List<Token> text;
  private final NameEnvironment session;
  private final Predicate<UserFunction> isCandidate;

  /** The calls of functions in SQL. */
  private final List<CallSite> calls;

  /** Calls that are written alike share a probe, since a grouping must still find them equal. */
  private final Map<String, CallSite> probes = new HashMap<>();

  private final Map<List<Token>, String> probeNames = new HashMap<>();
  private final SetMultimap<String, List<Type>> argumentTypes = HashMultimap.create();

  /** {@code describing} must describe a variant of the text in the environment that it is given. */
  CallBinding(
      List<Token> text,
      NameEnvironment session,
      BiConsumer<List<Token>, NameEnvironment> describing) {
    this(text, session, describing, _ -> true);
  }

  private CallBinding(
      List<Token> text,
      NameEnvironment session,
      BiConsumer<List<Token>, NameEnvironment> describing,
      Predicate<UserFunction> isCandidate) {
    this.isCandidate = isCandidate;
    this.text = text;
    this.session = session;
    calls =
        FunctionBody.parse(text).calls().values().stream()
            .filter(call -> !overloads(call).isEmpty())
            .toList();
    TokenEdits probed = new TokenEdits(text);
    for (CallSite call : calls) {
      if (!call.inFrom()
          && overloads(call).stream()
              .allMatch(each -> new FunctionBody(each, session.names()).isExpression())) {
        // A probe differs in its schema alone, so the call's column keeps its name.
        String bare = overloads(call).getFirst().bareName();
        String probe =
            probeNames.computeIfAbsent(tokensOf(call), _ -> PROBE + probes.size() + "." + bare);
        probes.put(probe, call);
        probed.rename(call, new TableName(probe.substring(0, probe.indexOf('.')), bare).sql());
      }
    }
    try {
      if (!probes.isEmpty()) {
        describing.accept(probed.result(), new Prober());
      }
    } catch (SqlException failure) {
      if (!failure.blamesStatement()) {
        throw failure;
      }
      // The calls are then bound to all of today's overloads, among which each use chooses.
      argumentTypes.clear();
    }
  }

  /** Returns the query of a new view or policy, with its arguments cast. */
  public static Statement.Query withCasts(Statement.Query query, NameEnvironment session) {
    return new Statement.Query(of(query, session).text());
  }

  /**
   * Returns stored SQL for a dump, with the casts that release 0.3 left out. They matter only if a
   * function among its sources has another overload.
   *
   * @param start makes a query of the text
   */
  public static String forDump(
      String start,
      String stored,
      List<ViewSource> sources,
      NameEnvironment session,
      Namespace dumped) {
    Set<Long> bound = sources.stream().map(ViewSource::oid).collect(Collectors.toSet());
    Map<Boolean, Set<String>> names =
        dumped.functions().stream()
            .collect(
                Collectors.partitioningBy(
                    each -> bound.contains(each.oid()),
                    Collectors.mapping(UserFunction::bareName, Collectors.toSet())));
    if (Collections.disjoint(names.get(true), names.get(false))) {
      return stored;
    }
    List<Token> query = Lexer.tokens(start + " " + stored);
    List<Token> cast =
        new CallBinding(
                query,
                new SnapshotEnvironment(session, session.snapshot().withNamespace(dumped)),
                CallBinding::describe,
                each -> bound.contains(each.oid()))
            .text();
    return cast.size() == query.size()
        ? stored
        : Token.written(cast.subList(Lexer.tokens(start).size(), cast.size()));
  }

  /** Returns the sources of such a query without the overloads that it does not call. */
  public static List<ViewSource> withoutUncalled(
      List<ViewSource> sources, Statement.Query query, NameEnvironment session) {
    Namespace namespace = session.snapshot().namespace();
    Predicate<ViewSource> isFunction =
        source -> ViewText.relationOf(source, namespace) instanceof UserFunction;
    if (sources.stream().filter(isFunction).count() < 2) {
      return sources;
    }
    Set<Long> called = of(query, session).called();
    return sources.stream()
        .filter(source -> !isFunction.test(source) || called.contains(source.oid()))
        .toList();
  }

  private static CallBinding of(Statement.Query query, NameEnvironment session) {
    return new CallBinding(query.tokens(), session, CallBinding::describe);
  }

  private static void describe(List<Token> query, NameEnvironment prober) {
    Planner.describe(new Statement.Query(query), prober, List.of());
  }

  /** Returns the text with those casts, and with the schema of each function outside public. */
  List<Token> text() {
    TokenEdits edits = new TokenEdits(text);
    for (CallSite call : calls) {
      List<UserFunction> meant = meantBy(call);
      if (meant.size() == 1
          && meant.getFirst().schema() != Schema.PUBLIC.oid()
          && !call.name().contains(".")) {
        edits.rename(call, meant.getFirst().qualifiedName(session.snapshot().namespace()));
      }
      typesOf(call).ifPresent(given -> cast(call, given, meant.getFirst(), edits));
    }
    return edits.result();
  }

  private void cast(CallSite call, List<Type> given, UserFunction function, TokenEdits edits) {
    List<Type> wanted = FunctionDefinition.of(function).parameterTypes();
    var arguments = List.copyOf(FunctionBody.arguments(call, text).entrySet());
    for (int at = 0; at < wanted.size(); at++) {
      if (given.get(at) != wanted.get(at)) {
        int start = arguments.get(at).getKey();
        edits.enclose(
            start,
            start + arguments.get(at).getValue().size(),
            "(",
            ")::" + TypeName.unlimited(wanted.get(at)));
      }
    }
  }

  /** Returns the oids of the functions that the text calls. */
  Set<Long> called() {
    return calls.stream()
        .flatMap(call -> meantBy(call).stream())
        .map(UserFunction::oid)
        .collect(Collectors.toSet());
  }

  private List<UserFunction> meantBy(CallSite call) {
    return typesOf(call)
        .map(types -> List.of(ExpressionInliner.choose(overloads(call), types)))
        .orElseGet(() -> overloads(call));
  }

  private Optional<List<Type>> typesOf(CallSite call) {
    Set<List<Type>> seen = argumentTypes.get(probeNames.get(tokensOf(call)));
    return seen.stream().findAny().filter(_ -> seen.size() == 1);
  }

  private List<Token> tokensOf(CallSite call) {
    return text.subList(call.start(), call.end());
  }

  private List<UserFunction> overloads(CallSite call) {
    return FunctionBody.overloads(call, text, session.names()).stream()
        .filter(isCandidate)
        .toList();
  }

  /** Notes the types of each probe's arguments, and gives a value of the call's type. */
  private final class Prober implements NameEnvironment {
    @Override
    public Snapshot snapshot() {
      return session.snapshot();
    }

    @Override
    public SearchPath searchPath() {
      return session.searchPath();
    }

    @Override
    public StatementRights rights() {
      return session.rights();
    }

    @Override
    public Optional<VirtualTable> virtualTable(String schema, String name) {
      return session.virtualTable(schema, name);
    }

    @Override
    public Optional<Expr> call(String function, List<Expr> arguments) {
      if (!probes.containsKey(function)) {
        return new DescribingEnvironment(session).call(function, arguments);
      }
      List<Type> types = arguments.stream().map(Expr::type).toList();
      argumentTypes.put(function, types);
      UserFunction chosen = ExpressionInliner.choose(overloads(probes.get(function)), types);
      return Optional.of(
          new Expr.Constant(null, FunctionDefinition.of(chosen).results().getFirst().type()));
    }
  }
}
