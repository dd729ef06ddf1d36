package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TypeName;

/**
 * The grammar of tables and views as {@code system.definitions} writes them, in any release. The
 * text of a rule or a query is taken as it stands: it is judged when it is used, as it would be had
 * the cluster been upgraded in place.
 */
final class RestoredRelationGrammar {
  private final Tokens tokens;

  /**
   * The same tokens. A constraint that was named after its table may have a longer name than SQL
   * allows.
   */
  private final List<Token> whole;

  private RestoredRelationGrammar(String sql) {
    tokens = new Tokens(Lexer.tokens(sql));
    whole = Lexer.tokensWithWholeNames(sql);
  }

  /** Nothing if the text is anything else. The types are those of a view's columns, or null. */
  static Optional<Statement> parse(String sql, String types) {
    RestoredRelationGrammar grammar = new RestoredRelationGrammar(sql);
    if (grammar.whole.stream()
        .anyMatch(token -> token.is(";") || token.kind() == Token.Kind.PARAMETER)) {
      return Optional.empty();
    }
    Tokens tokens = grammar.tokens;
    if (tokens.accept("create", "table")) {
      return grammar.table();
    }
    boolean materialised = tokens.accept("create", "materialized", "view");
    return materialised || tokens.accept("create", "view")
        ? grammar.view(materialised, types)
        : Optional.empty();
  }

  private Optional<Statement> table() {
    TableName name = TableName.parse(tokens);
    TableBuilder builder = new TableBuilder(new Table(0, name.name(), List.of(), List.of()));
    if (!tokens.accept("(")) {
      return Optional.empty();
    }
    for (boolean more = !tokens.at(")"); more; more = tokens.accept(",")) {
      if (tokens.accept("constraint")) {
        constraint(builder);
      } else {
        column(builder);
      }
    }
    tokens.expect(")");
    Table table = builder.table();
    if (tokens.accept("with", "(")) {
      do {
        table = withParameter(table);
      } while (tokens.accept(","));
      tokens.expect(")");
    }
    return tokens.atEnd()
        ? Optional.of(new Statement.RestoreTable(name, table, builder.identities()))
        : Optional.empty();
  }

  private Table withParameter(Table table) {
    boolean owned = tokens.at("sequence");
    if (tokens.acceptAny("sequence", "unowned_sequence")) {
      tokens.expect("=");
      return table.withRules(
          PlanBuilder.concat(
              table.rules(), List.of(new TableRule.EarlierSerial(wholeName(), owned, 0))));
    }
    tokens.expect("tile_by", "=");
    return tiledBy(table, tokens.name());
  }

  private String wholeName() {
    tokens.name();
    return whole.get(tokens.position() - 1).text();
  }

  /**
   * The choice is kept even of the first spatial column, since an earlier one may become spatial.
   */
  private static Table tiledBy(Table table, String chosen) {
    List<Column> columns =
        table.columns().stream()
            .map(each -> each.chosenForTiling(each.name().equals(chosen)))
            .toList();
    return new Table(0, table.name(), columns, List.of()).withRules(table.rules());
  }

  private void column(TableBuilder builder) {
    String name = tokens.name();
    builder.add(typed(name, tokens));
    if (tokens.accept("generated", "by", "default", "as", "identity")) {
      // Earlier releases wrote a serial column so, and gave a true identity an option.
      if (tokens.at("(")) {
        builder.makeIdentity(name, false, SequenceGrammar.ofIdentity(tokens));
      } else {
        builder.setNotNull(name, true);
        builder.makeSerial(name);
      }
    } else if (tokens.accept("generated", "always", "as", "identity")) {
      builder.makeIdentity(name, true, SequenceGrammar.ofIdentity(tokens));
    }
    if (tokens.accept("not", "null")) {
      builder.setNotNull(name, true);
    }
    if (tokens.accept("default")) {
      builder.setDefault(name, expression("generated"));
    }
    if (tokens.accept("generated", "always", "as")) {
      builder.generate(name, tokens.bracketed(this::expression));
      tokens.expect("stored");
    }
  }

  /**
   * Earlier releases wrote {@code character} for one of any length, and always gave a length of 1.
   */
  private static Column typed(String name, Tokens tokens) {
    boolean anyLength = tokens.at("character") && !tokens.peek(1).is("(");
    TypeName type = TypeName.parse(tokens);
    boolean collated = tokens.accept("collate") && tokens.name().equals("C");
    return new Column(
            name,
            type.resolve(),
            anyLength && type.name().equals("bpchar") ? List.of() : type.modifiers(),
            false)
        .withCollation(collated);
  }

  private void constraint(TableBuilder builder) {
    String name = wholeName();
    if (tokens.accept("check")) {
      builder.addStoredCheck(name, tokens.bracketed(this::expression));
      return;
    }
    boolean primary = tokens.accept("primary", "key");
    if (!primary) {
      tokens.expect("unique");
    }
    builder.addKey(name, tokens.bracketed(() -> tokens.list(tokens::name)), primary);
  }

  /** All up to a comma, a closing bracket or one of these words, outside any brackets. */
  private String expression(String... ends) {
    List<Token> text = new ArrayList<>();
    int depth = 0;
    do {
      depth += tokens.atAny("(", "[") ? 1 : tokens.atAny(")", "]") ? -1 : 0;
      text.add(tokens.next());
    } while (depth > 0 || !(tokens.atAny(",", ")") || tokens.atAny(ends)));
    return Token.written(text);
  }

  private Optional<Statement> view(boolean materialised, String types) {
    TableName name = TableName.parse(tokens);
    List<String> names = tokens.accept("(", ")") ? List.of() : tokens.optionalNames();
    if (!tokens.accept("as")) {
      return Optional.empty();
    }
    List<Token> query = tokens.rest();
    if (materialised) {
      int end = Math.max(0, query.size() - 3);
      if (!new Tokens(query.subList(end, query.size())).at("with", "no", "data")) {
        return Optional.empty();
      }
      query = query.subList(0, end);
    }
    Statement.CreateTableAs rows =
        new Statement.CreateTableAs(name, false, names, new Statement.Query(query), !materialised);
    return Optional.of(
        new Statement.RestoreView(
            rows, materialised, types == null ? null : columns(names, types)));
  }

  private static List<Column> columns(List<String> names, String types) {
    TableBuilder builder = new TableBuilder(new Table(0, "", List.of(), List.of()));
    Tokens list = new Tokens(Lexer.tokens(types));
    for (String name : names) {
      builder.add(typed(name, list));
      list.accept(",");
    }
    if (!list.atEnd()) {
      throw list.unexpected();
    }
    return builder.table().columns();
  }
}
