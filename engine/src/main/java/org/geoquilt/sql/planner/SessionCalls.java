package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.translator.Bindings;
import org.geoquilt.sql.tree.TableName;

/**
 * One statement's calls of the functions that the session answers, such as its clock and its
 * catalog.
 */
final class SessionCalls {
  private final StatementBindings bindings;
  private boolean hasAliasOfOid;
  private boolean aliasesAsText;

  SessionCalls(StatementBindings bindings) {
    this.bindings = bindings;
  }

  /** Some of the session's functions are PostGIS's, and so may be written with its schema. */
  static String withoutPublic(String function) {
    String prefix = TableName.PUBLIC + ".";
    return function.startsWith(prefix) ? function.substring(prefix.length()) : function;
  }

  /** Returns nothing unless the session has such a function. */
  Optional<Expr> call(String function, List<Expr> arguments) {
    if (bindings.isStoredText()) {
      bindings.environment().requireNoEffect(function);
    }
    Optional<Expr> call =
        bindings
            .clock()
            .call(
                bindings.environment(),
                function,
                bindings.ignoresSearchPath()
                    ? RegclassLiterals.qualified(function, arguments, bindings.names())
                    : arguments);
    if (call.filter(value -> value.type().isNamedOid()).isEmpty()
        || !(arguments.getFirst().type() == Type.OID || arguments.getFirst().type().isInteger())) {
      return call;
    }
    hasAliasOfOid = true;
    return aliasesAsText ? call.map(alias -> Expressions.cast(alias, Type.TEXT)) : call;
  }

  /** See {@link Bindings#takeAliasesAsText}. */
  boolean takeAliasesAsText() {
    boolean changes = hasAliasOfOid && !aliasesAsText;
    aliasesAsText = true;
    return changes;
  }
}
