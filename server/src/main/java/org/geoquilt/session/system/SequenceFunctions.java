package org.geoquilt.session.system;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.planner.SequenceLiterals;

/**
 * Plans a call of {@code nextval}, {@code currval}, {@code lastval} or {@code setval}: it resolves
 * the argument that names the sequence, and adds the session's handle.
 */
public record SequenceFunctions(Supplier<SystemCatalog> database, NameResolver names, Expr handle) {
  /** No relation has this oid. */
  private static final long NO_SEQUENCE = -1;

  public Optional<Expr> call(String function, List<Expr> arguments) {
    if (!SequenceCalls.isFunction(function)) {
      return Optional.empty();
    }
    boolean known =
        switch (function) {
          case SequenceCalls.LASTVAL -> arguments.isEmpty();
          case SequenceCalls.SETVAL -> arguments.size() == 2 || arguments.size() == 3;
          default -> arguments.size() == 1;
        };
    if (!known) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s does not take %d arguments".formatted(function, arguments.size()));
    }
    List<Expr> all = new ArrayList<>(arguments);
    if (!all.isEmpty()) {
      all.set(0, oidOf(all.getFirst()));
    }
    all.addFirst(handle);
    return Optional.of(Expressions.call(function, all));
  }

  /** A constant name is resolved by itself, so that a default costs the same beside many tables. */
  private Expr oidOf(Expr given) {
    if (given instanceof Expr.Constant(String name, Type type)
        && !type.isNamedOid()
        && SequenceLiterals.isName(name)) {
      return PlanBuilder.bigint(
          Sequence.require(names.require(SequenceLiterals.parse(name))).oid());
    }
    Expr shown =
        Expressions.cast(
            given.type().isNamedOid() ? given : new OidAliases(database.get()).regclass(given),
            Type.OID);
    List<Long> oids = database.get().sequences().stream().map(Sequence::oid).toList();
    List<Long> numbers = oids.stream().map(Oids::shown).toList();
    if (shown instanceof Expr.Constant(Long number, Type _)) {
      return PlanBuilder.bigint(
          numbers.contains(number) ? oids.get(numbers.indexOf(number)) : NO_SEQUENCE);
    }
    return Expressions.let(
        shown,
        number -> {
          Expr position =
              Expressions.call(
                  "array_position", new Expr.Constant(numbers, Type.OID_ARRAY), number);
          Expr oid =
              Expressions.call("subscript", new Expr.Constant(oids, Type.BIGINT.array()), position);
          return Expressions.call(
              "case",
              Expressions.call("is_not_null", number),
              Expressions.call("coalesce", oid, PlanBuilder.bigint(NO_SEQUENCE)));
        });
  }
}
