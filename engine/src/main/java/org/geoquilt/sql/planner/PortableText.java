package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TableReference;
import org.geoquilt.sql.tree.TypeName;

/**
 * Writes stored SQL, which is read under {@link SearchPath#PUBLIC}, as a dump needs it. A dump is
 * restored with an empty search path, under which PostgreSQL finds neither a table, nor a user's
 * function, nor any of PostGIS's functions, types and operators without its schema.
 */
public record PortableText(NameEnvironment session) {
  private static final Pattern TYPE = Pattern.compile("geometry|geography|box[23]d|h3index");
  private static final Pattern FUNCTION =
      Pattern.compile(
          "(_?st|postgis|h3)_\\w+|geometrytype|find_srid|geomfromewk[bt]|" + TYPE.pattern());
  private static final Pattern OPERATOR_CLASS =
      Pattern.compile("\\w+_geo(metry|graphy)_\\w*ops\\w*");
  private static final String PREFIX = TableName.PUBLIC + ".";

  /** No text has this operator. It stands in for the one whose operands' types are wanted. */
  private static final String PROBE = "probe?";

  /** Returns a view's query, with the view's own names for the columns. */
  public String ofView(Table view, boolean qualified) {
    List<Token> query = queryOf(view);
    String text = qualified ? qualify(query, 0, query.size(), List.of()) : Token.written(query);
    List<String> names = view.namedColumns().stream().map(Column::name).toList();
    return names.isEmpty()
            || new Observer("", true, List.of()).headings(query).equals(Optional.of(names))
        ? text
        : "SELECT * FROM (%s) AS %s (%s)"
            .formatted(
                text,
                Quoting.name(view.name()),
                names.stream().map(Quoting::name).collect(Collectors.joining(", ")));
  }

  /** Whether the view groups by a primary key and reads the table's other columns. */
  public boolean needsKeys(Table view) {
    return needsKeys(queryOf(view), List.of());
  }

  /** Tells the same of a function's RETURN body. */
  public boolean needsKeys(UserFunction function) {
    return !function.sources().isEmpty()
        && unlessRefused(
                () -> {
                  FunctionDefinition definition = definitionOf(function);
                  return needsKeys(queryOf(function, definition), definition.parameterTypes());
                })
            .orElse(false);
  }

  private boolean needsKeys(List<Token> query, List<Type> parameters) {
    return query.stream().anyMatch(token -> token.is("group"))
        && new Observer("", false, parameters).headings(query).isEmpty();
  }

  /** Returns an expression over a table's columns with all its names qualified. It may be empty. */
  public String ofExpression(String expression, TableName table) {
    if (expression.isEmpty()) {
      return expression;
    }
    List<Token> query = Lexer.tokens("SELECT " + expression + " FROM " + table.sql());
    return qualify(query, 1, 1 + Lexer.tokens(expression).size(), List.of());
  }

  /** Returns a function's RETURN clause, or nothing if its body is not bound. */
  public Optional<String> ofBody(UserFunction function, boolean qualified) {
    return unlessRefused(() -> FunctionText.isBound(function, publicNames()))
        .filter(bound -> bound)
        .flatMap(_ -> unlessRefused(() -> returnClause(function, qualified)));
  }

  private String returnClause(UserFunction function, boolean qualified) {
    FunctionDefinition definition = definitionOf(function);
    List<Token> body = definition.body();
    return "RETURN "
        + (qualified
            ? qualify(queryOf(function, definition), 1, body.size(), definition.parameterTypes())
            : Token.written(body.subList(1, body.size())));
  }

  private FunctionDefinition definitionOf(UserFunction function) {
    return FunctionDefinition.of(FunctionText.current(function, session.snapshot().namespace()));
  }

  private NameResolver publicNames() {
    return new NameResolver(session, SearchPath.PUBLIC);
  }

  /** Does the same for what follows a column of an index. */
  public static String ofIndexOptions(String options) {
    return options.contains(".")
        ? options
        : OPERATOR_CLASS.matcher(options).replaceAll(PREFIX + "$0");
  }

  /** The named parameters are the columns of a row that has the function's name. */
  private static List<Token> queryOf(UserFunction function, FunctionDefinition definition) {
    String row =
        definition.parameters().stream()
            .filter(each -> !each.name().isEmpty())
            .map(
                each ->
                    "NULL::" + TypeName.unlimited(each.type()) + " AS " + Quoting.name(each.name()))
            .collect(
                Collectors.joining(
                    ", ", "FROM (SELECT ", ") AS " + Quoting.name(function.bareName())));
    return PlanBuilder.concat(definition.body(), Lexer.tokens(row));
  }

