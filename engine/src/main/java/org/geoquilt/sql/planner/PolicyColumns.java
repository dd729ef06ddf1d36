package org.geoquilt.sql.planner;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.analyzer.RelationalAlgebra;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.QueryGrammar;
import org.geoquilt.sql.tree.ColumnMentions.Heading;
import org.geoquilt.sql.tree.ColumnMentions.Mention;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.NodeFactory;

/**
 * Binds a policy's conditions to its own table. A stored condition has {@code $1} for the table,
 * and {@code $2} and an id for each of its columns, so no rename changes it. Release 0.3 stored
 * names. Those are bound before anything can change what they mean.
 */
public final class PolicyColumns {
  private static final Token TABLE = new Token(Token.Kind.PARAMETER, "1");
  private static final Token COLUMN = new Token(Token.Kind.PARAMETER, "2");

  private PolicyColumns() {}

  /** Replaces the names of the table and its columns. The policy must have its sources already. */
  public static Policy bind(Policy named, Table table, NameEnvironment environment) {
    return named.mapConditions(text -> bind(text, named.sources(), table, environment));
  }

  private static String bind(
      String condition, List<ViewSource> sources, Table table, NameEnvironment environment) {
    StatementBindings bindings =
        new StatementBindings(
                new DescribingEnvironment(environment),
                new Parameters(List.of()),
                false,
                ColumnNames.ROW_ID)
            .forPolicyOf(table, false, sources);
    bindings
        .relations()
        .bind(RowSecurity.CANDIDATES, table.columns(), BoundTable.whole(table).scan(table.name()));
    List<Token> start =
        Lexer.tokens(
            "SELECT 1 FROM %s AS %s WHERE"
                .formatted(RowSecurity.CANDIDATES.sql(), Quoting.name(table.name())));
    List<Token> query = new ArrayList<>(PlanBuilder.concat(start, Lexer.tokens(condition)));

    NodeFactory nodes = new NodeFactory();
    nodes.mentions().startRecording();
    SqlNode tree = new QueryGrammar(new Tokens(query), nodes).query();
    RelationalAlgebra.of(
        tree, nodes, new QueryPlanner(bindings.environment(), bindings).tablesOf(nodes));

    List<Mention> own = nodes.mentions().of(RowSecurity.CANDIDATES);
    Map<Integer, Mention> byEnd = Maps.uniqueIndex(own, Mention::end);
    for (int end = query.size(); end > 0; end--) {
      // A subquery's column keeps its name, by which a NATURAL JOIN may match it.
      Heading heading = nodes.mentions().headingBefore(end).orElse(null);
      if (heading != null && own.stream().anyMatch(each -> lendsItsName(each, heading, table))) {
        query.addAll(end, List.of(new Token(Token.Kind.WORD, "as"), token(heading.name())));
      }
      if (byEnd.containsKey(end)) {
        replace(query.subList(byEnd.get(end).start(), end), byEnd.get(end).column(), table);
      }
    }
    return Token.written(query.subList(start.size(), query.size()));
  }

  private static boolean lendsItsName(Mention mention, Heading heading, Table table) {
    return mention.start() >= heading.start()
        && mention.end() <= heading.end()
        && heading.name().equals(Objects.requireNonNullElse(mention.column(), table.name()));
  }

  /** The name is a column or a star, with or without a qualifier, or else the table alone. */
  private static void replace(List<Token> name, String column, Table table) {
    List<Token> bound = new ArrayList<>();
    if (column == null || name.size() > 1) {
      bound.add(TABLE);
    }
    if (name.size() > 1) {
      bound.add(name.get(name.size() - 2));
    }
    if (column != null) {
      bound.addAll(
          List.of(COLUMN, new Token(Token.Kind.NUMBER, Integer.toString(table.columnId(column)))));
    } else if (name.size() > 1) {
      bound.add(name.getLast());
    }
    name.clear();
    name.addAll(bound);
  }

  /** Returns the policy with the names that the table and its columns have here. */
  public static Policy named(Policy stored, Table table) {
    return stored.mapConditions(text -> named(text, table));
  }

