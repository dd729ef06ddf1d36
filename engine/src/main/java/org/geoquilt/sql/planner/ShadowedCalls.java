package org.geoquilt.sql.planner;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.TableName;

/**
 * Keeps stored SQL calling a user's function after a release has built in one of the same name. The
 * schema public cannot tell the two apart, since PostGIS's functions may be written with it. So
 * such a call is given the schema {@link #OWN}, which has only the users' functions of public.
 *
 * <p>A backup has texts and no bindings. There a bare call means the user's function, as it did in
 * the release that lacked the built-in one, and a call of the built-in one has pg_catalog.
 */
public final class ShadowedCalls {
  static final String OWN = "pg_public";

  /** PostgreSQL's families of functions about the catalog. The session has no list of its own. */
  private static final Pattern OF_SESSION =
      Pattern.compile(
          "pg_.*|has_.*_privilege|to_reg(class|collation|namespace|oper|operator|proc|procedure|role|type)");

  private ShadowedCalls() {}

  /** Returns a stored query whose calls mean the functions among its sources. */
  static List<Token> bound(List<Token> query, List<ViewSource> sources, Namespace namespace) {
    List<UserFunction> shadowed =
        sources.stream()
            .filter(source -> !OWN.equals(source.schema()))
            .flatMap(source -> namespace.relation(source.oid()).stream())
            .filter(used -> used instanceof UserFunction function && isShadowed(function))
            .map(UserFunction.class::cast)
            .toList();
    return withSchema(OWN, query, shadowed);
  }

  /**
   * Returns current SQL as a backup holds it.
   *
   * @param start makes a query of the text
   */
  public static String forBackup(String start, String current, Namespace namespace) {
    return withSchema("pg_catalog", start, current, namespace);
  }

  /** Does the same for a function's RETURN body. */
  public static UserFunction forBackup(UserFunction current, Namespace namespace) {
    return FunctionText.mapBody(
        current, body -> withSchema("pg_catalog", body, namedIn(body, namespace)));
  }

  /** Returns a client's new function, whose calls of built-in ones cannot be taken for a user's. */
  public static UserFunction created(UserFunction function, Namespace namespace) {
    return FunctionText.mapBody(
        function,
        body ->
            withSchema(
                "pg_catalog",
                body,
                namedIn(body, namespace).stream()
                    .filter(each -> CallSite.isBuiltIn(each.bareName()))
                    .toList()));
  }

  /** Returns a view from a backup with calls that mean what they did. */
  public static Statement.CreateTableAs restored(
      Statement.CreateTableAs view, Namespace namespace) {
    Statement.Query query =
        new Statement.Query(
            withSchema(OWN, view.query().tokens(), namedIn(view.query().tokens(), namespace)));
    return new Statement.CreateTableAs(
        view.table(), view.ifNotExists(), view.columns(), query, view.withData());
  }

  /**
   * Does the same for a RETURN body that has no bindings, be it from a backup or from release 0.3.
   * A body that means a built-in function is given its schema when a user's takes the name.
   */
  public static UserFunction restored(UserFunction function, Namespace namespace) {
    return FunctionText.mapBody(
        function,
        body ->
            withSchema(
                OWN,
                body,
                namedIn(body, namespace).stream()
                    .filter(each -> each.oid() != function.oid())
                    .toList()));
  }

  /** Does the same for a policy. */
  public static RightsChange restored(RightsChange.CreatePolicy create, Namespace namespace) {
    return new RightsChange.CreatePolicy(
        create.table(),
        create.policy().mapConditions(text -> withSchema(OWN, "SELECT", text, namespace)));
  }

  /** Returns the other functions whose RETURN bodies have a call that a new one would take over. */
  public static List<UserFunction> callersOf(UserFunction added, Namespace namespace) {
    return !isShadowed(added) || namespace.relation(added.oid()).isPresent()
        ? List.of()
        : namespace.functions().stream()
            .filter(
                each ->
                    !sparing(each, added, namespace).equals(FunctionText.current(each, namespace)))
            .toList();
  }

  /** Returns a function whose calls go on meaning the built-in one, once the other is added. */
  public static UserFunction sparing(UserFunction caller, UserFunction added, Namespace namespace) {
    return FunctionText.mapBody(
        FunctionText.current(caller, namespace),
        body -> withSchema("pg_catalog", body, List.of(added)));
  }

  private static boolean isShadowed(UserFunction function) {
    return function.schema() == Schema.PUBLIC.oid()
        && (CallSite.isBuiltIn(function.bareName())
            || OF_SESSION.matcher(function.bareName()).matches());
  }

  private static List<UserFunction> namedIn(List<Token> query, Namespace namespace) {
    return IntStream.range(1, query.size())
        .filter(at -> query.get(at).is("("))
        .mapToObj(at -> query.get(at - 1).text())
        .distinct()
        .flatMap(name -> namespace.functions(Schema.PUBLIC.oid(), name).stream())
        .filter(ShadowedCalls::isShadowed)
        .toList();
  }

  private static String withSchema(String schema, String start, String text, Namespace namespace) {
    List<Token> query = Lexer.tokens(start + " " + text);
    List<Token> edited = withSchema(schema, query, namedIn(query, namespace));
    return edited.equals(query)
        ? text
        : Token.written(edited.subList(Lexer.tokens(start).size(), edited.size()));
  }

  /** Writes the schema before each call that has none but public, and that fits a function. */
  private static List<Token> withSchema(
      String schema, List<Token> query, List<UserFunction> functions) {
    if (functions.isEmpty()) {
      return query;
    }
    TokenEdits edits = new TokenEdits(query);
    for (CallSite call : FunctionBody.parse(query).calls().values()) {
      String name = SessionCalls.withoutPublic(call.name());
      if ((!query.get(call.start() + 1).is(".") || query.get(call.start()).names(TableName.PUBLIC))
          && functions.stream()
              .anyMatch(each -> each.bareName().equals(name) && takes(each, call, query))) {
        edits.rename(call, schema + "." + Quoting.name(name));
      }
    }
    return edits.result();
  }

  private static boolean takes(UserFunction function, CallSite call, List<Token> query) {
    return FunctionDefinition.of(function).parameters().size()
        == FunctionBody.arguments(call, query).size();
  }
}