  private List<Token> queryOf(Table view) {
    return Lexer.tokens(
        ViewText.current(view.view().orElseThrow(), session.snapshot().namespace()));
  }

  private String qualify(List<Token> stored, int from, int end, List<Type> parameters) {
    List<Token> query = withPortableComparisons(withPlainTimes(stored, parameters), parameters);
    int to = end + query.size() - stored.size();
    Predicate<Integer> isCall =
        unlessRefused(() -> FunctionBody.parse(query))
            .<Predicate<Integer>>map(parsed -> parsed.calls()::containsKey)
            .orElse(_ -> true);
    List<TableReference> references = new TableReferences(query).all();
    Set<Integer> databases = databaseNames(query, references);
    Set<Integer> tables =
        references.stream()
            .filter(table -> !table.name().isQualified() && !table.name().name().startsWith("pg_"))
            .map(table -> nameAt(query, table))
            .collect(Collectors.toSet());
    Set<Integer> functions = ownCalls(query);
    Set<Integer> operators = spatialOperators(query, parameters);
    List<Token> qualified = new ArrayList<>();
    for (int at = from; at < to; at++) {
      Token token = query.get(at);
      if (databases.contains(at) || databases.contains(at - 1)) {
        continue;
      } else if (token.is(ShadowedCalls.OWN) && at + 1 < to && query.get(at + 1).is(".")) {
        qualified.addAll(Lexer.tokens(TableName.PUBLIC));
        continue;
      } else if (operators.contains(at) && !query.get(at - 1).is(".")) {
        qualified.addAll(Lexer.tokens("OPERATOR(" + PREFIX + token.text() + ")"));
        continue;
      } else if (tables.contains(at)
          || functions.contains(at)
          || isOfExtension(query, at, isCall.test(at))) {
        qualified.addAll(Lexer.tokens(PREFIX));
      }
      qualified.add(token);
    }
    return Token.written(qualified);
  }

  private List<Token> withPortableComparisons(List<Token> query, List<Type> parameters) {
    Function<List<Token>, Optional<Map<String, Type>>> describe =
        text -> {
          Observer observer = new Observer("", true, parameters);
          return observer.headings(text).map(_ -> observer.operands);
        };
    return unlessRefused(() -> ShapeComparisons.respell(query, describe)).orElse(query);
  }

  /** Stored times are read in UTC and with the month first, and a dump in any way. */
  private List<Token> withPlainTimes(List<Token> query, List<Type> parameters) {
    Function<List<Token>, Optional<List<String>>> planning =
        text -> new Observer("", true, parameters).headings(text);
    Function<List<Token>, Optional<List<Token>>> fixing =
        text ->
            unlessRefused(
                () ->
                    TimeLiterals.forAnySession(
                        text, TimeSettings.DEFAULT, () -> planning.apply(text)));
    return fixing
        .apply(query)
        .or(
            () -> {
              Set<String> shared = TimeLiterals.withSeveralTypes(() -> planning.apply(query));
              Function<List<Token>, Optional<List<Token>>> byMentions =
                  whole ->
                      SharedLiterals.rewrite(
                          whole,
                          shared,
                          text -> planning.apply(text).flatMap(_ -> fixing.apply(text)));
              return byMentions
                  .apply(query)
                  .or(
                      () ->
                          unlessRefused(() -> SharedLiterals.repeated(query, shared))
                              .flatMap(byMentions));
            })
        .orElse(query);
  }

  /** Returns the positions of the calls of functions in SQL that lack their schema. */
  private Set<Integer> ownCalls(List<Token> query) {
    return unlessRefused(() -> FunctionBody.parse(query)).stream()
        .flatMap(parsed -> parsed.calls().values().stream())
        .filter(call -> !call.name().contains("."))
        .filter(call -> !FunctionBody.overloads(call, query, publicNames()).isEmpty())
        .map(CallSite::start)
        .collect(Collectors.toSet());
  }

  /** No stored text, which an earlier release may have written, can stop a dump. */
  private static <T> Optional<T> unlessRefused(Supplier<T> analysis) {
    try {
      return Optional.of(analysis.get());
    } catch (SqlException error) {
      if (!error.blamesStatement()) {
        throw error;
      }
      return Optional.empty();
    }
  }

