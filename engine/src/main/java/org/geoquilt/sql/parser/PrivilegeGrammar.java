package org.geoquilt.sql.parser;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * The grammar of GRANT and REVOKE of privileges, of default privileges, and of what a role owns.
 */
final class PrivilegeGrammar {
  private PrivilegeGrammar() {}

  static boolean isAt(Tokens tokens) {
    return (tokens.atAny("grant", "revoke")
            && tokens.rest().stream().anyMatch(token -> token.is("on")))
        || tokens.at("alter", "default", "privileges")
        || tokens.at("reassign", "owned")
        || tokens.at("drop", "owned");
  }

  static Statement parse(Tokens tokens) {
    if (tokens.accept("reassign", "owned", "by")) {
      List<String> roles = roles(tokens);
      tokens.expect("to");
      return new Statement.ChangeRights(
          "REASSIGN OWNED", new RightsChange.ReassignOwned(roles, role(tokens)));
    } else if (tokens.accept("drop", "owned", "by")) {
      return new Statement.ChangeRights(
          "DROP OWNED", new RightsChange.DropOwned(roles(tokens), DdlGrammar.cascade(tokens)));
    } else if (tokens.accept("alter", "default", "privileges")) {
      return new Statement.ChangeRights("ALTER DEFAULT PRIVILEGES", defaults(tokens));
    } else if (grantsWhatAllHave(tokens)) {
      return DdlGrammar.withoutEffect("GRANT", List.of(), tokens);
    }
    RightsChange.Privileges change = privileges(tokens, () -> targets(tokens));
    return new Statement.ChangeRights(
        change.grants() ? "GRANT" : "REVOKE",
        change.grants() && tokens.accept("granted", "by")
            ? new RightsChange.GrantedBy(change, role(tokens))
            : change);
  }

  /** Every role may connect and make temporary tables. Scripts often grant that all the same. */
  private static boolean grantsWhatAllHave(Tokens tokens) {
    Tokens ahead = new Tokens(tokens.rest());
    boolean grants = ahead.accept("grant");
    while (ahead.acceptAny("connect", "temp", "temporary") && ahead.accept(",")) {}
    return grants && ahead.position() > 1 && ahead.at("on", "database");
  }

  private static RightsChange defaults(Tokens tokens) {
    List<String> creators = new ArrayList<>();
    List<String> schemas = new ArrayList<>();
    while (tokens.atAny("for", "in")) {
      if (tokens.accept("for", "role") || tokens.accept("for", "user")) {
        creators.addAll(roles(tokens));
      } else {
        tokens.expect("in", "schema");
        schemas.addAll(tokens.list(tokens::name));
      }
    }
    if (creators.isEmpty()) {
      creators.add(RightsChange.CURRENT_USER);
    }
    return privileges(
        tokens, () -> new RightsChange.FutureObjects(plural(tokens), creators, schemas));
  }

  private static RightsChange.Privileges privileges(
      Tokens tokens, Supplier<RightsChange.Targets> objects) {
    boolean grants = tokens.accept("grant");
    if (!grants) {
      tokens.expect("revoke");
    }
    boolean option = !grants && tokens.accept("grant", "option", "for");
    List<RightsChange.Item> items =
        tokens.list(() -> new RightsChange.Item(privilege(tokens), tokens.optionalNames()));
    tokens.expect("on");
    RightsChange.Targets targets = objects.get();
    tokens.expect(grants ? "to" : "from");
    List<String> grantees = roles(tokens);
    option |= grants && tokens.accept("with", "grant", "option");
    return new RightsChange.Privileges(
        grants, items, targets, grantees, option, !grants && DdlGrammar.cascade(tokens));
  }

  private static Privilege privilege(Tokens tokens) {
    if (tokens.accept("all")) {
      tokens.accept("privileges");
      return null;
    } else if (tokens.atAny("connect", "temp", "temporary", "set", "alter")) {
      throw SqlException.unsupported("the privilege " + Ascii.toUpperCase(tokens.label()));
    }
    String word = tokens.label();
    return Arrays.stream(Privilege.values())
        .filter(each -> Ascii.equalsIgnoreCase(each.name(), word))
        .findAny()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SYNTAX_ERROR, "unrecognized privilege type \"" + word + "\""));
  }

  private static RightsChange.Targets targets(Tokens tokens) {
    if (tokens.accept("all")) {
      if (tokens.at("schemas")) {
        throw tokens.unexpected();
      }
      ObjectClass objects = plural(tokens);
      tokens.expect("in", "schema");
      return new RightsChange.AllInSchemas(objects, tokens.list(tokens::name));
    }
    boolean hasKind = Stream.of("to", "from", ",", ".").noneMatch(tokens.peek(1)::is);
    if (hasKind && tokens.accept("schema")) {
      return new RightsChange.Schemas(tokens.list(tokens::name));
    }
    if (hasKind && tokens.accept("function")) {
      return new RightsChange.Relations(
          ObjectClass.FUNCTION, tokens.list(() -> FunctionGrammar.signature(tokens)));
    }
    ObjectClass objects =
        hasKind && tokens.at("sequence") ? ObjectClass.SEQUENCE : ObjectClass.TABLE;
    if (hasKind
        && !tokens.acceptAny("table", "sequence")
        && tokens.peek(1).kind() != Token.Kind.END) {
      throw onOtherObjects(tokens);
    }
    return new RightsChange.Relations(objects, tokens.list(() -> TableName.parse(tokens)));
  }

  private static ObjectClass plural(Tokens tokens) {
    for (ObjectClass objects : ObjectClass.values()) {
      if (tokens.accept(Ascii.toLowerCase(objects.name()) + "s")) {
        return objects;
      }
    }
    throw onOtherObjects(tokens);
  }

  private static SqlException onOtherObjects(Tokens tokens) {
    return SqlException.unsupported(
        "a privilege ON " + Ascii.toUpperCase(tokens.label()),
        "Privileges are granted on schemas, tables, views, sequences, functions and columns.");
  }

  static List<String> roles(Tokens tokens) {
    return tokens.list(() -> role(tokens));
  }

  /** Returns a role as {@link RightsChange} names one. */
  static String role(Tokens tokens) {
    if (tokens.accept("session_user")) {
      return RightsChange.SESSION_USER;
    }
    tokens.accept("group");
    return tokens.acceptAny("current_user", "current_role")
        ? RightsChange.CURRENT_USER
        : tokens.name();
  }
}
