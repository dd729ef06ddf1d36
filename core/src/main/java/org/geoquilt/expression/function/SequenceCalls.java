package org.geoquilt.expression.function;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.TEXT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;

/**
 * The functions {@code nextval}, {@code currval}, {@code lastval} and {@code setval}. The first
 * argument of a call is the handle of a session's {@link Source}, and the second, if there is one,
 * is the sequence's OID. A handle means nothing in another process, so only the gateway makes these
 * calls, and no retried or hedged task can repeat one.
 */
public final class SequenceCalls {
  public static final String NEXTVAL = "nextval";
  public static final String CURRVAL = "currval";
  public static final String LASTVAL = "lastval";
  public static final String SETVAL = "setval";

  private static final Set<String> NAMES = Set.of(NEXTVAL, CURRVAL, LASTVAL, SETVAL);

  /** These compute only their first argument for every row. */
  private static final Set<String> CONDITIONALS = Set.of("case", "coalesce", "and", "or");

  private static final Map<String, Source> SOURCES = new ConcurrentHashMap<>();

  /** One session's access to sequences. Any thread of its queries may call it. */
  public interface Source {
    /** Says that at least so many calls of {@link #nextval} follow, so one draw can serve all. */
    void expect(long sequence, long calls);

    long nextval(long sequence);

    long currval(long sequence);

    long lastval();

    long setval(long sequence, long value, boolean called);
  }

  private SequenceCalls() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define(NEXTVAL, TEXT, BIGINT)
        .kernel(call -> columns -> expectBatch(call, columns))
        .returnsAnew(BIGINT, row -> source(row.text(0)).nextval(row.integer(1)));
    registry
        .define(CURRVAL, TEXT, BIGINT)
        .returnsAnew(BIGINT, row -> source(row.text(0)).currval(row.integer(1)));
    registry.define(LASTVAL, TEXT).returnsAnew(BIGINT, row -> source(row.text(0)).lastval());
    registry
        .define(SETVAL, TEXT, BIGINT, BIGINT)
        .optional(BOOLEAN)
        .returnsAnew(
            BIGINT,
            row -> source(row.text(0)).setval(row.integer(1), row.integer(2), row.truth(3, true)));
  }

  /** Announces the batch, and leaves its rows to the function's body. */
  private static Vector expectBatch(Expr.Call call, Vector[] columns) {
    sequenceOf(call).ifPresent(sequence -> sourceOf(call).expect(sequence, columns[1].size()));
    return null;
  }

  /** Returns what ends the registration. The handle must be one that nobody can guess. */
  public static Runnable register(String handle, Source source) {
    SOURCES.put(handle, source);
    return () -> SOURCES.remove(handle);
  }

  private static Source sourceOf(Expr.Call call) {
    return source((String) ((Expr.Constant) call.arguments().getFirst()).value());
  }

  private static Source source(String handle) {
    Source source = SOURCES.get(handle);
    if (source == null) {
      throw SqlException.unsupported(
          "a sequence function in this part of a query",
          "Call it in a select list, or in the WHERE clause of an outer query.");
    }
    return source;
  }

  public static boolean isFunction(String name) {
    return NAMES.contains(name);
  }

  /** The calls of the four functions anywhere in an expression. */
  public static Stream<Expr.Call> in(Expr expression) {
    if (!(expression instanceof Expr.Call call)) {
      return Stream.empty();
    }
    Stream<Expr.Call> inner = call.arguments().stream().flatMap(SequenceCalls::in);
    return isFunction(call.function()) ? Stream.concat(inner, Stream.of(call)) : inner;
  }

  public static boolean occurIn(Expr expression) {
    return expression instanceof Expr.Call call
        && (isFunction(call.function())
            || call.arguments().stream().anyMatch(SequenceCalls::occurIn));
  }

  /** Whether the expression calls {@code nextval} or {@code setval}. */
  public static boolean changeSequence(Expr expression) {
    return occurIn(expression)
        && in(expression)
            .anyMatch(call -> call.function().equals(NEXTVAL) || call.function().equals(SETVAL));
  }

  /** Whether the expression calls {@code currval} or {@code lastval}. */
  public static boolean readCurrentValue(Expr expression) {
    return in(expression)
        .anyMatch(call -> call.function().equals(CURRVAL) || call.function().equals(LASTVAL));
  }

  /** The OID of the call's sequence, if it has one that is the same for all rows. */
  public static OptionalLong sequenceOf(Expr.Call call) {
    return call.arguments().size() > 1
            && call.arguments().get(1) instanceof Expr.Constant(Long oid, Type _)
        ? OptionalLong.of(oid)
        : OptionalLong.empty();
  }

  /** Announces the calls of {@code nextval} that each of so many rows is sure to make. */
  public static void expect(List<Expr> expressions, long rows) {
    Map<Expr.Call, Long> calls = new HashMap<>();
    expressions.forEach(expression -> countCertainDraws(expression, calls));
    calls.forEach(
        (call, each) -> sourceOf(call).expect(sequenceOf(call).orElseThrow(), each * rows));
  }

  private static void countCertainDraws(Expr expression, Map<Expr.Call, Long> calls) {
    if (!(expression instanceof Expr.Call call)) {
      return;
    }
    if (call.function().equals(NEXTVAL) && sequenceOf(call).isPresent()) {
      calls.merge(call, 1L, Long::sum);
    }
    call.arguments().stream()
        .limit(CONDITIONALS.contains(call.function()) ? 1 : Long.MAX_VALUE)
        .forEach(argument -> countCertainDraws(argument, calls));
  }
}
