package org.geoquilt.sql.parser;

import com.google.common.base.CharMatcher;
import java.util.List;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** The grammar of CREATE, ALTER, DROP and COMMENT ON FUNCTION. */
public final class FunctionGrammar {
  private FunctionGrammar() {}

  static boolean isAt(Tokens tokens) {
    return (tokens.atAny("create", "alter", "drop") && tokens.peek(1).is("function"))
        || tokens.at("create", "or", "replace", "function")
        || tokens.at("comment", "on", "function");
  }

  static Statement parse(Tokens tokens) {
    if (tokens.accept("drop", "function")) {
      boolean ifExists = tokens.accept("if", "exists");
      List<TableName> names = tokens.list(() -> signature(tokens));
      return new Statement.Drop(RelationKind.FUNCTION, names, ifExists, DdlGrammar.cascade(tokens));
    } else if (tokens.accept("comment", "on", "function")) {
      return new Statement.Comment(
          RelationKind.FUNCTION, signature(tokens), "", DdlGrammar.commentText(tokens));
    }
    return tokens.accept("alter", "function") ? alter(tokens) : create(tokens);
  }

  private static Statement create(Tokens tokens) {
    tokens.expect("create");
    boolean orReplace = tokens.accept("or", "replace");
    tokens.expect("function");
    TableName name = TableName.parse(tokens);
    String text = Token.written(tokens.rest());
    String signature =
        UserFunction.signature(name.name(), FunctionDefinition.parse(tokens).parameterTypes());
    if (CharMatcher.anyOf(".(").matchesAnyOf(name.name())) {
      throw SqlException.unsupported("a point or a bracket in a function's name");
    }
    return new Statement.CreateFunction(
        new TableName(name.schema(), signature), orReplace, text, false);
  }

  private static Statement alter(Tokens tokens) {
    TableName name = signature(tokens);
    if (!tokens.accept("owner", "to")) {
      throw SqlException.unsupported(
          "ALTER FUNCTION other than OWNER TO", "Use CREATE OR REPLACE FUNCTION.");
    }
    return new Statement.ChangeRights(
        "ALTER FUNCTION",
        new RightsChange.RelationOwner(
            RelationKind.FUNCTION, name, false, PrivilegeGrammar.role(tokens)));
  }

  /** Returns the name under which the namespace keeps the function that is written here. */
  public static TableName signature(Tokens tokens) {
    TableName name = TableName.parse(tokens);
    return new TableName(
        name.schema(),
        tokens.at("(")
            ? UserFunction.signature(
                name.name(),
                FunctionDefinition.columns(tokens, null).stream().map(Column::type).toList())
            : name.name() + UserFunction.ANY_PARAMETERS);
  }
}
