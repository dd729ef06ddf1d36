package org.geoquilt.sql.planner;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.CallGrammar;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.parser.NamedArguments;
import org.geoquilt.sql.parser.QueryGrammar;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.ExpressionSpans;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TableReference;

/** The parsed body of a function in SQL, which tells how the function can be inlined. */
final class FunctionBody {
  private static final Set<String> QUERY_WORDS = Set.of("select", "values", "table");

  final UserFunction function;
  final FunctionDefinition definition;
  private final NodeFactory nodes;
  private final NameResolver names;

  FunctionBody(UserFunction function, NameResolver names) {
    this.function = function;
    this.names = names;
    FunctionDefinition written =
        FunctionDefinition.of(
            FunctionText.current(
                names.isOfStoredText() ? function : asTheSessionReadsIt(),
                names.environment().snapshot().namespace()));
    NodeFactory parsed = parse(written.body());
    definition =
        function.sources().isEmpty()
            ? written.withBody(new PositionalCalls(names).of(written.body(), parsed))
            : written;
    nodes = definition.equals(written) ? parsed : parse(definition.body());
  }

  static NodeFactory parse(List<Token> query) {
    return parse(new Tokens(query));
  }

  /** Returns where the expressions of a query stand. */
  static ExpressionSpans spansOf(List<Token> query) {
    NodeFactory nodes = new NodeFactory();
    nodes.spans().enable();
    new QueryGrammar(new Tokens(query), nodes).query();
    return nodes.spans();
  }

  static NodeFactory parse(Tokens query) {
    NodeFactory nodes = new NodeFactory();
    new QueryGrammar(query, nodes).query();
    return nodes;
  }

  /**
   * Returns the functions in SQL that have a call's name and its number of arguments, none named.
   */
  static List<UserFunction> overloads(CallSite call, List<Token> query, NameResolver names) {
    return names.functions(call.name()).stream()
        .filter(
            each ->
                FunctionDefinition.of(each).parameters().size() == arguments(call, query).size())
        .filter(
            _ ->
                arguments(call, query).values().stream()
                    .allMatch(each -> NamedArguments.acceptName(new Tokens(each)).isEmpty()))
        .toList();
  }

  /** Returns the bodies of all functions in SQL to which these calls may lead. */
  static Collection<FunctionBody> reachedBy(Collection<CallSite> calls, NameResolver names) {
    return reachedFrom(
        calls.stream().flatMap(call -> names.functions(call.name()).stream()).toList(), names);
  }

  private static Collection<FunctionBody> reachedFrom(
      List<UserFunction> first, NameResolver names) {
    Map<Long, FunctionBody> reached = new LinkedHashMap<>();
    for (Deque<UserFunction> open = new ArrayDeque<>(first); !open.isEmpty(); ) {
      UserFunction function = open.remove();
      if (!reached.containsKey(function.oid())) {
        reached.put(function.oid(), new FunctionBody(function, names));
        open.addAll(reached.get(function.oid()).called());
      }
    }
    return reached.values();
  }

  private List<UserFunction> called() {
    return calls().stream()
        .flatMap(
            call ->
                callableFrom(function, overloads(call, definition.body(), names), names).stream())
        .toList();
  }

  /**
   * Returns those overloads of one name among which a call in a function's body chooses. A view or
   * a policy may rely on a body that is not bound. Another role must not take over such a body's
   * calls, so its later functions count there only if there is no other.
   */
  static List<UserFunction> callableFrom(
      UserFunction caller, List<UserFunction> overloads, NameResolver names) {
    if (!caller.sources().isEmpty()) {
      return FunctionCalls.among(caller.sources(), overloads);
    }
    List<UserFunction> trusted =
        overloads.stream()
            .filter(
                each ->
                    each.oid() < caller.oid()
                        || names.environment().rights().authorityOf(each.owningRole()).owns(caller))
            .toList();
    return names.isOfStoredText() && !trusted.isEmpty() ? trusted : overloads;
  }

  /** Returns the stored relations and the functions that its names mean now. */
  List<Relation> relations() {
    return Stream.<Relation>concat(
            nodes.tables().stream().flatMap(table -> names.find(table).stream()),
            calls().stream().flatMap(call -> overloads(call, definition.body(), names).stream()))
        .toList();
  }

  Collection<CallSite> calls() {
    return nodes.calls().values();
  }

