package org.geoquilt.session.statement;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.planner.StatementRights;

/**
 * Keeps the private parameters of the session that refreshes a view out of that view, unless the
 * session's role has asked for them in a text of its own. Anybody else's view could store them for
 * its author.
 */
final class RefreshParameters {
  private final Settings settings;
  private final StatementRights caller;

  /** The owner of a text that the session's role does not own, if there is one. */
  private Optional<String> stranger = Optional.empty();

  /** The string literals in the materialised view's query, if that role owns it. */
  private final Set<String> ownLiterals;

  /** The first of the texts is the materialised view. */
  RefreshParameters(List<Relation> texts, StatementRights caller, Settings settings) {
    this.settings = settings;
    this.caller = caller;
    Table view = (Table) texts.getFirst();
    ownLiterals =
        isTrusted(view.owningRole())
            ? Lexer.tokens(view.view().orElseThrow().query()).stream()
                .filter(token -> token.kind() == Token.Kind.STRING)
                .map(Token::text)
                .collect(Collectors.toSet())
            : Set.of();
  }

  /** A group of the caller's is a stranger, since any other member may have written its texts. */
  private boolean isTrusted(String owner) {
    return caller.authorityOf(owner).hasPrivilegesOf(caller.role());
  }

  /** Says that the refresh runs this text. */
  void admit(Relation text) {
    if (stranger.isEmpty() && !isTrusted(text.owningRole())) {
      stranger = Optional.of(text.owningRole());
    }
  }

  void checkCanRead(String systemTable) {
    if (systemTable.equals("pg_catalog.pg_settings")) {
      refuseToStranger("parameters");
    }
  }

  void checkCanCall(String function, List<Expr> arguments) {
    if (!function.equals("current_setting") || arguments.isEmpty()) {
      return;
    }
    // Any other argument may become another name when it is converted to text.
    if (!(arguments.getFirst() instanceof Expr.Constant(String name, Type type)
        && (type == Type.TEXT || type == Type.UNKNOWN))) {
      refuseToStranger("parameters");
    } else if (!ownLiterals.contains(name) && isPrivateAndSet(name)) {
      refuseToStranger(name);
    }
  }

  /** The other parameters choose among public values, such as a time zone. */
  private boolean isPrivateAndSet(String name) {
    try {
      return (name.contains(".") || name.equalsIgnoreCase(Setting.APPLICATION_NAME))
          && !settings.get(name).isEmpty();
    } catch (SqlException _) {
      return false;
    }
  }

  private void refuseToStranger(String what) {
    if (stranger.isPresent()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "a definition of \"%s\" could store this session's %s".formatted(stranger.get(), what),
          "RESET the parameter first, or check that definition and give it to your own role.",
          null);
    }
  }
}
