package org.geoquilt.sql.planner;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.translator.RecheckMarks;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TypeName;

/**
 * Inlines the functions whose bodies are queries, by rewriting the caller's tokens: each call
 * becomes a subquery. A constant argument is written into the body, where it folds and prunes tiles
 * as a literal would, and so is a column that no name of the body can capture. The others are bound
 * in a row that the body reads laterally.
 *
 * @param marksVolatile whether a volatile body gets the mark {@link RecheckMarks#VOLATILE_BODY}
 */
record QueryInliner(NameResolver names, StatementRights rights, boolean marksVolatile) {
  /**
   * The function that converts a value, implicitly, to the type of the next, for the call that it
   * names last.
   */
  static final String COERCION = CallSite.COERCION;

  private static final String ARGUMENTS = "pg_arguments";
  private static final int MAX_CALLS = 64;
  private static final int MAX_ADDED_TOKENS = 50_000;

  /** Returns the last call of such a function. No other lies among its arguments. */
  Optional<CallSite> lastCall(List<Token> query, NodeFactory nodes) {
    return nodes.calls().reversed().values().stream()
        .filter(call -> !overloads(call, query).stream().allMatch(FunctionBody::isExpression))
        .findFirst();
  }

  private List<FunctionBody> overloads(CallSite call, List<Token> query) {
    return FunctionBody.overloads(call, query, names).stream()
        .map(function -> new FunctionBody(function, names))
        .toList();
  }