  /** Returns whether it, and every function that it calls, is one expression without a subquery. */
  boolean isExpression() {
    return selectsOneValue()
        && reachedFrom(called(), names).stream().allMatch(FunctionBody::selectsOneValue);
  }

  private boolean selectsOneValue() {
    Tokens tokens = new Tokens(definition.body());
    if (definition.returnsSet()
        || !tokens.accept("select")
        || tokens.atEnd()
        || tokens.atAny("distinct", "all", "*", "from")
        || tokens.rest().stream().anyMatch(token -> QUERY_WORDS.stream().anyMatch(token::is))
        || calls().stream().anyMatch(call -> spansRows(call, definition.body()))) {
      return false;
    }
    QueryGrammar.skipExpression(tokens);
    return tokens.atEnd() || (tokens.at("as") && tokens.rest().size() == 2);
  }

  /** Returns whether a call is of an aggregate, a window function or a set-returning function. */
  static boolean spansRows(CallSite call, List<Token> query) {
    return CallGrammar.isAggregate(call.name(), arguments(call, query).size())
        || query.subList(call.start(), call.end()).stream().anyMatch(token -> token.is("over"))
        || Expressions.exists(FunctionRegistry.allOf(call.name()))
        || List.of("unnest", "generate_subscripts").contains(call.name());
  }

  /** Returns the tokens of each argument of a call, by the position of its first. */
  static Map<Integer, List<Token>> arguments(CallSite call, List<Token> query) {
    Tokens tokens = new Tokens(query.subList(call.start(), call.end()));
    while (!tokens.accept("(")) {
      tokens.next();
    }
    Map<Integer, List<Token>> arguments = new LinkedHashMap<>();
    while (!tokens.at(")")) {
      int start = call.start() + tokens.position();
      for (int depth = 0; depth > 0 || !tokens.atAny(",", ")"); tokens.skip()) {
        depth += tokens.at("[") ? 1 : tokens.at("]") ? -1 : 0;
      }
      arguments.put(start, query.subList(start, call.start() + tokens.position()));
      tokens.accept(",");
    }
    return arguments;
  }

  /**
   * Returns the body with these values in place of its parameters. Its tables are written so that
   * no WITH query of the caller can stand for them.
   */
  List<Token> with(List<List<Token>> values) {
    List<Token> body = TimeLiterals.ofBody(this, names.environment());
    Map<Integer, TableReference> tables =
        Maps.uniqueIndex(nodes.references(), TableReference::start);
    List<Token> result = new ArrayList<>();
    for (int at = 0; at < body.size(); at++) {
      int parameter = parameterAt(at);
      TableReference table = tables.get(at);
      if (table != null) {
        result.addAll(Lexer.tokens(table.name().asRelation().sql()));
        at = table.end() - 1;
      } else if (parameter < 0) {
        result.add(body.get(at));
      } else {
        if (body.get(at - 1).is(".")) {
          result.subList(result.size() - 2, result.size()).clear();
        }
        result.addAll(values.get(parameter));
      }
    }
    return result;
  }

  /**
   * Returns whether an aggregate reads this parameter and none of the body's columns. With a
   * caller's column in the parameter's place, SQL would make it an aggregate of the caller's rows.
   */
  boolean aggregatesAlone(int parameter) {
    return calls().stream()
        .filter(
            call -> CallGrammar.isAggregate(call.name(), arguments(call, definition.body()).size()))
        .filter(
            call ->
                IntStream.range(call.start(), call.end())
                    .anyMatch(at -> parameterAt(at) == parameter))
        .anyMatch(call -> !readsOwnColumn(call));
  }

  /** The columns of a subquery say nothing about whose rows the aggregate around it reads. */
  private boolean readsOwnColumn(CallSite call) {
    return IntStream.range(call.start(), call.end())
        .takeWhile(at -> QUERY_WORDS.stream().noneMatch(definition.body().get(at)::is))
        .anyMatch(at -> nodes.columnPositions().contains(at) && parameterAt(at) < 0);
  }

  List<Token> withNumberedParameters() {
    return with(
        IntStream.rangeClosed(1, definition.parameters().size())
            .mapToObj(number -> Lexer.tokens("$" + number))
            .toList());
  }

  List<Column> results() {
    return definition.rowsOf() == null
        ? definition.results()
        : names.requireTable(definition.rowsOf()).namedColumns();
  }

