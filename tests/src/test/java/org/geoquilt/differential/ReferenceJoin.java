package org.geoquilt.differential;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The reference join: an item of a FROM clause, and its tuples, found by nested loops. */
record ReferenceJoin(String sql, List<Alias> aliases, List<OracleRow[]> tuples) {
  private static final int MOST_PAIRS = 150_000;
  private static final int MOST_TUPLES = 4000;

  enum Kind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  ReferenceJoin {
    if (tuples.size() > MOST_TUPLES) {
      throw new UnsuitableQueryException();
    }
  }

  static ReferenceJoin of(Alias alias) {
    List<OracleRow[]> tuples = new ArrayList<>();
    for (OracleRow row : alias.table().rows) {
      tuples.add(new OracleRow[Alias.SLOTS]);
      tuples.getLast()[alias.slot()] = row;
    }
    return new ReferenceJoin(alias.table().name + " " + alias.name(), List.of(alias), tuples);
  }

  /** The same text, for a condition that the caller writes elsewhere. */
  ReferenceJoin keeping(Term<Boolean> condition) {
    return new ReferenceJoin(sql, aliases, tuples.stream().filter(condition::holds).toList());
  }

  /** One table as a subquery. */
  ReferenceJoin subquery(Term<Boolean> condition) {
    return new ReferenceJoin(
        "(SELECT * FROM %s WHERE %s) %s".formatted(sql, condition.sql(), aliases.getFirst().name()),
        aliases,
        keeping(condition).tuples);
  }

  /** The tuples of this, each put together with another's, for which the condition holds. */
  Stream<OracleRow[]> matches(OracleRow[] other, Term<Boolean> condition) {
    return tuples.stream().map(tuple -> merged(other, tuple)).filter(condition::holds);
  }

  ReferenceJoin join(Kind kind, ReferenceJoin right, Term<Boolean> on) {
    checkPairs(right);
    List<OracleRow[]> joined = new ArrayList<>();
    BitSet matched = new BitSet();
    for (OracleRow[] tuple : tuples) {
      int before = joined.size();
      for (int match = 0; match < right.tuples.size(); match++) {
        OracleRow[] pair = merged(tuple, right.tuples.get(match));
        if (on.holds(pair)) {
          joined.add(pair);
          matched.set(match);
        }
      }
      if (joined.size() == before && (kind == Kind.LEFT || kind == Kind.FULL)) {
        joined.add(tuple);
      }
    }
    for (int match = 0; match < right.tuples.size(); match++) {
      if (!matched.get(match) && (kind == Kind.RIGHT || kind == Kind.FULL)) {
        joined.add(right.tuples.get(match));
      }
    }
    String rightSide = right.aliases.size() > 1 ? "(" + right.sql + ")" : right.sql;
    return new ReferenceJoin(
        "%s %s JOIN %s ON %s".formatted(sql, kind, rightSide, on.sql()), with(right), joined);
  }

  /** Each tuple with its nearest rows of one table. Of equally near ones, the first serials. */
  ReferenceJoin nearest(
      Kind kind, ReferenceJoin right, Term<Boolean> where, Term<Double> distance, int count) {
    checkPairs(right);
    Alias match = right.aliases.getFirst();
    Comparator<OracleRow[]> order =
        Comparator.comparing(distance.meaning(), Comparator.nullsLast(Comparator.naturalOrder()))
            .thenComparing(match.serial().meaning());
    List<OracleRow[]> joined = new ArrayList<>();
    for (OracleRow[] tuple : tuples) {
      List<OracleRow[]> nearest = right.matches(tuple, where).sorted(order).limit(count).toList();
      joined.addAll(nearest.isEmpty() && kind == Kind.LEFT ? List.<OracleRow[]>of(tuple) : nearest);
    }
    String search =
        "SELECT * FROM %s WHERE %s ORDER BY %s, %s LIMIT %d"
            .formatted(right.sql, where.sql(), distance.sql(), match.serial().sql(), count);
    return new ReferenceJoin(
        "%s %s JOIN LATERAL (%s) %s ON true".formatted(sql, kind, search, match.name()),
        with(right),
        joined);
  }

  void checkPairs(ReferenceJoin right) {
    if (tuples.size() * right.tuples.size() > MOST_PAIRS) {
      throw new UnsuitableQueryException();
    }
  }

  private List<Alias> with(ReferenceJoin right) {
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