  List<Token> inlineAll(List<Token> written) {
    requireKeysSpeltAlike(written);
    List<Token> query = new PositionalCalls(names).of(written, FunctionBody.parse(written));
    for (int calls = 0;
        calls <= MAX_CALLS && query.size() <= written.size() + MAX_ADDED_TOKENS;
        calls++) {
      Tokens tokens = new Tokens(query);
      NodeFactory nodes = FunctionBody.parse(tokens);
      // A clause that may follow a call but not a subquery must not end the query early.
      if (!tokens.atEnd()) {
        throw tokens.unexpected();
      }
      CallSite call = lastCall(query, nodes).orElse(null);
      if (call == null) {
        return query;
      }
      query = inlined(call, query, nodes);
    }
    throw new SqlException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "a function calls itself, or the statement's functions come to more than %d calls or %d tokens"
            .formatted(MAX_CALLS, MAX_ADDED_TOKENS));
  }

  private List<Token> inlined(CallSite call, List<Token> query, NodeFactory nodes) {
    return withSetInFrom(call, query)
        .orElseGet(
            () ->
                TokenEdits.replaced(
                    query, call.start(), endOf(call, query), subquery(call, query, nodes)));
  }

  /** A SELECT of nothing but a set of single values is one from that set. */
  private Optional<List<Token>> withSetInFrom(CallSite call, List<Token> query) {
    FunctionBody body = overloads(call, query).getFirst();
    if (!body.definition.returnsSet()
        || body.definition.results().size() != 1
        || !query.get(call.start() - 1).is("select")) {
      return Optional.empty();
    }
    Tokens after = new Tokens(query.subList(call.end(), query.size()));
    String label = after.accept("as") ? after.label() : body.function.bareName();
    String set =
        "* FROM %s AS pg_set (%s)"
            .formatted(Token.written(query.subList(call.start(), call.end())), Quoting.name(label));
    return after.atEnd() || after.at(")")
        ? Optional.of(TokenEdits.replaced(query, call.start(), call.end() + after.position(), set))
        : Optional.empty();
  }

  /**
   * Grouping sets would take {@code f(id)} and {@code f(t.id)} for two keys, and give false NULLs.
   */
  private void requireKeysSpeltAlike(List<Token> query) {
    if (query.stream()
        .noneMatch(token -> Stream.of("grouping", "rollup", "cube").anyMatch(token::is))) {
      return;
    }
    SetMultimap<String, String> spellings = HashMultimap.create();
    for (CallSite call : FunctionBody.parse(query).calls().values()) {
      if (!overloads(call, query).stream().allMatch(FunctionBody::isExpression)) {
        String text =
            query.subList(call.start(), call.end()).stream()
                .map(Token::text)
                .collect(Collectors.joining(" "));
        spellings.put(text.replaceAll("\\S+ \\. ", ""), text);
      }
    }
    if (spellings.asMap().entrySet().stream()
        .anyMatch(each -> each.getValue().size() > 1 && each.getValue().contains(each.getKey()))) {
      throw SqlException.unsupported(
          "spelling a call in two ways beside grouping sets",
          "Qualify its names everywhere or nowhere.");
    }
  }

  /** The name depends on the call alone, so that a grouping finds two equal calls equal. */
  private static String rowOfArguments(CallSite call, List<Token> query) {
    Tokens written = new Tokens(query.subList(call.start(), call.end()));
    int number = 0;
    while (written.mentions(ARGUMENTS + number)) {
      number++;
    }
    return ARGUMENTS + number;
  }

  private String subquery(CallSite call, List<Token> query, NodeFactory nodes) {
    String row = rowOfArguments(call, query);
    FunctionBody body = callable(call, query, nodes);
    List<String> bound = new ArrayList<>();
    List<String> values = new ArrayList<>();
    FunctionBody.arguments(call, query)
        .forEach(
            (start, argument) -> {
              if (readsColumns(start, start + argument.size(), nodes)
                  && body.aggregatesAlone(values.size())) {
                throw SqlException.unsupported(
                    "passing a column to "
                        + body.function.name()
                        + ", which aggregates that parameter by itself,");
              }
              Type type = body.definition.parameterTypes().get(values.size());
              String value =
                  "%s(%s, NULL::%s, %s)"
                      .formatted(
                          COERCION,
                          Token.written(argument),
                          TypeName.unlimited(type),
                          Quoting.literal(body.function.name()));
              if (IntStream.range(start, start + argument.size())
                      .anyMatch(at -> mayBeCaptured(at, query, nodes, body))
                  && !isComputedAlone(values.size(), body)) {
                bound.add(value + " AS a" + values.size());
                value = row + ".a" + values.size();
              }
              values.add(value);
            });
    int end = endOf(call, query);
    Tokens after = new Tokens(query.subList(end, query.size()));
    boolean hasAlias = call.inFrom() && (after.accept("as") || after.atName());
    String label = hasAlias ? after.name() : body.function.bareName();
    String source =
        bound.isEmpty() ? "" : "%s AS %s, LATERAL ".formatted(selection(bound, body, row), row);
    String rows = rows(body, label, source, values);
    if (!call.inFrom()) {
      return rows;
    }
    String table = body.definition.returnsSet() ? rows : "(SELECT " + rows + ")";
    boolean needsLateral =
        readsColumns(call.start(), call.end(), nodes) && !query.get(call.start() - 1).is("lateral");
    return (needsLateral ? "LATERAL " : "")
        + (end == call.end()
            ? table
            : "(SELECT *, row_number() OVER () AS ordinality FROM " + table + " AS pg_rows)")
        + (hasAlias ? "" : " AS " + Quoting.name(label));
  }

  /**
   * Whether the body passes a parameter to {@link ChangeCalls}. Its value must then stand alone, so
   * it has no name to be captured, and cannot be read from a row.
   */
  private static boolean isComputedAlone(int parameter, FunctionBody body) {
    List<List<Token>> marks =
        IntStream.range(0, body.definition.parameterTypes().size())
            .mapToObj(at -> Lexer.tokens(ARGUMENTS + "_" + at))
            .toList();
    return ChangeCalls.isArgument(ARGUMENTS + "_" + parameter, body.with(marks));
  }

  /** A subquery among the arguments keeps the caller's snapshot, even if the body does not. */
  private String selection(List<String> arguments, FunctionBody body, String row) {
    String values = "(SELECT " + String.join(", ", arguments) + ")";
    Tokens written = new Tokens(Lexer.tokens(String.join(", ", arguments)));
    return marksVolatile
            && body.definition.isVolatile()
            && (written.mentions("select") || written.mentions("table"))
        ? "(SELECT * FROM %s AS %s WHERE %s(0))".formatted(values, row, RecheckMarks.VOLATILE_BODY)
        : values;
  }

  /** Returns the position after a call and its WITH ORDINALITY, if it has one. */
  private static int endOf(CallSite call, List<Token> query) {
    Tokens after = new Tokens(query.subList(call.end(), query.size()));
    return call.inFrom() && after.accept("with", "ordinality")
        ? call.end() + after.position()
        : call.end();
  }

  private static boolean readsColumns(int from, int to, NodeFactory nodes) {
    return IntStream.range(from, to).anyMatch(nodes.columnPositions()::contains);
  }

  /** Returns whether a token of an argument might mean something else inside the body. */
  private static boolean mayBeCaptured(
      int at, List<Token> query, NodeFactory nodes, FunctionBody body) {
    if (!nodes.columnPositions().contains(at)) {
      return query.get(at).is("select")
          || query.get(at).is("table")
          || (query.get(at).is("*") && query.get(at - 1).is("."));
    }
    return !query.get(at - 1).is(".")
        || query.get(at - 2).names("pg_body")
        || new Tokens(body.definition.body()).mentions(query.get(at - 2).text());
  }

  /** Returns the body in brackets, with the declared names and types. */
  private String rows(FunctionBody body, String label, String source, List<String> values) {
    FunctionDefinition definition = body.definition;

    List<String> columns = new ArrayList<>();
    List<String> items = new ArrayList<>();
    for (Column result : body.results()) {
      columns.add("c" + columns.size());
      String name = Quoting.name(result.name().isEmpty() ? label : result.name());
      items.add(
          "CAST(pg_body.%s AS %s) AS %s"
              .formatted(columns.getLast(), TypeName.unlimited(result.type()), name));
    }
    StringJoiner where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    if (definition.strict() && !values.isEmpty()) {
      where.add("ROW(%s) IS NOT NULL".formatted(String.join(", ", values)));
    }
    if (marksVolatile && definition.isVolatile()) {
      where.add(RecheckMarks.VOLATILE_BODY + "()");
    }
    return "(SELECT %s FROM %s(%s) AS pg_body (%s)%s%s)"
        .formatted(
            String.join(", ", items),
            source,
            Token.written(body.with(values.stream().map(Lexer::tokens).toList())),
            String.join(", ", columns),
            where,
            definition.returnsSet() ? "" : " LIMIT 1");
  }

  /** Returns the called function, or fails if a subquery would not mean the same as the call. */
  private FunctionBody callable(CallSite call, List<Token> query, NodeFactory nodes) {
    List<FunctionBody> overloads = overloads(call, query);
    FunctionBody body = overloads.getFirst();
    String name = body.function.bareName();
    Collection<CallSite> inArguments = nodes.calls().subMap(call.start(), call.end()).values();
    if (overloads.size() > 1) {
      throw SqlException.unsupported("overloading " + name + ", whose body is a query, by types");
    } else if (body.definition.returnsSet() && !call.inFrom()) {
      throw SqlException.unsupported("calling " + name + ", which returns a set, outside FROM");
    } else if (inArguments.stream()
        .anyMatch(
            each -> !isInSubquery(each, call, query) && FunctionBody.spansRows(each, query))) {
      throw SqlException.unsupported(
          "an aggregate, a window or a set as an argument of " + name,
          "Compute it in a subquery first.");
    }
    Stream<CallSite> inBodies =
        FunctionBody.reachedBy(inArguments, names).stream().flatMap(each -> each.calls().stream());
    if (Stream.concat(inArguments.stream(), inBodies).anyMatch(QueryInliner::isVolatile)) {
      throw SqlException.unsupported(
          "a function like random() in a call of " + name + ", whose body is a query,");
    }
    body.checkCanRun(rights);
    // If the body's table has lost a column, that name would otherwise mean a column of the caller.
    // The check describes the body, and does not repeat itself for the functions that this calls.
    if (!(names.environment() instanceof DescribingEnvironment)) {
      FunctionCheck.requireValid(body.function, names.environment());
    }
    return body;
  }

  private static boolean isVolatile(CallSite call) {
    String name = SessionCalls.withoutPublic(call.name());
    return new CallMeaning.Function(name).isVolatile()
        || name.matches("(next|set|curr|last)val|clock_timestamp|set_config");
  }

  private static boolean isInSubquery(CallSite inner, CallSite outer, List<Token> query) {
    Tokens tokens = new Tokens(query.subList(outer.start(), outer.end()));
    while (outer.start() + tokens.position() < inner.start()) {
      if (tokens.at("(", "select") || tokens.at("(", "with")) {
        tokens.skip();
      } else {
        tokens.next();
      }
    }
    return outer.start() + tokens.position() > inner.start();
  }
}
