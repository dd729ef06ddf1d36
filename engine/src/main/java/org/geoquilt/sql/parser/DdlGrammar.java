package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.statement.TableDefinitionEditor;
import org.geoquilt.sql.tree.TableName;

/**
 * The grammar of CREATE, DROP, TRUNCATE and maintenance. A constraint that is not enforced is
 * refused.
 */
final class DdlGrammar {

  private DdlGrammar() {}

  static Statement create(Tokens tokens) {
    tokens.expect("create");
    boolean orReplace = tokens.accept("or", "replace");
    boolean temporary = temporary(tokens);
    if (tokens.atAny("table", "view", "materialized")) {
      Statement.Definition creation =
          tokens.accept("table") ? createTable(tokens) : createView(tokens, orReplace);
      return temporary ? new Statement.Temporary(creation) : creation;
    }
    if (tokens.at("unique", "index") || tokens.at("index")) {
      return IndexGrammar.create(tokens);
    }
    if (tokens.accept("sequence")) {
      Statement.Definition creation = SequenceGrammar.create(tokens);
      return temporary ? new Statement.Temporary(creation) : creation;
    }
    if (tokens.accept("schema")) {
      return SchemaGrammar.create(tokens);
    }
    if (tokens.accept("extension")) {
      tokens.accept("if", "not", "exists");
      builtInExtension(tokens);
      return withoutEffect("CREATE EXTENSION", List.of(), tokens);
    }
    throw SqlException.unsupported("CREATE " + tokens.label().toUpperCase(Locale.ROOT));
  }

  /** As in PostgreSQL, GLOBAL and LOCAL mean nothing; and here every table is logged. */
  private static boolean temporary(Tokens tokens) {
    if (tokens.peek(1).is("temp") || tokens.peek(1).is("temporary")) {
      tokens.acceptAny("global", "local");
    }
    return !tokens.accept("unlogged") && tokens.acceptAny("temp", "temporary");
  }

  private static Statement.Definition createView(Tokens tokens, boolean orReplace) {
    boolean materialised = tokens.accept("materialized");
    tokens.expect("view");
    // Without its options, the rest of a view is written as that of CREATE TABLE AS is.
    List<Token> text = new ArrayList<>();
    while (!tokens.atEnd() && !tokens.at("as") && !tokens.at("with", "(")) {
      text.addAll(tokens.consumedBy(tokens::skip));
    }
    Map<Protection.Option, Boolean> options =
        materialised
            ? auditOption(tokens)
            : tokens.accept("with") ? PolicyGrammar.parameters(tokens) : Map.of();
    text.addAll(tokens.consumedBy(tokens::skipRest));
    Tokens rest = new Tokens(PlanBuilder.concat(Lexer.tokens("CREATE VIEW"), text));
    rest.expect("create", "view");
    if (createTable(rest) instanceof Statement.CreateTableAs rows
        && rows.query().parameterCount() == 0
        && (materialised ? !orReplace : rows.withData())) {
      if (!rest.atEnd()) {
        throw rest.unexpected();
      }
      return new Statement.CreateView(rows, orReplace, materialised, options);
    }
    throw new SqlException(
        SqlState.SYNTAX_ERROR,
        "a view needs AS and a query, without parameters or the options of another kind of view");
  }

  static Statement refresh(Tokens tokens) {
    tokens.expect("refresh", "materialized", "view");
    tokens.accept("concurrently");
    TableName view = TableName.parse(tokens);
    tokens.accept("with", "data");
    return new Statement.Refresh(view);
  }

