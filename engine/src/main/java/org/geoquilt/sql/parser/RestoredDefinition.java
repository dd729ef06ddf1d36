package org.geoquilt.sql.parser;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * An allow list for SQL from a backup. {@code CALL system.define(kind, name, sql [, types])} stands
 * for the statement in its third argument, if that is one such as {@code system.definitions} gives:
 * it defines that one thing, runs no query and replaces nothing.
 */
record RestoredDefinition(String kind, String name) {
  static final String PROCEDURE = "system.define";

  private static final String QUOTED = "\"(?:[^\"]|\"\")*+\"";

  /** A parameter is written as quoted parts between dots, of which some may be empty. */
  private static final Pattern SETTING =
      Pattern.compile(
          "(?s)(ALTER ROLE (?:ALL|%1$s) SET )(%1$s(?:\\.%1$s)*+)( TO .*)".formatted(QUOTED));

  /** As earlier releases wrote a view of no columns. */
  private static final Pattern HIDDEN_COLUMN =
      Pattern.compile("^(CREATE (?:MATERIALIZED )?VIEW " + QUOTED + ") \\(\"\"\\)");

  /** The types are those of a view's columns, or null. */
  Statement parse(String sql, String types) {
    return LaterRefusals.waiving(() -> allowed(sql, types));
  }

  private Statement allowed(String sql, String types) {
    Optional<? extends Statement> statement =
        switch (kind) {
          case "table", "view" ->
              RestoredRelationGrammar.parse(HIDDEN_COLUMN.matcher(sql).replaceFirst("$1"), types);
          case "sequence" -> sequence(sql);
          case "setting" -> setting(sql);
          default -> single(sql);
        };
    return statement
        .filter(this::isAllowed)
        .map(this::withSchema)
        .map(RestoredDefinition::marked)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "this is not just the definition of the %s \"%s\"".formatted(kind, name)));
  }

  /** Marks the ordinary statements that act differently in a restore. */
  private static Statement marked(Statement statement) {
    return switch (statement) {
      case Statement.CreateSchema _,
          Statement.CreateSequence _,
          Statement.CreateFunction _,
          Statement.CreateIndex _,
          Statement.ChangeRights(_, RightsChange.CreatePolicy _),
          Statement.ChangeRights(_, RightsChange.RelationOwner _) ->
          new Statement.RestoreDefinition((Statement.Definition) statement);
      default -> statement;
    };
  }

  private static Optional<Statement> single(String sql) {
    List<Statement> statements = StatementParser.parse(sql);
    return statements.size() == 1 ? Optional.of(statements.getFirst()) : Optional.empty();
  }

  /** CREATE SEQUENCE, ALTER SEQUENCE with OWNED BY, or a call of {@code setval} with literals. */
  private static Optional<Statement> sequence(String sql) {
    Tokens tokens = new Tokens(Lexer.tokens(sql));
    Statement statement;
    if (tokens.accept("select", "setval", "(")) {
      TableName sequence =
          TableName.parse(new Tokens(Lexer.tokens(tokens.expect(Token.Kind.STRING))));
      tokens.expect(",");
      long last = SequenceGrammar.number(tokens);
      boolean called = tokens.accept(",", "true", ")");
      if (!called) {
        tokens.expect(",", "false", ")");
      }
      statement = new Statement.RestorePosition(sequence, new SequencePosition(last, called));
    } else if (tokens.accept("alter", "sequence")) {
      TableName sequence = TableName.parse(tokens);
      tokens.expect("owned", "by");
      statement = new Statement.RestoreOwner(sequence, tokens.dottedName());
    } else {
      return single(sql);
    }
    return Optional.of(statement).filter(_ -> tokens.atEnd());
  }

  private static Optional<Statement> setting(String sql) {
    Matcher parts = SETTING.matcher(sql);
    if (!parts.matches()) {
      return single(sql);
    }
    String quoted = parts.group(2).replace("\".\"", ".");
    String parameter = quoted.substring(1, quoted.length() - 1).replace("\"\"", "\"");
    return single(parts.group(1) + "parameter" + parts.group(3))
        .map(
            statement ->
                statement instanceof Statement.SetForRole(String role, Statement.Set change)
                    ? new Statement.SetForRole(
                        role, new Statement.Set(parameter, change.value(), false))
                    : statement);
  }

  /** Without its schema, a table's name might mean a system table. */
  private Statement withSchema(Statement statement) {
    TableName table = TableName.ofListed(name);
    return switch (statement) {
      case Statement.Comment comment ->
          new Statement.Comment(comment.kind(), table, comment.column(), comment.text());
      case Statement.CreateIndex create -> new Statement.CreateIndex(table, create.index(), false);
      case Statement.CreateFunction create ->
          new Statement.CreateFunction(table, false, create.definition(), true);
      default -> statement;
    };
  }

  private boolean isAllowed(Statement statement) {
    return switch (statement) {
      case Statement.RestoreTable table -> is("table", table.table().listed());
      case Statement.RestoreView view ->
          is("view", view.rows().table().listed())
              || (view.materialised() && is("table", view.rows().table().listed()));
      case Statement.Call(String procedure, List<String> arguments) ->
          procedure.equals("system.advance")
              && arguments.size() == 2
              && is("counter", arguments.getFirst());
      case Statement.Comment comment ->
          is(
              comment.kind() == RelationKind.FUNCTION ? "function comment" : "comment",
              comment.table().listed());
      case Statement.CreateIndex index -> is("index", index.table().listed());
      case Statement.CreateSequence create ->
          !create.ifNotExists()
              && create.clauses().ownedBy() == null
              && is("sequence", create.name().listed());
      case Statement.CreateFunction create -> is("function", create.name().listed());
      case Statement.RestorePosition set -> is("sequence", set.sequence().listed());
      case Statement.RestoreOwner owner -> is("sequence", owner.sequence().listed());
      case Statement.CreateSchema schema -> schema.owner() == null && is("schema", schema.name());
      case Statement.ChangeRights(_, RightsChange change) -> isAllowed(change);
      case Statement.Grant grant ->
          grant.users().size() == 1 && is("membership", grant.users().getFirst());
      case Statement.DefineUser user -> user.isNew() && is("user", user.name());
      case Statement.SetForRole(String role, Statement.Set change) ->
          change.value() != null && !"".equals(role) && is("setting", role == null ? "" : role);
      default -> false;
    };
  }

  private boolean isAllowed(RightsChange change) {
    return switch (change) {
      case RightsChange.RelationOwner owner -> is("rights", owner.name().listed());
      case RightsChange.SchemaOwner owner -> is("schema rights", owner.schema());
      case RightsChange.SetOptions set ->
          !set.options().containsValue(false) && is("rights", set.name().listed());
      case RightsChange.CreatePolicy create -> is("rights", create.table().listed());
      case RightsChange.GrantedBy made -> isAllowed(made.grant());
      case RightsChange.Privileges grant -> isAllowed(grant.targets());
      default -> false;
    };
  }

  private boolean isAllowed(RightsChange.Targets targets) {
    return switch (targets) {
      case RightsChange.Relations(_, List<TableName> names) ->
          names.stream().allMatch(each -> is("rights", each.listed()));
      case RightsChange.Schemas(List<String> names) ->
          names.stream().allMatch(each -> is("schema rights", each));
      case RightsChange.FutureObjects future ->
          kind.equals("schema rights") && future.schemas().stream().allMatch(name::equals);
      case RightsChange.AllInSchemas _ -> false;
    };
  }

  private boolean is(String actualKind, String actualName) {
    return kind.equals(actualKind) && name.equals(actualName);
  }
}
