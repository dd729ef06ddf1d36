package org.geoquilt.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/**
 * Queries that nest joins, subqueries, groupings and set operations in every way, and whose answers
 * do not depend on the plan. Every relation has the columns p and q, small integers or NULL, and a
 * geometry g.
 */
final class RandomQueries {
  private final Random random;
  private int aliases;

  RandomQueries(long seed) {
    random = new Random(seed);
  }

  /** Statements that make the tables t0, t1 and t2. */
  String tables() {
    StringBuilder sql = new StringBuilder();
    for (int table = 0; table < 3; table++) {
      StringJoiner rows = new StringJoiner(", ");
      for (int row = 0; row < 4 + table; row++) {
        rows.add("(%s, %s, %s)".formatted(number(), number(), shape(table)));
      }
      sql.append("CREATE TABLE t%d (p int, q int, g geometry);".formatted(table));
      sql.append("INSERT INTO t%d VALUES %s;".formatted(table, rows));
    }
    return sql.toString();
  }

  private String number() {
    return oneIn(6) ? "NULL" : String.valueOf(random.nextInt(4));
  }

  private String shape(int table) {
    int x = random.nextInt(4);
    int y = random.nextInt(4);
    if (oneIn(7)) {
      return "NULL";
    }
    return table == 0
        ? "ST_MakePoint(%d, %d)".formatted(x, y)
        : "ST_MakeEnvelope(%d, %d, %d, %d)".formatted(x, y, x + table, y + 1);
  }

  String next() {
    aliases = 0;
    return "SELECT p, q, ST_AsText(g) FROM (%s) t"
        .formatted(query(2 + random.nextInt(2), List.of()));
  }

  private String query(int depth, List<String> outer) {
    if (depth > 0 && oneIn(8)) {
      String operator = pick("UNION", "INTERSECT", "EXCEPT") + pick(" ", " ALL ");
      return "(%s) %s(%s)".formatted(query(depth - 1, outer), operator, query(depth - 1, outer));
    }
    if (oneIn(6)) {
      return "SELECT * FROM (%s) u ORDER BY p%s, q, ST_AsText(g) LIMIT %d OFFSET %s"
          .formatted(
              select(depth, outer), pick("", " DESC"), random.nextInt(4), pick("0", "0", "1"));
    }
    return select(depth, outer);
  }

  private String select(int depth, List<String> outer) {
    List<String> own = new ArrayList<>();
    String from = from(depth, outer, own);
    List<String> all = both(outer, own);
    String rest = " FROM " + from + (oneIn(4) ? "" : " WHERE " + condition(depth, all, own));
    String key = column(own);
    String total = aggregate(depth, all, own);
    String having = oneIn(3) ? " HAVING count(*) <> " + value(0, outer) : "";
    return switch (random.nextInt(8)) {
      case 0 -> items(key, total, "NULL::geometry") + rest + " GROUP BY " + key + having;
      case 1 -> items(value(0, outer), total, "NULL::geometry") + rest + having;
      case 2 -> items("DISTINCT " + key, value(depth, all), geometry(all)) + rest;
      case 3 -> items(key, window(own), geometry(own)) + rest;
      default -> items(value(depth, all), value(depth, all), geometry(oneIn(4) ? all : own)) + rest;
    };
  }

  private static String items(String p, String q, String g) {
    return "SELECT %s AS p, %s AS q, %s AS g".formatted(p, q, g);
  }

  private String window(List<String> own) {
    return "(%s OVER (PARTITION BY %s ORDER BY %s))::int"
        .formatted(
            pick("rank()", "count(*)", guarded("sum(%s)", "6", column(own))),
            column(own),
            column(own));
  }

  private String aggregate(int depth, List<String> all, List<String> own) {
    String argument = column(own) + (oneIn(3) ? " + " + value(depth, all) : "");
    String call = pick("count(*)", "count(DISTINCT %s)", "sum(%s)", "max(coalesce(%s, 1))");
    if (oneIn(4)) {
      return guarded(call, "(" + argument + ")", column(own)) + "::int";
    }
    String filter = oneIn(5) ? " FILTER (WHERE %s > 0)".formatted(column(own)) : "";
    return "(" + call.formatted(argument) + filter + ")::int";
  }

  /** An aggregate of a quotient, which only its FILTER keeps from failing. */
  private static String guarded(String call, String dividend, String divisor) {
    return call.formatted(dividend + " / " + divisor) + " FILTER (WHERE " + divisor + " <> 0)";
  }

  /** A small number that depends on the order of a function's rows, or a sorted subquery's. */
  private String ofOrder(int depth, List<String> all) {
    String rows =
        switch (random.nextInt(6)) {
          case 0 -> "unnest(ARRAY[%s, 3, %s, 1]) x".formatted(column(all), column(all));
          case 1 ->
              "(SELECT generate_series(y, 0, -1) x FROM unnest(ARRAY[2, %s %% 4]) y) s"
                  .formatted(column(all));
          case 2 -> "(VALUES (2), (%s), (0)) s(x)".formatted(column(all));
          case 3 ->
              "(SELECT p x FROM (%s) u ORDER BY q DESC, p) s".formatted(query(depth - 1, all));
          case 4 ->
              "(SELECT p FROM (%s) u ORDER BY q, p DESC) s, generate_series(p %% 4, 0, -1) x"
                  .formatted(query(depth - 1, all));
          default ->
              "(SELECT 3 x UNION ALL (SELECT p FROM (%s) u ORDER BY p DESC)) s"
                  .formatted(query(depth - 1, all));
        };
    String from =
        rows
            + pick(
                "",
                " WHERE x <> " + column(all),
                " WHERE x <> (SELECT count(*) FROM t0 WHERE t0.p = x)");
    return pick(
            "(SELECT ascii(md5(string_agg(x::text, ','))) %% 4 FROM %s)",
            "(ARRAY(SELECT x FROM %s))[2]",
            "(SELECT x FROM %s LIMIT 1 OFFSET 1)",
            "(SELECT (sum(x * n) %% 4)::int FROM (SELECT x, row_number() OVER () n FROM %s) w)")
        .formatted(from);
  }