  /** Finds them before tables and columns. A dump may be restored under another name. */
  private static Set<Integer> databaseNames(List<Token> query, List<TableReference> tables) {
    Set<Integer> positions = new HashSet<>();
    for (TableReference table : tables) {
      int first = nameAt(query, table) - 4;
      if (first >= table.start() && query.get(first + 1).is(".")) {
        positions.add(first);
      }
    }
    for (int at = 0; at + 5 < query.size(); at++) {
      if (query.get(at + 1).is(".") && query.get(at + 3).is(".") && query.get(at + 5).is(".")) {
        positions.add(at);
      }
    }
    return positions;
  }

  private static int nameAt(List<Token> query, TableReference table) {
    return IntStream.range(table.start(), table.end())
        .filter(at -> query.get(at).names(table.name().name()))
        .max()
        .orElseThrow();
  }

  private static boolean isOfExtension(List<Token> query, int at, boolean isCall) {
    Token name = query.get(at);
    if (at == 0 || !name.names(name.text()) || query.get(at - 1).is(".")) {
      return false;
    }
    Token before = query.get(at - 1);
    Token after = query.get(Math.min(at + 1, query.size() - 1));
    return after.is("(")
        ? (isCall ? FUNCTION : TYPE).matcher(name.text()).matches()
        : TYPE.matcher(name.text()).matches()
            && (before.is("::")
                || after.kind() == Token.Kind.STRING
                || (before.is("as") && isInCast(query, at)));
  }

  private static boolean isInCast(List<Token> query, int position) {
    int depth = 0;
    for (int at = position; at > 0; at--) {
      depth += query.get(at).is(")") ? 1 : query.get(at).is("(") ? -1 : 0;
      if (depth < 0) {
        return query.get(at - 1).is("cast");
      }
    }
    return false;
  }

  /** Returns their positions. Only types tell them apart: {@code &&} also compares arrays. */
  private Set<Integer> spatialOperators(List<Token> query, List<Type> parameters) {
    Set<Integer> positions = new HashSet<>();
    Observer all = new Observer("", true, parameters);
    if (query.stream().anyMatch(token -> token.kind() == Token.Kind.OPERATOR)) {
      var _ = all.headings(query);
    }
    for (int at = 0; at < query.size(); at++) {
      Token token = query.get(at);
      if (token.kind() == Token.Kind.OPERATOR && all.spatial.contains(token.text())) {
        List<Token> probed = new ArrayList<>(query);
        probed.set(at, new Token(Token.Kind.OPERATOR, PROBE));
        Observer one = new Observer(token.text(), true, parameters);
        if (one.headings(probed).isPresent() && one.spatial.contains(PROBE)) {
          positions.add(at);
        }
      }
    }
    return positions;
  }

  /** Describes a query, and notes which of its functions and operators take a shape. */
  private final class Observer implements NameEnvironment {
    private final Set<String> spatial = new HashSet<>();
    private final Map<String, Type> operands = new HashMap<>();
    private final String probed;
    private final boolean usesKeys;

    private final List<Type> parameters;

    Observer(String probed, boolean usesKeys, List<Type> parameters) {
      this.parameters = parameters;
      this.probed = probed;
      this.usesKeys = usesKeys;
    }

    /** Returns nothing if the query has an error. */
    Optional<List<String>> headings(List<Token> query) {
      return unlessRefused(
          () ->
              Planner.describe(new Statement.Query(query), this, parameters).columns().stream()
                  .map(Column::name)
                  .toList());
    }

    @Override
    public Snapshot snapshot() {
      return session.snapshot();
    }

    @Override
    public boolean usesKeys() {
      return usesKeys;
    }

    @Override
    public Optional<VirtualTable> virtualTable(String schema, String name) {
      return session.virtualTable(schema, name);
    }

    @Override
    public Optional<Expr> call(String function, List<Expr> arguments) {
      if (function.startsWith(ShapeComparisons.PROBE)) {
        operands.put(function, arguments.getFirst().type());
        return Optional.of(arguments.getFirst());
      }
      if (arguments.stream().anyMatch(each -> TYPE.matcher(each.type().sqlName()).matches())
          && !function.equals("||")) {
        spatial.add(function);
      }
      if (function.matches("pg_get_\\w+(def|sqlbody)")) {
        // Its value would be this very text.
        return Optional.of(new Expr.Constant(null, Type.TEXT));
      }
      return function.equals(PROBE)
          ? Optional.of(Expressions.call(probed, arguments))
          : new DescribingEnvironment(session).call(function, arguments);
    }
  }
}
