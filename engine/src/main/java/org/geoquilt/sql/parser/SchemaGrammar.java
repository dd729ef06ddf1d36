package org.geoquilt.sql.parser;

import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;

/** The grammar of what follows CREATE SCHEMA, ALTER SCHEMA and DROP SCHEMA. */
final class SchemaGrammar {
  private SchemaGrammar() {}

  static Statement create(Tokens tokens) {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.at("authorization") ? null : tokens.name();
    String owner = tokens.accept("authorization") ? PrivilegeGrammar.role(tokens) : null;
    if (tokens.atAny("create", "grant")) {
      throw SqlException.unsupported("a statement within CREATE SCHEMA");
    }
    return new Statement.CreateSchema(name, ifNotExists, owner);
  }

  static Statement alter(Tokens tokens) {
    String name = tokens.name();
    if (tokens.accept("owner", "to")) {
      return new Statement.ChangeRights(
          "ALTER SCHEMA", new RightsChange.SchemaOwner(name, PrivilegeGrammar.role(tokens)));
    }
    tokens.expect("rename", "to");
    return new Statement.AlterSchema("ALTER SCHEMA", name, tokens.name());
  }

  static Statement drop(Tokens tokens) {
    boolean ifExists = tokens.accept("if", "exists");
    return new Statement.DropSchema(
        tokens.list(tokens::name).stream().distinct().toList(),
        ifExists,
        DdlGrammar.cascade(tokens));
  }
}