  public static String named(String condition, Table table) {
    List<Token> named = new ArrayList<>();
    for (Iterator<Token> rest = Lexer.tokens(condition).iterator(); rest.hasNext(); ) {
      Token token = rest.next();
      if (token.equals(TABLE)) {
        named.add(token(table.name()));
      } else if (token.equals(COLUMN)) {
        String id = rest.next().text();
        // Only the catalogs of an earlier version show a policy whose column is not there.
        named.add(
            token(table.column(Integer.parseInt(id)).map(Column::name).orElse("column " + id)));
      } else {
        named.add(token);
      }
    }
    return Token.written(named);
  }

  private static Token token(String name) {
    return new Token(
        Quoting.nameIfNeeded(name).equals(name) ? Token.Kind.WORD : Token.Kind.QUOTED_NAME, name);
  }

  /** Returns the ids of the table's own columns that a stored policy names. */
  static List<Integer> idsIn(Policy policy) {
    List<Token> tokens = Lexer.tokens(policy.using() + " " + policy.check());
    return IntStream.range(1, tokens.size())
        .filter(at -> tokens.get(at - 1).equals(COLUMN))
        .mapToObj(at -> Integer.valueOf(tokens.get(at).text()))
        .toList();
  }

  /**
   * Returns the altered table with the protection of the original, less the grants on dropped
   * columns. Fails if a policy's column is dropped or retyped, or if its text, written with the new
   * names, would mean something else.
   */
  public static Table protect(Table table, Table altered, NameEnvironment environment) {
    Protection protection = table.protection();
    List<Policy> policies =
        protection.policies().stream()
            .map(policy -> checked(policy, table, altered, environment))
            .toList();
    List<Grant> grants =
        protection.grants().stream()
            .filter(
                grant ->
                    grant.column() == Grant.WHOLE || altered.column(grant.column()).isPresent())
            .toList();
    return altered.withIdentity(
        altered.identity().withProtection(protection.withPolicies(policies).withGrants(grants)));
  }

  private static Policy checked(
      Policy stored, Table table, Table altered, NameEnvironment environment) {
    // A policy of release 0.3 that has lost a source fails every query, whatever its names mean.
    if (RowSecurity.lacksSource(stored, environment.snapshot().namespace())
        || (table.name().equals(altered.name())
            && table.columns().equals(altered.columns())
            && table.columnIds().ids().equals(altered.columnIds().ids()))) {
      return stored;
    }
    Policy bound = bind(named(stored, table), table, environment);
    for (int id : idsIn(bound)) {
      Column before = table.column(id).orElseThrow();
      Column after = altered.column(id).orElse(null);
      if (after == null) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS,
            "cannot drop column %s of table %s because policy %s depends on it"
                .formatted(before.name(), table.name(), bound.name()));
      } else if (after.type() != before.type() || !after.modifiers().equals(before.modifiers())) {
        throw SqlException.unsupported("altering the type of a column that a policy uses");
      }
    }
    boolean keepsNames = BoundTable.whole(table).names().equals(BoundTable.whole(altered).names());
    if ((!keepsNames && maySelectAllColumns(bound))
        || !keepsItsMeaning(bound, altered, environment)) {
      throw SqlException.unsupported(
          "a name that means something else in policy \"%s\"".formatted(bound.name()),
          "Choose another name, or spell out and qualify the policy's columns first.");
    }
    return bound;
  }

  private static boolean keepsItsMeaning(Policy bound, Table altered, NameEnvironment environment) {
    try {
      return bind(named(bound, altered), altered, environment).equals(bound);
    } catch (SqlException unresolved) {
      if (!unresolved.blamesStatement()) {
        throw unresolved;
      }
      return false;
    }
  }

  private static boolean maySelectAllColumns(Policy bound) {
    List<Token> tokens = Lexer.tokens(bound.using() + " " + bound.check());
    return tokens.stream().anyMatch(token -> token.is("select"))
        && Collections.indexOfSubList(tokens, Lexer.tokens("$1 . *")) >= 0;
  }
}
