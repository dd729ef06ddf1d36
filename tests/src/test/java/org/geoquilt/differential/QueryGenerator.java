package org.geoquilt.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.geoquilt.differential.ReferenceJoin.Kind;

/** Writes one random statement over two to six tables, and works out its answer as it goes. */
final class QueryGenerator {
  /** Long joins are rarer, since each costs as much as many short ones. */
  private static final List<Integer> SIZES = List.of(2, 2, 2, 2, 2, 3, 3, 3, 3, 3, 4, 4, 4, 5, 6);

  /** So many tosses of a coin all come out as foretold once in 10^12 times. */
  private static final int TOSSES = 40;

  private final RandomGenerator random;
  private final List<GeneratedTable> tables;
  private final Conditions conditions;
  private final Dialect dialect;
  private int mentioned;

  QueryGenerator(
      RandomGenerator random, List<GeneratedTable> tables, Conditions conditions, Dialect dialect) {
    this.random = random;
    this.tables = tables;
    this.conditions = conditions;
    this.dialect = dialect;
  }

  GeneratedQuery query() {
    if (random.nextInt(4) == 0) {
      return sample();
    }
    int size = conditions.pick(SIZES);
    int inSubqueries = random.nextBoolean() ? 0 : random.nextInt(1, Math.min(size, 4));
    List<Term<Boolean>> where = new ArrayList<>();
    ReferenceJoin from = commaJoin(size - inSubqueries, where);
    List<Term<?>> counts = new ArrayList<>();
    while (mentioned < size) {
      int count = random.nextInt(1, size - mentioned + 1);
      if (random.nextInt(8) == 0) {
        counts.add(count(from, count));
      } else {
        where.add(test(from, count));
        from = from.keeping(where.getLast());
      }
    }
    if (random.nextInt(3) == 0) {
      where.add(conditions.on(conditions.pick(from.aliases())));
      from = from.keeping(where.getLast());
    }
    if (from.tuples().isEmpty() && random.nextInt(10) > 0) {
      throw new UnsuitableQueryException();
    }
    Collections.shuffle(where, random);
    String sql = from.sql() + (where.isEmpty() ? "" : " WHERE " + Term.all(where).sql());
    return new Outputs(random, conditions)
        .select(new ReferenceJoin(sql, from.aliases(), from.tuples()), counts);
  }

  /**
   * A join that tosses a coin for each pair. Some row then keeps a part of its matches, which none
   * would if one toss decided for all its pairs.
   */
  private GeneratedQuery sample() {
    ReferenceJoin left = ReferenceJoin.of(newAlias());
    ReferenceJoin right = ReferenceJoin.of(newAlias());
    List<Term<Boolean>> on = new ArrayList<>(conditions.between(left.aliases(), right.aliases()));
    on.add(random.nextInt(on.size() + 1), new Term<>("random() < 0.5", _ -> true));
    ReferenceJoin pairs =
        left.join(conditions.pick(List.of(Kind.INNER, Kind.LEFT, Kind.RIGHT)), right, Term.all(on));
    Term<Long> first = left.aliases().getFirst().serial();
    Term<Long> second = right.aliases().getFirst().serial();
    return new GeneratedQuery(
        "SELECT "
            + someRowIsSplit(pairs, first, second)
            + ", "
            + someRowIsSplit(pairs, second, first),
        List.of("t|t"));
  }

  private static String someRowIsSplit(ReferenceJoin pairs, Term<Long> row, Term<Long> match) {
    Map<Long, Long> matches =
        pairs.tuples().stream()
            .filter(tuple -> row.of(tuple) != null && match.of(tuple) != null)
            .collect(Collectors.groupingBy(row::of, TreeMap::new, Collectors.counting()));
    matches.values().removeIf(count -> count == 1);
    if (matches.values().stream().mapToLong(count -> count - 1).sum() < TOSSES) {
      throw new UnsuitableQueryException();
    }
    StringBuilder all = new StringBuilder("CASE " + row.sql());
    matches.forEach((serial, count) -> all.append(" WHEN " + serial + " THEN " + count));
    return "EXISTS (SELECT FROM %s GROUP BY %s HAVING count(%s) BETWEEN 1 AND %s END - 1)"
        .formatted(pairs.sql(), row.sql(), match.sql(), all);
  }

  /** A DELETE, whose rows are taken out of the table at once. */
  String deletion() {
    ReferenceJoin target = ReferenceJoin.of(newAlias());
    Alias alias = target.aliases().getFirst();
    Term<Boolean> some = alias.id().map("%s < 4", id -> id < 4);
    Term<Boolean> where =
        Term.all(List.of(some, random.nextBoolean() ? conditions.on(alias) : test(target, 1)));
    List<OracleRow> kept =
        target.tuples().stream()
            .filter(tuple -> !where.holds(tuple))
            .map(tuple -> tuple[alias.slot()])
            .toList();
    alias.table().rows.clear();
    alias.table().rows.addAll(kept);
    return "DELETE FROM " + target.sql() + " WHERE " + where.sql();
  }

