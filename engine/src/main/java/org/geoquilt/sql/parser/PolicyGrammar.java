package org.geoquilt.sql.parser;

import com.google.common.base.Ascii;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Protection;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** The grammar of row policies, and of the options by which tables and views are protected. */
final class PolicyGrammar {
  private static final Map<String, Protection.Option> PARAMETERS =
      Map.of(
          "security_barrier", Protection.Option.SECURITY_BARRIER,
          "security_invoker", Protection.Option.SECURITY_INVOKER,
          "audit_reads", Protection.Option.AUDIT_READS);

  private PolicyGrammar() {}

  static boolean isAt(Tokens tokens) {
    return tokens.atAny("create", "alter", "drop") && tokens.peek(1).is("policy");
  }

  static Statement parse(Tokens tokens) {
    String verb = tokens.next().text();
    tokens.expect("policy");
    boolean ifExists = verb.equals("drop") && tokens.accept("if", "exists");
    String name = tokens.name();
    tokens.expect("on");
    TableName table = TableName.parse(tokens);
    RightsChange change =
        switch (verb) {
          case "create" -> new RightsChange.CreatePolicy(table, policy(name, tokens));
          case "alter" ->
              tokens.accept("rename", "to")
                  ? new RightsChange.AlterPolicy(table, name, tokens.name(), List.of(), "", "")
                  : new RightsChange.AlterPolicy(
                      table,
                      name,
                      "",
                      tokens.accept("to") ? PrivilegeGrammar.roles(tokens) : List.of(),
                      condition(tokens, "using"),
                      condition(tokens, "with", "check"));
          default -> {
            tokens.acceptAny("cascade", "restrict");
            yield new RightsChange.DropPolicy(table, name, ifExists);
          }
        };
    return new Statement.ChangeRights(Ascii.toUpperCase(verb) + " POLICY", change);
  }

  private static Policy policy(String name, Tokens tokens) {
    boolean permissive = tokens.accept("as", "permissive") || !tokens.accept("as", "restrictive");
    Policy.Command command = tokens.accept("for") ? command(tokens) : Policy.Command.ALL;
    List<String> roles =
        tokens.accept("to") ? PrivilegeGrammar.roles(tokens) : List.of(Grant.PUBLIC);
    return new Policy(
        name,
        command,
        permissive,
        roles,
        condition(tokens, "using"),
        condition(tokens, "with", "check"),
        List.of());
  }

  private static Policy.Command command(Tokens tokens) {
    for (Policy.Command command : Policy.Command.values()) {
      if (tokens.accept(Ascii.toLowerCase(command.name()))) {
        return command;
      }
    }
    throw tokens.unexpected();
  }

  private static String condition(Tokens tokens, String... keywords) {
    return tokens.accept(keywords)
        ? Token.written(tokens.bracketed(() -> DmlGrammar.expression(tokens)))
        : "";
  }

  /** Reads the actions of an ALTER TABLE or ALTER VIEW that set options. There may be none. */
  static Map<Protection.Option, Boolean> optionActions(Tokens tokens) {
    Map<Protection.Option, Boolean> options = new EnumMap<>(Protection.Option.class);
    do {
      boolean on = !tokens.atAny("disable", "no", "reset");
      if (tokens.accept("enable", "row") || tokens.accept("disable", "row")) {
        tokens.expect("level", "security");
        options.put(Protection.Option.ROW_SECURITY, on);
      } else if (tokens.accept("force") || tokens.accept("no", "force")) {
        tokens.expect("row", "level", "security");
        options.put(Protection.Option.FORCE_ROW_SECURITY, on);
      } else if ((tokens.at("set", "(") || tokens.at("reset", "("))
          && namesParameter(tokens.rest())) {
        tokens.next();
        parameters(tokens).forEach((option, value) -> options.put(option, on && value));
      } else if (!options.isEmpty()) {
        throw SqlException.unsupported("changing security options and anything else in one ALTER");
      }
    } while (!options.isEmpty() && tokens.accept(","));
    return options;
  }

  /** Whether one of the tokens is the name of a parameter that protects a relation. */
  static boolean namesParameter(List<Token> tokens) {
    return tokens.stream().anyMatch(token -> PARAMETERS.keySet().stream().anyMatch(token::names));
  }

  /** Reads {@code (name [= value], ...)}. */
  static Map<Protection.Option, Boolean> parameters(Tokens tokens) {
    Map<Protection.Option, Boolean> options = new EnumMap<>(Protection.Option.class);
    tokens.expect("(");
    do {
      String name = tokens.label();
      if (!PARAMETERS.containsKey(name)) {
        throw SqlException.unsupported("the parameter \"" + name + "\" here");
      }
      options.put(
          PARAMETERS.get(name),
          !tokens.accept("=") || TextFormat.parse(Type.BOOLEAN, tokens.setting()).equals(1L));
    } while (tokens.accept(","));
    tokens.expect(")");
    return options;
  }
}