  /** Returns the index of the parameter that a token means, or -1. */
  private int parameterAt(int at) {
    List<Token> body = definition.body();
    String text = body.get(at).text();
    if (body.get(at).kind() == Token.Kind.PARAMETER) {
      int number = Integer.parseInt(text);
      if (number < 1 || number > definition.parameters().size()) {
        throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + text);
      }
      return number - 1;
    }
    int index = Iterables.indexOf(definition.parameters(), each -> body.get(at).names(each.name()));
    if (index < 0 || !nodes.columnPositions().contains(at)) {
      return -1;
    } else if (body.get(at - 1).is(".")) {
      text = function.bareName();
      index = body.get(at - 2).names(text) ? index : -1;
    }
    if (index >= 0 && hasOtherMeaning(text)) {
      throw SqlException.unsupported(
          "\"%s\" with two meanings in function %s".formatted(text, function.name()),
          "Write the parameter as $%d, or put its table's name before the column."
              .formatted(index + 1));
    }
    return index;
  }

  /** PostgreSQL prefers a column wherever one is in scope. Scopes are not known here. */
  private boolean hasOtherMeaning(String name) {
    Tokens tokens = new Tokens(definition.body());
    for (Token before = tokens.next(); !tokens.atEnd(); before = tokens.next()) {
      if (tokens.peek().names(name)
          && !nodes.columnPositions().contains(tokens.position())
          && !nodes.calls().containsKey(tokens.position())
          && Stream.of("::", ".").noneMatch(before::is)
          && Stream.of(".", "=>", ":").noneMatch(tokens.peek(1)::is)
          && !(before.is("(") && tokens.peek(1).is("from"))) {
        return true;
      }
    }
    return nodes.tables().stream()
            .flatMap(this::columnsOf)
            .anyMatch(column -> column.name().equals(name))
        || calls().stream().filter(CallSite::inFrom).anyMatch(call -> mayGiveColumn(call, name));
  }

  private boolean mayGiveColumn(CallSite call, String name) {
    return RecordFields.fieldsOf(call.name()).contains(name)
        || (name.equals("value") && call.name().startsWith("json"))
        || names.functions(call.name()).stream()
            .map(FunctionDefinition::of)
            .flatMap(
                called ->
                    called.rowsOf() == null
                        ? called.results().stream()
                        : columnsOf(called.rowsOf()))
            .anyMatch(column -> column.name().equals(name));
  }

  private Stream<Column> columnsOf(TableName table) {
    return names.find(table).orElse(null) instanceof Table stored
        ? stored.columns().stream()
        : names
            .schemaHaving(table)
            .flatMap(schema -> names.environment().virtualTable(schema, table.name()))
            .stream()
            .flatMap(computed -> computed.columns().stream());
  }

  /** As in PostgreSQL, a quoted body follows its caller's standard_conforming_strings. */
  private UserFunction asTheSessionReadsIt() {
    if (names.environment().hasConformingStrings()) {
      return function;
    }
    List<Token> text = new ArrayList<>(Lexer.tokens(function.definition()));
    for (int at = 1; at < text.size(); at++) {
      if (text.get(at - 1).is("as") && text.get(at).kind() == Token.Kind.STRING) {
        List<Token> escaped = Lexer.tokens(text.get(at).text(), false);
        if (!escaped.equals(Lexer.tokens(text.get(at).text()))) {
          text.set(at, new Token(Token.Kind.STRING, Token.written(escaped)));
          return function.withDefinition(Token.written(text), function.sources());
        }
      }
    }
    return function;
  }

  /** Fails unless the statement's role may run it, and it leaves the caller's session alone. */
  void checkCanRun(StatementRights rights) {
    rights.require(Privilege.EXECUTE, function);
    rights.noteText(rights.current(function));
    // A reader must not change what a view or a policy hides.
    if (names.isOfStoredText() && !asTheSessionReadsIt().equals(function)) {
      throw SqlException.unsupported(
          "calling "
              + function.name()
              + " from stored SQL while standard_conforming_strings is off",
          "Write its strings that have backslashes as E'...'.");
    }
    for (CallSite call : calls()) {
      String name = SessionCalls.withoutPublic(call.name());
      names.environment().requireNoEffect(name);
      if (List.of("nextval", "setval").contains(name)) {
        throw SqlException.unsupported(name + "() in a function");
      }
    }
  }
}