  /** A query, or SELECT INTO, which is CREATE TABLE AS. */
  static Statement queryOrInto(Tokens tokens) {
    Tokens ahead = new Tokens(tokens.rest());
    List<Token> query = new ArrayList<>();
    while (!ahead.atEnd()
        && !(ahead.at("into") && !query.getLast().is("as") && !query.getLast().is("."))) {
      query.addAll(ahead.consumedBy(ahead::skip));
    }
    if (!ahead.accept("into")) {
      return DmlGrammar.query(tokens);
    }
    boolean temporary = temporary(ahead);
    ahead.accept("table");
    TableName table = TableName.parse(ahead);
    query.addAll(ahead.rest());
    tokens.skipRest();
    Statement.Definition creation =
        new Statement.CreateTableAs(table, false, List.of(), DmlGrammar.wholeQuery(query), true);
    return temporary ? new Statement.Temporary(creation) : creation;
  }

  private static Statement.Definition createTable(Tokens tokens) {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    TableName table = TableName.parse(tokens);
    tokens.refuse("on", "commit");
    if (tokens.at("as") || tokens.peek(tokens.pastBrackets(0)).is("as")) {
      List<String> names = tokens.optionalNames();
      tokens.expect("as");
      Statement.Query query = DmlGrammar.query(tokens);
      boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
      return new Statement.CreateTableAs(table, ifNotExists, names, query, withData);
    }
    if (tokens.accept("(", "like")) {
      TableName model = TableName.parse(tokens);
      boolean withRules = tokens.accept("including", "all");
      if (!tokens.accept(")")) {
        throw SqlException.unsupported("LIKE with anything but INCLUDING ALL");
      }
      return new Statement.CreateTableLike(table, ifNotExists, model, withRules);
    }
    TableBuilder elements = new TableElementGrammar(tokens).definition(table.name());
    Table definition = elements.table();
    tokens.refuse("on", "commit");
    tokens.refuse("partition", "by");
    tokens.refuse("inherits");
    Map<Protection.Option, Boolean> options = auditOption(tokens);
    if (tokens.accept("with")) {
      TableBuilder builder = new TableBuilder(definition);
      storageParameters(tokens).accept(builder);
      definition = builder.table();
    }
    return new Statement.CreateTable(
        table,
        ifNotExists,
        definition.columns(),
        definition.rules(),
        elements.identities(),
        options);
  }

  /** Reads {@code WITH (audit_reads)}, which a dump has for a table or a materialised view. */
  private static Map<Protection.Option, Boolean> auditOption(Tokens tokens) {
    if (!tokens.at("with", "(", "audit_reads")) {
      return Map.of();
    }
    tokens.expect("with");
    Map<Protection.Option, Boolean> options = PolicyGrammar.parameters(tokens);
    if (options.size() > 1) {
      throw SqlException.unsupported("a view's option on a relation that stores rows");
    }
    return options;
  }

  /**
   * {@code (name = value, ...)}. All but {@code tile_by} are PostgreSQL's, and mean nothing here.
   */
  static Consumer<TableDefinitionEditor> storageParameters(Tokens tokens) {
    List<String> chosen = new ArrayList<>();
    tokens.expect("(");
    while (!tokens.accept(")")) {
      if (tokens.atEnd()) {
        throw tokens.unexpected();
      } else if (PolicyGrammar.namesParameter(List.of(tokens.peek()))) {
        throw SqlException.unsupported(
            "setting " + tokens.label() + " here", "Set it in an ALTER TABLE of its own.");
      } else if (tokens.accept("tile_by", "=")) {
        chosen.add(tokens.setting());
      } else {
        tokens.skip();
      }
    }
    return editor -> chosen.forEach(editor::tileBy);
  }

  static Statement drop(Tokens tokens) {
    tokens.expect("drop");
    if (tokens.accept("schema")) {
      return SchemaGrammar.drop(tokens);
    } else if (tokens.accept("extension")) {
      return dropExtension(tokens);
    }
    RelationKind kind = relationKind("DROP", tokens);
    if (kind == RelationKind.INDEX) {
      tokens.accept("concurrently");
    }
    boolean ifExists = tokens.accept("if", "exists");
    return new Statement.Drop(kind, tables(tokens), ifExists, cascade(tokens));
  }

