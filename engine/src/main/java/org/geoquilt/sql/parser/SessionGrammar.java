package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Token.Kind;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TypeName;

/** The grammar of settings, transactions, procedures and cursors. */
final class SessionGrammar {
  /** Bound while the text within a call is parsed, whose depth no {@link Tokens} counts. */
  private static final ScopedValue<Boolean> DEFINING = ScopedValue.newInstance();

  /** The session's user never changes, so resetting it only ends a SET ROLE. */
  private static final Statement.Set RESET_ROLE = new Statement.Set("role", null, false);

  private SessionGrammar() {}

  static Statement set(Tokens tokens) {
    tokens.expect("set");
    if (tokens.accept("session", "characteristics", "as", "transaction")) {
      return new Statement.SetModes(modes("default_transaction_", tokens));
    }
    if (tokens.accept("session", "authorization", "default")) {
      return new Statement.SetModes(List.of(RESET_ROLE));
    }
    tokens.refuse("session", "authorization");
    boolean local = !tokens.accept("session") && tokens.accept("local");
    if (tokens.accept("transaction", "snapshot")) {
      if (tokens.peek().kind() != Kind.STRING) {
        throw tokens.unexpected();
      }
      return new Statement.ImportSnapshot(tokens.next().text());
    }
    if (tokens.accept("transaction")) {
      return new Statement.SetModes(modes("transaction_", tokens));
    }
    boolean phrase = tokens.at("time", "zone") || tokens.atAny("names", "schema", "role");
    String name = settingName(tokens);
    tokens.refuse("from", "current");
    if (!tokens.acceptAny("to", "=") && !phrase) {
      throw tokens.unexpected();
    }
    boolean reset = tokens.accept("default") || (phrase && tokens.accept("local"));
    // Each item of this list is one name, whatever characters it has.
    Supplier<String> item =
        name.equals("search_path") ? () -> Quoting.nameIfNeeded(tokens.setting()) : tokens::setting;
    String value = reset ? null : String.join(", ", tokens.list(item));
    return new Statement.Set(name, value, local);
  }

  static Statement reset(Tokens tokens) {
    tokens.expect("reset");
    return tokens.accept("session", "authorization")
        ? RESET_ROLE
        : new Statement.Set(settingName(tokens), null, false);
  }

  static Statement show(Tokens tokens) {
    tokens.expect("show");
    return new Statement.Show(settingName(tokens));
  }

  private static String settingName(Tokens tokens) {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (tokens.accept("session", "authorization")) {
      return "session_authorization";
    }
    if (tokens.atAny("names", "schema")) {
      return tokens.next().is("names") ? "client_encoding" : "search_path";
    }
    return tokens.accept("all")
        ? "all"
        : String.join(".", tokens.dottedName()).toLowerCase(Locale.ROOT);
  }

  static Statement begin(Tokens tokens) {
    if (tokens.next().is("start")) {
      tokens.expect("transaction");
    } else {
      tokens.acceptAny("work", "transaction");
    }
    return new Statement.Begin(modes("transaction_", tokens));
  }

  /** Snapshot isolation is at least every level but SERIALIZABLE. */
  private static List<Statement.Set> modes(String prefix, Tokens tokens) {
    List<Statement.Set> modes = new ArrayList<>();
    while (!tokens.atEnd()) {
      tokens.refuse("isolation", "level", "serializable");
      if (tokens.at("read", "only") || tokens.at("read", "write")) {
        tokens.next();
        modes.add(
            new Statement.Set(
                prefix + "read_only", tokens.next().is("only") ? "on" : "off", false));
      } else if (!tokens.acceptAny(",", "deferrable") && !tokens.accept("not", "deferrable")) {
        tokens.expect("isolation", "level");
        String level = "read committed";
        if (!tokens.accept("read", "committed") && !tokens.accept("read", "uncommitted")) {
          tokens.expect("repeatable", "read");
          level = "repeatable read";
        }
        modes.add(new Statement.Set(prefix + "isolation", level, false));
      }
    }
    return modes;
  }

  static Statement end(Tokens tokens) {
    boolean commit = tokens.atAny("commit", "end");
    boolean rollback = tokens.next().is("rollback");
    tokens.acceptAny("work", "transaction");
    if (rollback && tokens.accept("to")) {
      return new Statement.RollbackTo(savepointName(tokens));
    } else if (tokens.at("prepared") || tokens.at("and", "chain")) {
      throw SqlException.unsupported("a prepared or chained transaction");
    }
    tokens.accept("and", "no", "chain");
    return commit ? new Statement.Commit() : new Statement.Rollback();
  }

  static Statement savepoint(Tokens tokens) {
    return tokens.next().is("release")
        ? new Statement.Release(savepointName(tokens))
        : new Statement.Savepoint(tokens.name());
  }

  private static String savepointName(Tokens tokens) {
    return tokens.accept("savepoint") && tokens.atEnd() ? "savepoint" : tokens.name();
  }

