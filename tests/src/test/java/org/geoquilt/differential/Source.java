package org.geoquilt.differential;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The reference join: an item of a FROM clause, and its tuples, found by nested loops. */
record Source(String sql, List<Alias> aliases, List<OracleRow[]> tuples) {
  private static final int MOST_PAIRS = 150_000;
  private static final int MOST_TUPLES = 4000;

  enum Kind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  Source {
    if (tuples.size() > MOST_TUPLES) {
      throw new Unsuitable();
    }
  }

  static Source of(Alias alias) {
    List<OracleRow[]> tuples = new ArrayList<>();
    for (OracleRow row : alias.table().rows) {
      tuples.add(new OracleRow[Alias.SLOTS]);
      tuples.getLast()[alias.slot()] = row;
    }
    return new Source(alias.table().name + " " + alias.name(), List.of(alias), tuples);
  }

  /** The same text, for a condition that the caller writes elsewhere. */
  Source keeping(Term<Boolean> condition) {
    return new Source(sql, aliases, tuples.stream().filter(condition::holds).toList());
  }

  /** One table as a subquery. */
  Source subquery(Term<Boolean> condition) {
    return new Source(
        "(SELECT * FROM %s WHERE %s) %s".formatted(sql, condition.sql(), aliases.getFirst().name()),
        aliases,
        keeping(condition).tuples);
  }

  /** The tuples of this, each put together with another's, for which the condition holds. */
  Stream<OracleRow[]> matches(OracleRow[] other, Term<Boolean> condition) {
    return tuples.stream().map(tuple -> merged(other, tuple)).filter(condition::holds);
  }

  Source join(Kind kind, Source right, Term<Boolean> on) {
    checkPairs(right);
    List<OracleRow[]> joined = new ArrayList<>();
    BitSet matched = new BitSet();
    for (OracleRow[] tuple : tuples) {
      int before = joined.size();
      for (int partner = 0; partner < right.tuples.size(); partner++) {
        OracleRow[] pair = merged(tuple, right.tuples.get(partner));
        if (on.holds(pair)) {
          joined.add(pair);
          matched.set(partner);
        }
      }
      if (joined.size() == before && (kind == Kind.LEFT || kind == Kind.FULL)) {
        joined.add(tuple);
      }
    }
    for (int partner = 0; partner < right.tuples.size(); partner++) {
      if (!matched.get(partner) && (kind == Kind.RIGHT || kind == Kind.FULL)) {
        joined.add(right.tuples.get(partner));
      }
    }
    String partners = right.aliases.size() > 1 ? "(" + right.sql + ")" : right.sql;
    return new Source(
        "%s %s JOIN %s ON %s".formatted(sql, kind, partners, on.sql()), with(right), joined);
  }

  /** Each tuple with its nearest rows of one table. Of equally near ones, the first serials. */
  Source nearest(Kind kind, Source right, Term<Boolean> where, Term<Double> distance, int count) {
    checkPairs(right);
    Alias partner = right.aliases.getFirst();
    Comparator<OracleRow[]> order =
        Comparator.comparing(distance.meaning(), Comparator.nullsLast(Comparator.naturalOrder()))
            .thenComparing(partner.serial().meaning());
    List<OracleRow[]> joined = new ArrayList<>();
    for (OracleRow[] tuple : tuples) {
      List<OracleRow[]> nearest = right.matches(tuple, where).sorted(order).limit(count).toList();
      joined.addAll(nearest.isEmpty() && kind == Kind.LEFT ? List.<OracleRow[]>of(tuple) : nearest);
    }
    String search =
        "SELECT * FROM %s WHERE %s ORDER BY %s, %s LIMIT %d"
            .formatted(right.sql, where.sql(), distance.sql(), partner.serial().sql(), count);
    return new Source(
        "%s %s JOIN LATERAL (%s) %s ON true".formatted(sql, kind, search, partner.name()),
        with(right),
        joined);
  }

  void checkPairs(Source right) {
    if (tuples.size() * right.tuples.size() > MOST_PAIRS) {
      throw new Unsuitable();
    }
  }

  private List<Alias> with(Source right) {
    return Stream.concat(aliases.stream(), right.aliases.stream()).toList();
  }

  private static OracleRow[] merged(OracleRow[] left, OracleRow[] right) {
    OracleRow[] both = left.clone();
    for (int slot = 0; slot < both.length; slot++) {
      if (right[slot] != null) {
        both[slot] = right[slot];
      }
    }
    return both;
  }
}
