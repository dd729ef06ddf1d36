package org.geoquilt.differential;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * An expression, written and meant. Its value is null for NULL.
 *
 * @param meaning of a <em>tuple</em>: the row of each {@link Alias}, or null where it has none
 */
record Term<T>(String sql, Function<OracleRow[], T> meaning) {
  T of(OracleRow[] tuple) {
    return meaning.apply(tuple);
  }

  boolean holds(OracleRow[] tuple) {
    return Boolean.TRUE.equals(of(tuple));
  }

  /** A function of this that is NULL if this is. */
  <R> Term<R> map(String format, Function<T, R> function) {
    return new Term<>(
        format.formatted(sql), meaning.andThen(it -> it == null ? null : function.apply(it)));
  }

  /** A function of this and another that is NULL if either is. */
  <U, R> Term<R> with(Term<U> other, String format, BiFunction<T, U, R> function) {
    return new Term<>(
        format.formatted(sql, other.sql),
        tuple -> {
          T first = of(tuple);
          U second = first == null ? null : other.of(tuple);
          return second == null ? null : function.apply(first, second);
        });
  }

  static Term<Boolean> all(List<Term<Boolean>> terms) {
    return terms.isEmpty() ? new Term<>("true", _ -> true) : connected(terms, " AND ", false);
  }

  static Term<Boolean> either(Term<Boolean> first, Term<Boolean> second) {
    return connected(List.of(first, second), " OR ", true).map("(%s)", truth -> truth);
  }

  private static Term<Boolean> connected(List<Term<Boolean>> terms, String word, boolean decisive) {
    return new Term<>(
        terms.stream().map(Term::sql).collect(Collectors.joining(word)),
        tuple -> {
          Boolean result = !decisive;
          for (Term<Boolean> term : terms) {
            Boolean truth = term.of(tuple);
            if (truth == null) {
              result = null;
            } else if (truth == decisive) {
              return decisive;
            }
          }
          return result;
        });
  }
}