  static Statement call(Tokens tokens) {
    tokens.expect("call");
    String procedure = String.join(".", tokens.dottedName());
    List<String> arguments =
        tokens.accept("(", ")")
            ? List.of()
            : tokens.bracketed(() -> tokens.list(() -> argument(tokens)));
    if (DEFINING.isBound() && procedure.equals(RestoredDefinition.PROCEDURE)) {
      throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, procedure + " cannot be nested");
    }
    return procedure.equals(RestoredDefinition.PROCEDURE)
            && (arguments.size() == 3 || arguments.size() == 4)
        ? ScopedValue.where(DEFINING, true)
            .call(
                () ->
                    new RestoredDefinition(arguments.get(0), arguments.get(1))
                        .parse(arguments.get(2), arguments.size() == 4 ? arguments.get(3) : null))
        : new Statement.Call(procedure, arguments);
  }

  private static String argument(Tokens tokens) {
    if (tokens.peek().kind() != Kind.STRING && tokens.peek().kind() != Kind.NUMBER) {
      throw SqlException.unsupported("an argument of CALL that is not a literal");
    }
    return tokens.next().text();
  }

  static Statement declare(Tokens tokens) {
    tokens.expect("declare");
    String cursor = tokens.name();
    boolean binary = false;
    boolean scrolls = true;
    while (tokens.atAny("binary", "asensitive", "insensitive", "no", "scroll")) {
      scrolls &= !tokens.at("no");
      binary |= tokens.next().is("binary");
    }
    tokens.expect("cursor");
    boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    return new Statement.Declare(cursor, binary, scrolls, withHold, DmlGrammar.query(tokens));
  }

  static Statement fetch(Tokens tokens) {
    boolean move = tokens.next().is("move");
    if (tokens.peek(1).kind() == Kind.NUMBER && tokens.accept("absolute")) {
      long row = tokens.count();
      tokens.acceptAny("from", "in");
      return new Statement.Fetch(tokens.name(), row, true, move);
    } else if (tokens.peek(1).kind() != Kind.END
        && tokens.atAny("prior", "first", "last", "absolute", "relative", "backward", "-")) {
      throw SqlException.unsupported(
          "moving a cursor in any way but forwards, or to a row by its number,");
    }
    tokens.acceptAny("next", "forward");
    long count = tokens.peek().kind() == Kind.NUMBER ? tokens.count() : 1;
    boolean all = tokens.accept("all");
    tokens.acceptAny("from", "in");
    return new Statement.Fetch(tokens.name(), all ? Long.MAX_VALUE : count, false, move);
  }

  /** A snapshot gives all that the weakest lock does: its tables stay readable as they were. */
  static Statement lock(Tokens tokens) {
    tokens.expect("lock");
    tokens.accept("table");
    List<TableName> tables = tokens.list(() -> TableName.parse(tokens));
    if (!tokens.accept("in", "access", "share", "mode")) {
      throw SqlException.unsupported("LOCK in any mode but ACCESS SHARE");
    }
    tokens.accept("nowait");
    return new Statement.NoOp(Statement.NoOp.LOCK, tables);
  }

  static Statement prepare(Tokens tokens, Supplier<Statement> body) {
    tokens.refuse("prepare", "transaction");
    tokens.expect("prepare");
    String name = tokens.name();
    List<Type> types =
        tokens.at("(")
            ? tokens.bracketed(() -> tokens.list(() -> TypeName.parse(tokens).resolve()))
            : List.of();
    tokens.expect("as");
    if (!QueryGrammar.atQuery(tokens) && !tokens.atAny("insert", "update", "delete", "merge")) {
      throw tokens.unexpected();
    }
    String text = Token.written(tokens.rest());
    return new Statement.Prepare(name, types, body.get(), text);
  }

  static Statement execute(Tokens tokens) {
    tokens.expect("execute");
    String name = tokens.name();
    Supplier<String> argument =
        () ->
            Token.written(
                tokens.consumedBy(new QueryGrammar(tokens, new NodeFactory())::expression));
    return new Statement.Execute(
        name, tokens.at("(") ? tokens.bracketed(() -> tokens.list(argument)) : List.of());
  }

  /** CLOSE, DEALLOCATE, DISCARD or UNLISTEN. */
  static Statement release(Tokens tokens) {
    if (tokens.accept("close")) {
      return new Statement.Close(tokens.accept("all") ? null : tokens.name());
    }
    if (tokens.accept("deallocate")) {
      tokens.accept("prepare");
      return new Statement.Deallocate(tokens.accept("all") ? null : tokens.name());
    }
    if (tokens.accept("unlisten")) {
      // No session can listen, so there is nothing to stop. Pools send it when they reset one.
      if (!tokens.accept("*")) {
        tokens.name();
      }
      return new Statement.NoOp("UNLISTEN", List.of());
    }
    tokens.expect("discard");
    if (tokens.acceptAny("temp", "temporary")) {
      return new Statement.DiscardTemp();
    }
    if (tokens.accept("plans")) {
      return new Statement.NoOp("DISCARD PLANS", List.of());
    } else if (tokens.accept("sequences")) {
      return new Statement.DiscardSequences();
    }
    tokens.expect("all");
    return new Statement.DiscardAll();
  }
}
