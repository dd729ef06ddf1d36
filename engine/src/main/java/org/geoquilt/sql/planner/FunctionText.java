package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.CallSite;

/**
 * Early binding of a function's RETURN body, as {@link ViewText} does it for a view. As in
 * PostgreSQL, a body that is written as a string is not bound.
 */
public final class FunctionText {
  private FunctionText() {}

  /** Returns a new function as it is to be kept. Its body must be valid. */
  public static UserFunction bind(UserFunction function, NameEnvironment environment) {
    if (startOfBody(function) < 0) {
      return function;
    }
    CallBinding calls =
        new CallBinding(
            FunctionDefinition.of(function).body(),
            environment,
            (probed, prober) -> FunctionCheck.requireValid(withBody(function, probed), prober));
    List<Token> body =
        TimeLiterals.forAnySession(
            calls.text(),
            SessionZone.settings(),
            () ->
                FunctionCheck.columnsOf(
                    new FunctionBody(function, environment.names()), environment));
    Set<Long> called = calls.called();
    Namespace namespace = environment.snapshot().namespace();
    List<ViewSource> sources = new ArrayList<>();
    for (ViewSource source : ViewText.bind(new Statement.Query(body), environment)) {
      Relation used = ViewText.relationOf(source, namespace);
      if (used instanceof UserFunction
          ? called.contains(used.oid())
          : !namespace.isTemporary(used)) {
        sources.add(source);
      }
    }
    return function.withDefinition(withBody(function, body).definition(), sources);
  }

  /** Returns whether it has a RETURN body without a name that release 0.3 left unbound. */
  static boolean isBound(UserFunction function, NameResolver names) {
    return startOfBody(function) >= 0
        && (!function.sources().isEmpty()
            || new FunctionBody(function, names).relations().isEmpty());
  }

  /** Returns the body as a view, for finding what it depends on. */
  public static TableRule.View asView(UserFunction function) {
    return new TableRule.View(
        Token.written(FunctionDefinition.of(function).body()), function.sources(), false, true);
  }

  /** Returns the function with a text that means, under any search path, what it is bound to. */
  public static UserFunction current(UserFunction function, Namespace namespace) {
    if (function.sources().isEmpty()) {
      return ShadowedCalls.restored(function, namespace);
    }
    List<Token> body = Lexer.tokens(ViewText.qualified(asView(function), namespace));
    TokenEdits edits = new TokenEdits(body);
    for (CallSite call : FunctionBody.parse(body).calls().values()) {
      for (ViewSource source : function.sources()) {
        if (ViewText.relationOf(source, namespace) instanceof UserFunction used
            && !ShadowedCalls.OWN.equals(source.schema())
            && call.name()
                .equals((source.schema() == null ? "" : source.schema() + ".") + used.bareName())) {
          edits.rename(call, used.qualifiedName(namespace));
        }
      }
    }
    return withBody(function, edits.result());
  }

  /** Rewrites a RETURN body, as a query, and leaves any other function as it is. */
  static UserFunction mapBody(UserFunction function, UnaryOperator<List<Token>> rewrite) {
    return startOfBody(function) < 0
        ? function
        : withBody(function, rewrite.apply(FunctionDefinition.of(function).body()));
  }

  private static UserFunction withBody(UserFunction function, List<Token> query) {
    if (query.equals(FunctionDefinition.of(function).body())) {
      return function;
    }
    List<Token> head = Lexer.tokens(function.definition()).subList(0, startOfBody(function) + 1);
    return function.withDefinition(
        Token.written(PlanBuilder.concat(head, query.subList(1, query.size()))),
        function.sources());
  }

  /** Returns the position of the word RETURN in the definition, or -1. */
  private static int startOfBody(UserFunction function) {
    Tokens tokens = new Tokens(Lexer.tokens(function.definition()));
    while (!tokens.atEnd() && !tokens.at("return")) {
      tokens.skip();
    }
    return tokens.atEnd() ? -1 : tokens.position();
  }
}
