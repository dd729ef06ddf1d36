package org.geoquilt.sql.planner;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.parser.NamedArguments;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.NodeFactory;

/**
 * Rewrites the calls of functions in SQL that name their arguments or leave some to defaults, so
 * that they give all by position. The inliners know no other calls. A call that no function fits
 * stays as it is, and fails when it is planned.
 */
record PositionalCalls(NameResolver names) {
  /** Returns the same list if no call changes. */
  List<Token> of(List<Token> written, NodeFactory parsed) {
    List<Token> query = written;
    NodeFactory nodes = parsed;
    // A rewrite moves no call that starts before its own.
    for (int start : List.copyOf(parsed.calls().reversed().keySet())) {
      CallSite call = nodes.calls().get(start);
      Optional<String> arguments = arguments(call, query);
      if (arguments.isPresent()) {
        int opening =
            start + Iterables.indexOf(query.subList(start, call.end()), token -> token.is("("));
        Tokens list = new Tokens(query.subList(opening, call.end()));
        list.skip();
        query =
            TokenEdits.replaced(query, opening + 1, opening + list.position() - 1, arguments.get());
        nodes = FunctionBody.parse(query);
      }
    }
    return query;
  }

  boolean changes(List<Token> query) {
    return FunctionBody.parse(query).calls().values().stream()
        .anyMatch(call -> arguments(call, query).isPresent());
  }

  /** PostgreSQL would give such a call the defaults that its function gets later. */
  void requireNoneIn(List<Token> storedText) {
    if (changes(storedText)) {
      throw SqlException.unsupported(
          "a call with named or omitted arguments in a view, a policy or a RETURN clause",
          "Give all arguments, by position.");
    }
  }

  /** Returns the whole list of a call's arguments, or nothing if it needs no change. */
  private Optional<String> arguments(CallSite call, List<Token> query) {
    List<FunctionDefinition> overloads =
        names.functions(call.name()).stream().map(FunctionDefinition::of).toList();
    if (overloads.isEmpty()) {
      return Optional.empty();
    }
    List<List<Token>> given = List.copyOf(FunctionBody.arguments(call, query).values());
    List<FunctionDefinition> fitting =
        overloads.stream().filter(each -> fitted(given, each).isPresent()).toList();
    List<String> lists =
        fitting.stream().flatMap(each -> fitted(given, each).stream()).distinct().toList();
    String asGiven = String.join(", ", given.stream().map(Token::written).toList());
    if (lists.isEmpty() || lists.equals(List.of(asGiven))) {
      return Optional.empty();
    }
    // Types alone choose for the new call, so they must meet no other function and no default.
    int count = fitting.getFirst().parameters().size();
    List<FunctionDefinition> rivals =
        overloads.stream().filter(each -> each.parameters().size() == count).toList();
    if (lists.size() > 1
        || (rivals.size() > 1 && (rivals.size() > fitting.size() || count > given.size()))) {
      throw SqlException.unsupported(
          "choosing among overloads of " + call.name() + " by named or omitted arguments",
          "Give the schema, and all arguments by position.");
    }
    return Optional.of(lists.getFirst());
  }

  /** Returns the arguments for this function, or nothing if it cannot take these. */
  private static Optional<String> fitted(List<List<Token>> given, FunctionDefinition function) {
    List<String> values = new ArrayList<>(Collections.nCopies(function.parameters().size(), null));
    for (int at = 0; at < given.size(); at++) {
      Tokens argument = new Tokens(given.get(at));
      int parameter =
          NamedArguments.acceptName(argument)
              .map(
                  name ->
                      Iterables.indexOf(function.parameters(), each -> each.name().equals(name)))
              .orElse(at);
      if (parameter < 0
          || parameter >= values.size()
          || values.set(parameter, Token.written(argument.rest())) != null) {
        return Optional.empty();
      }
    }
    for (int at = 0; at < values.size(); at++) {
      if (values.get(at) == null) {
        values.set(at, function.defaultOf(at).orElse(null));
      }
    }
    return values.contains(null) ? Optional.empty() : Optional.of(String.join(", ", values));
  }
}