  /** Items in any order, whose conditions are added to {@code where}. There is often just one. */
  private ReferenceJoin commaJoin(int size, List<Term<Boolean>> where) {
    ReferenceJoin all = joinTree(random.nextInt(3) == 0 ? 1 : size);
    List<String> items = new ArrayList<>(List.of(all.sql()));
    while (all.aliases().size() < size) {
      ReferenceJoin item =
          joinTree(size - all.aliases().size() > 1 && random.nextInt(5) == 0 ? 2 : 1);
      List<Term<Boolean>> links = conditions.between(all.aliases(), item.aliases());
      all = all.join(Kind.INNER, item, Term.all(links));
      where.addAll(links);
      items.add(item.sql());
    }
    Collections.shuffle(items, random);
    return new ReferenceJoin(String.join(", ", items), all.aliases(), all.tuples());
  }

  private ReferenceJoin joinTree(int size) {
    if (size == 1) {
      Alias alias = newAlias();
      ReferenceJoin table = ReferenceJoin.of(alias);
      return random.nextInt(8) == 0 ? table.subquery(conditions.on(alias)) : table;
    }
    int onTheRight = random.nextInt(4) > 0 ? 1 : random.nextInt(1, size);
    ReferenceJoin left = joinTree(size - onTheRight);
    if (onTheRight == 1 && random.nextInt(6) == 0) {
      return nearest(left, ReferenceJoin.of(newAlias()));
    }
    return join(left, joinTree(onTheRight));
  }

  private ReferenceJoin join(ReferenceJoin left, ReferenceJoin right) {
    Kind kind =
        conditions.pick(
            List.of(
                Kind.INNER, Kind.INNER, Kind.INNER, Kind.LEFT, Kind.LEFT, Kind.RIGHT, Kind.FULL));
    List<Term<Boolean>> on = conditions.between(left.aliases(), right.aliases());
    if (kind == Kind.FULL && dialect == Dialect.POSTGIS) {
      on.add(conditions.equality(left.aliases().getLast(), right.aliases().getFirst()));
    }
    return left.join(kind, right, Term.all(on));
  }

  private ReferenceJoin nearest(ReferenceJoin left, ReferenceJoin right) {
    Alias probe = conditions.pick(left.aliases());
    Alias match = right.aliases().getFirst();
    Term<Double> distance = conditions.nearness(probe, match);
    if (distance == null) {
      return join(left, right);
    }
    Term<Boolean> where =
        switch (random.nextInt(4)) {
          case 0 -> conditions.on(match);
          case 1 -> probe.id().with(match.id(), "%s <> %s", (a, b) -> !a.equals(b));
          default -> Term.all(List.of());
        };
    Kind kind = random.nextBoolean() ? Kind.INNER : Kind.LEFT;
    return left.nearest(kind, right, where, distance, random.nextInt(1, 4));
  }

  /** A subquery's tables, and its WHERE clause, which reads the tables outside it too. */
  private record Subquery(ReferenceJoin from, Term<Boolean> where) {
    String select(String output) {
      return "(SELECT %s FROM %s WHERE %s)".formatted(output, from.sql(), where.sql());
    }
  }

  private Subquery subquery(ReferenceJoin outer, int size, boolean correlated) {
    int nested = size > 1 && random.nextBoolean() ? random.nextInt(1, size) : 0;
    List<Term<Boolean>> where = new ArrayList<>();
    ReferenceJoin from = commaJoin(size - nested, where);
    if (nested > 0) {
      where.add(test(from, nested));
      from = from.keeping(where.getLast());
    }
    outer.checkPairs(from);
    List<Term<Boolean>> links =
        correlated ? conditions.between(outer.aliases(), from.aliases()) : List.of();
    where.addAll(links);
    return new Subquery(from, new Term<>(Term.all(where).sql(), Term.all(links).meaning()));
  }

  private Term<Long> count(ReferenceJoin outer, int size) {
    Subquery inner = subquery(outer, size, true);
    return new Term<>(
        inner.select("count(*)"), tuple -> inner.from.matches(tuple, inner.where).count());
  }

  /** EXISTS or IN, perhaps with NOT. */
  private Term<Boolean> test(ReferenceJoin outer, int size) {
    Term<Boolean> test = random.nextInt(4) == 0 ? in(outer, size) : exists(outer, size);
    return random.nextInt(5) < 2 ? test.map("NOT %s", truth -> !truth) : test;
  }

  private Term<Boolean> exists(ReferenceJoin outer, int size) {
    Subquery inner = subquery(outer, size, true);
    return new Term<>(
        "EXISTS " + inner.select("1"),
        tuple -> inner.from.matches(tuple, inner.where).findAny().isPresent());
  }

  private Term<Boolean> in(ReferenceJoin outer, int size) {
    Subquery inner = subquery(outer, size, random.nextBoolean());
    Term<Long> sought = conditions.pick(outer.aliases()).n();
    Alias offering = conditions.pick(inner.from.aliases());
    Term<Long> offered = random.nextBoolean() ? offering.n() : offering.serial();
    return new Term<>(
        sought.sql() + " IN " + inner.select(offered.sql()),
        tuple ->
            isAmong(
                sought.of(tuple),
                inner.from.matches(tuple, inner.where).map(offered::of).toList()));
  }

  private static Boolean isAmong(Long value, List<Long> values) {
    if (value != null && values.contains(value)) {
      return true;
    }
    boolean unknown = values.stream().anyMatch(other -> value == null || Objects.isNull(other));
    return unknown ? null : Boolean.FALSE;
  }

  private Alias newAlias() {
    return new Alias(conditions.pick(tables), mentioned++);
  }
}
