package org.geoquilt.differential;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Geometry;

/** Random select lists: columns, distinct columns, or aggregates across tables. */
record Outputs(RandomGenerator random, Conditions conditions) {
  private record Aggregate(String sql, Function<List<OracleRow[]>, Object> meaning) {}

  /** Selects from a source, whose text is all that follows FROM. */
  GeneratedQuery select(ReferenceJoin from, List<Term<?>> subqueries) {
    if (subqueries.isEmpty() && random.nextInt(5) < 2) {
      return grouped(from);
    }
    if (subqueries.isEmpty() && random.nextInt(10) == 0) {
      return inOrder(from);
    }
    List<Term<?>> columns = new ArrayList<>(subqueries);
    boolean everyTable = random.nextInt(3) > 0;
    for (Alias alias : from.aliases()) {
      if (everyTable) {
        columns.add(alias.serial());
      }
      if (columns.isEmpty() || random.nextInt(4) == 0) {
        boolean shape = alias.table().hasGeometry() && from.tuples().size() < 100;
        columns.add(shape && random.nextBoolean() ? alias.geom() : number(List.of(alias)));
      }
    }
    if (random.nextInt(10) == 0) {
      columns.add(
          number(from.aliases())
              .map(
                  "(SELECT string_agg(i::text, ',') FROM generate_series(%1$s + 1, %1$s, -1) i)",
                  n -> (n + 1) + "," + n));
    }
    boolean distinct = random.nextInt(8) == 0;
    Stream<String> rows = from.tuples().stream().map(tuple -> line(values(columns, tuple)));
    return new GeneratedQuery(
        "SELECT %s%s FROM %s".formatted(distinct ? "DISTINCT " : "", list(columns), from.sql()),
        (distinct ? rows.distinct() : rows).toList());
  }

  /** An aggregate that shows the order of a sorted subquery, and of a function within each row. */
  private GeneratedQuery inOrder(ReferenceJoin from) {
    Term<Long> key = number(from.aliases());
    Term<Long> value = number(from.aliases());
    Comparator<Long> nullsLast = Comparator.nullsLast(Comparator.naturalOrder());
    String list =
        from.tuples().stream()
            .sorted(
                Comparator.comparing(key.meaning(), nullsLast)
                    .reversed()
                    .thenComparing(value.meaning(), nullsLast))
            .map(value::of)
            .filter(Objects::nonNull)
            .map(v -> v + "," + (v - 1))
            .collect(Collectors.joining(","));
    String sorted =
        "SELECT %s AS v FROM %s ORDER BY %s DESC, 1".formatted(value.sql(), from.sql(), key.sql());
    return new GeneratedQuery(
        "SELECT string_agg(i::text, ',') FROM (%s) s, generate_series(v, v - 1, -1) i"
            .formatted(sorted),
        List.of(list));
  }

  /** A sum of quotients, which only its FILTER keeps from dividing by zero. */
  private Aggregate guardedSum(List<Alias> aliases) {
    long zero = random.nextInt(4);
    Term<Long> divisor = number(aliases).map("(%s - " + zero + ")", n -> n - zero);
    boolean distinct = random.nextInt(3) == 0;
    return new Aggregate(
        "sum(%s60 / %s) FILTER (WHERE %s <> 0)"
            .formatted(distinct ? "DISTINCT " : "", divisor.sql(), divisor.sql()),
        group -> {
          Stream<Long> quotients =
              group.stream().map(divisor::of).filter(n -> n != null && n != 0).map(n -> 60 / n);
          return (distinct ? quotients.distinct() : quotients).reduce(Long::sum).orElse(null);
        });
  }

  private GeneratedQuery grouped(ReferenceJoin from) {
    List<Term<?>> keys =
        Stream.<Term<?>>generate(() -> number(from.aliases())).limit(random.nextInt(3)).toList();
    List<Aggregate> aggregates =
        Stream.generate(() -> aggregate(from.aliases())).limit(random.nextInt(1, 4)).toList();
    Collection<List<OracleRow[]>> groups =
        keys.isEmpty()
            ? List.of(from.tuples())
            : from.tuples().stream()
                .collect(Collectors.groupingBy(tuple -> line(values(keys, tuple))))
                .values();
    List<String> rows = new ArrayList<>();
    for (List<OracleRow[]> group : groups) {
      Stream<Object> results = aggregates.stream().map(call -> call.meaning.apply(group));
      rows.add(line(Stream.concat(keys.stream().map(key -> key.of(group.getFirst())), results)));
    }
    String outputs =
        Stream.concat(keys.stream().map(Term::sql), aggregates.stream().map(Aggregate::sql))
            .collect(Collectors.joining(", "));
    String groupBy = keys.isEmpty() ? "" : " GROUP BY " + list(keys);
    return new GeneratedQuery("SELECT " + outputs + " FROM " + from.sql() + groupBy, rows);
  }

  private Aggregate aggregate(List<Alias> aliases) {
    Term<Long> value =
        random.nextBoolean()
            ? number(aliases)
            : number(aliases).with(number(aliases), "%s * %s", (a, b) -> a * b);
    Function<List<OracleRow[]>, Stream<Long>> values =
        group -> group.stream().map(value::of).filter(Objects::nonNull);
    Term<Boolean> filter = conditions.on(conditions.pick(aliases));
    String of = value.sql() + ")";
    return switch (random.nextInt(13)) {
      case 10, 11, 12 -> countOfShapes(conditions.pick(aliases));
      case 0 -> new Aggregate("count(" + of, values.andThen(Stream::count));
      case 1 -> new Aggregate("count(DISTINCT " + of, values.andThen(v -> v.distinct().count()));
      case 2 -> new Aggregate("max(" + of, values.andThen(v -> v.reduce(Long::max).orElse(null)));
      case 3, 4 ->
          new Aggregate("sum(" + of, values.andThen(v -> v.reduce(Long::sum).orElse(null)));
      case 5 ->
          new Aggregate(
              "count(*) FILTER (WHERE " + filter.sql() + ")",
              group -> group.stream().filter(filter::holds).count());
      case 6 -> guardedSum(aliases);
      case 7 ->
          new Aggregate(
              "string_agg((%s)::text, ',' ORDER BY %s DESC".formatted(value.sql(), value.sql())
                  + ")",
              values.andThen(
                  v ->
                      v.sorted(Comparator.reverseOrder())
                          .map(String::valueOf)
                          .collect(Collectors.joining(","))));
      default -> new Aggregate("count(*)", List::size);
    };
  }

  private Aggregate countOfShapes(Alias alias) {
    Term<?> column =
        !alias.table().hasGeometry()
            ? alias.n()
            : random.nextBoolean() ? alias.geom() : alias.spare();
    return new Aggregate(
        "count(" + column.sql() + ")",
        group -> group.stream().map(column::of).filter(Objects::nonNull).count());
  }

  private Term<Long> number(List<Alias> aliases) {
    Alias alias = conditions.pick(aliases);
    return conditions.pick(List.of(alias.serial(), alias.id(), alias.n()));
  }

  private static Stream<Object> values(List<Term<?>> columns, OracleRow[] tuple) {
    return columns.stream().map(column -> column.of(tuple));
  }

  private static String list(List<Term<?>> terms) {
    return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
  }

  private static String line(Stream<Object> values) {
    return values
        .map(
            it ->
                it instanceof Geometry shape ? GeneratedTable.hex(shape) : Objects.toString(it, ""))
        .collect(Collectors.joining("|"));
  }
}
