package org.geoquilt.sql.parser;

import java.util.List;
import java.util.Locale;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token.Kind;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;

/** The grammar of CREATE, ALTER and DROP of users, and GRANT and REVOKE of roles. */
final class UserGrammar {
  /** Options that are true of every user here. PostgreSQL's {@code createuser} spells them out. */
  private static final String[] GIVEN = {"nocreatedb", "noreplication"};

  private UserGrammar() {}

  static boolean isAt(Tokens tokens) {
    return tokens.atAny("grant", "revoke")
        || (tokens.atAny("create", "alter", "drop")
            && (tokens.peek(1).is("user") || tokens.peek(1).is("role")));
  }

  static Statement parse(Tokens tokens) {
    return switch (tokens.next().text()) {
      case "grant" -> new Statement.Grant(roles(tokens), usersAfter("to", tokens));
      case "revoke" -> new Statement.Revoke(roles(tokens), usersAfter("from", tokens));
      case "drop" -> drop(tokens);
      case String verb -> define(verb.equals("create"), tokens);
    };
  }

  private static Statement drop(Tokens tokens) {
    tokens.next();
    boolean ifExists = tokens.accept("if", "exists");
    return new Statement.DropUsers(tokens.list(tokens::name), ifExists);
  }

  private static Statement define(boolean isNew, Tokens tokens) {
    boolean isUser = tokens.next().is("user");
    if (!isNew && tokens.accept("all")) {
      return setting(null, tokens);
    }
    String name = isNew ? tokens.name() : PrivilegeGrammar.role(tokens);
    if (!isNew && (tokens.atAny("set", "reset") || tokens.at("in", "database"))) {
      return setting(name, tokens);
    }
    Integer connections = null;
    tokens.accept("with");
    Boolean login = isNew ? isUser : null;
    String password = null;
    List<String> roles = List.of();
    Boolean inherit = null;
    Boolean bypass = null;
    boolean noSuperuser = false;
    boolean noCreateRole = false;
    while (!tokens.atEnd()) {
      if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
        password = tokens.accept("null") ? "" : tokens.expect(Kind.STRING);
      } else if (tokens.atAny("login", "nologin")) {
        login = tokens.next().is("login");
      } else if (tokens.accept("connection", "limit")) {
        connections = connectionLimit(tokens);
      } else if (isNew && tokens.accept("in", "role")) {
        roles = roles(tokens);
      } else if (tokens.atAny("inherit", "noinherit")) {
        inherit = tokens.next().is("inherit");
      } else if (tokens.atAny("bypassrls", "nobypassrls")) {
        bypass = tokens.next().is("bypassrls");
      } else if (tokens.accept("nosuperuser")) {
        noSuperuser = true;
      } else if (tokens.accept("nocreaterole")) {
        noCreateRole = true;
      } else if (!tokens.acceptAny(GIVEN)) {
        throw SqlException.unsupported(
            "the option " + tokens.expect(Kind.WORD).toUpperCase(Locale.ROOT) + " of a user");
      }
    }
    return new Statement.DefineUser(
        name,
        isNew,
        password,
        login,
        roles,
        connections,
        noSuperuser,
        noCreateRole,
        inherit,
        bypass);
  }

  private static int connectionLimit(Tokens tokens) {
    long limit = tokens.accept("-") ? -tokens.count() : tokens.count();
    if (limit < -1 || limit > Integer.MAX_VALUE) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: " + limit);
    }
    return (int) limit;
  }

  private static Statement setting(String role, Tokens tokens) {
    if (tokens.accept("in", "database")) {
      tokens.name(); // There is one, which answers to any name.
    }
    if ((tokens.atAny("reset") ? SessionGrammar.reset(tokens) : SessionGrammar.set(tokens))
            instanceof Statement.Set change
        && !change.local()) {
      return new Statement.SetForRole(role, change);
    }
    throw SqlException.unsupported("this form of SET for a role");
  }

  private static List<String> roles(Tokens tokens) {
    return tokens.list(tokens::name);
  }

  private static List<String> usersAfter(String preposition, Tokens tokens) {
    tokens.expect(preposition);
    List<String> users = PrivilegeGrammar.roles(tokens);
    tokens.refuse("with", "admin");
    return users;
  }
}