  /** Adds the aliases that it introduces to the list. */
  private String from(int depth, List<String> outer, List<String> own) {
    StringBuilder from = new StringBuilder(relation(depth, outer, own, ""));
    while (own.size() < 3 && oneIn(3)) {
      String kind = pick("INNER", "LEFT", "LEFT", "RIGHT", "FULL");
      boolean keepsLeftOnly = kind.equals("INNER") || kind.equals("LEFT");
      boolean lateral = keepsLeftOnly && oneIn(2);
      String left = column(own);
      String right =
          relation(depth, lateral ? both(outer, own) : outer, own, lateral ? "LATERAL " : "");
      List<String> last = List.of(own.getLast());
      // PostgreSQL runs a FULL JOIN only on an equality.
      String on =
          kind.equals("FULL")
              ? left + " = " + column(last)
              : oneIn(4) ? "true" : condition(keepsLeftOnly ? depth : 0, both(outer, own), last);
      from.append(
          " %s JOIN %s ON %s%s".formatted(kind, right, on, oneIn(8) ? " AND random() < 2" : ""));
    }
    return from.toString();
  }

  private String relation(int depth, List<String> outer, List<String> own, String lateral) {
    String relation =
        depth > 0 && (oneIn(4) || !lateral.isEmpty())
            ? lateral + "(" + query(depth - 1, outer) + ")"
            : "t" + random.nextInt(3);
    own.add("r" + aliases++);
    return relation + " " + own.getLast();
  }

  private String condition(int depth, List<String> all, List<String> own) {
    String comparison = pick("=", "=", "<>", "<", ">=");
    return switch (random.nextInt(depth > 0 ? 12 : 7)) {
      case 0, 1, 2 -> column(own) + " " + comparison + " " + value(depth, all);
      case 3 -> "ST_Intersects(%s, %s)".formatted(geometry(own), geometry(all));
      case 4 ->
          pick("ST_DWithin(%s, %s, 1)", "ST_Covers(%s, %s)")
              .formatted(geometry(all), geometry(own));
      case 5 -> column(all) + pick(" IS NULL", " IS NOT NULL", " IS DISTINCT FROM 1");
      case 6 ->
          "(%s %s %s)"
              .formatted(condition(depth, all, own), pick("AND", "OR"), condition(0, all, own));
      case 7, 8 -> pick("", "NOT ") + "EXISTS (" + query(depth - 1, all) + ")";
      case 9 -> "(" + condition(depth, all, own) + ")" + pick(" IS NULL", " IS NOT TRUE");
      default ->
          "%s %s (SELECT p FROM (%s) u)"
              .formatted(
                  column(all),
                  pick("IN", "NOT IN", comparison + " ANY", comparison + " ALL"),
                  query(depth - 1, oneIn(3) ? List.of() : all));
    };
  }

  private String value(int depth, List<String> all) {
    if (all.isEmpty()) {
      return "1";
    }
    return switch (random.nextInt(depth > 0 ? 11 : 6)) {
      case 0 -> "coalesce(" + column(all) + ", 2)";
      case 1 -> "(1 + " + random.nextInt(2) + ")";
      case 9 -> ofOrder(depth, all);
      case 10 ->
          "CASE WHEN %1$s <> 0 THEN (SELECT min(q / %1$s) FROM (%2$s) u) END"
              .formatted(column(all), query(depth - 1, all));
      case 6 ->
          oneIn(3)
              ? ofSpelling(query(depth - 1, all))
              : "(SELECT %s::int FROM (%s) u)"
                  .formatted(pick("count(*)", "min(q)"), query(depth - 1, all));
      case 7 -> "(SELECT q FROM (%s) u ORDER BY p, q LIMIT 1)".formatted(query(depth - 1, all));
      case 8 -> "(" + condition(depth, all, all) + ")::int";
      default -> column(all);
    };
  }

  /** A small number that shows which of equal values each group has: it is 1, with p decimals. */
  private String ofSpelling(String query) {
    String groups =
        pick(
            "SELECT DISTINCT p, n FROM %s",
            "SELECT n FROM %s GROUP BY n, p",
            "SELECT p, n FROM %s UNION SELECT 8, 1",
            "SELECT sum(DISTINCT n) AS n FROM %s GROUP BY p",
            "SELECT mode() WITHIN GROUP (ORDER BY n) AS n FROM %s GROUP BY p");
    String rows = "(SELECT p, round(1, p %% 4) AS n FROM (%s) u) v".formatted(query);
    return "(SELECT (sum(scale(n)) %% 4)::int FROM (%s) w)".formatted(groups.formatted(rows));
  }

  private String column(List<String> relations) {
    return relations.get(random.nextInt(relations.size())) + pick(".p", ".q");
  }

  private String geometry(List<String> relations) {
    return relations.get(random.nextInt(relations.size())) + ".g";
  }

  private static List<String> both(List<String> first, List<String> second) {
    List<String> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }
}