  static boolean cascade(Tokens tokens) {
    return !tokens.accept("restrict") && tokens.accept("cascade");
  }

  static Statement truncate(Tokens tokens) {
    tokens.expect("truncate");
    tokens.accept("table");
    List<TableName> tables = tables(tokens);
    boolean restart =
        !tokens.accept("continue", "identity") && tokens.accept("restart", "identity");
    tokens.acceptAny("cascade", "restrict");
    return new Statement.Truncate(tables, restart);
  }

  /** The extensions are built in and stay, but {@code pg_restore --clean} must get past this. */
  private static Statement dropExtension(Tokens tokens) {
    tokens.accept("if", "exists");
    tokens.list(() -> builtInExtension(tokens));
    if (cascade(tokens)) {
      throw SqlException.unsupported("DROP EXTENSION with CASCADE");
    }
    return new Statement.NoOp("DROP EXTENSION", List.of());
  }

  private static String builtInExtension(Tokens tokens) {
    String name = tokens.name();
    if (!List.of("postgis", "postgis_raster", "h3", "h3_postgis").contains(name)) {
      throw SqlException.unsupported("the extension \"" + name + "\"");
    }
    return name;
  }

  private static List<TableName> tables(Tokens tokens) {
    return tokens.list(() -> TableName.parse(tokens)).stream().distinct().toList();
  }

  /** Dumps also comment on things that are not kept themselves, or are the same in all clusters. */
  static Statement comment(Tokens tokens) {
    tokens.expect("comment", "on");
    if (tokens.accept("schema")) {
      String schema = tokens.name();
      commentText(tokens);
      return new Statement.AlterSchema("COMMENT", schema, null);
    }
    if (tokens.atAny("extension", "constraint")) {
      return withoutEffect("COMMENT", List.of(), tokens);
    }
    if (tokens.accept("column")) {
      List<String> path = tokens.dottedName();
      if (path.size() < 2 || path.size() > 4) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "column name must be qualified by its table");
      }
      TableName table =
          new TableName(
              path.size() > 2 ? path.get(path.size() - 3) : null, path.get(path.size() - 2));
      return new Statement.Comment(null, table, path.getLast(), commentText(tokens));
    }
    return new Statement.Comment(
        relationKind("COMMENT ON", tokens), TableName.parse(tokens), "", commentText(tokens));
  }

  static String commentText(Tokens tokens) {
    tokens.expect("is");
    return tokens.accept("null") ? "" : tokens.expect(Token.Kind.STRING);
  }

  static RelationKind relationKind(String command, Tokens tokens) {
    if (tokens.accept("table")) {
      return RelationKind.TABLE;
    } else if (tokens.accept("view")) {
      return RelationKind.VIEW;
    } else if (tokens.accept("materialized", "view")) {
      return RelationKind.MATERIALIZED_VIEW;
    } else if (tokens.accept("index")) {
      return RelationKind.INDEX;
    } else if (tokens.accept("sequence")) {
      return RelationKind.SEQUENCE;
    }
    throw SqlException.unsupported(command + " " + tokens.label().toUpperCase(Locale.ROOT));
  }

  static Statement maintenance(Tokens tokens) {
    String tag = tokens.next().text().replace("analyse", "analyze").toUpperCase(Locale.ROOT);

    while (tokens.atAny("(", "full", "freeze", "verbose", "analyze", "analyse")) {
      tokens.skip();
    }
    if (tag.equals("REINDEX")) {
      if (!tokens.acceptAny("table", "index")) {
        return withoutEffect(tag, List.of(), tokens);
      }
      tokens.accept("concurrently");
    }
    List<TableName> tables = tokens.atEnd() ? List.of() : List.of(TableName.parse(tokens));
    return withoutEffect(tag, tables, tokens);
  }

  static Statement withoutEffect(String tag, List<TableName> tables, Tokens rest) {
    rest.skipRest();
    return new Statement.NoOp(tag, tables);
  }
}
