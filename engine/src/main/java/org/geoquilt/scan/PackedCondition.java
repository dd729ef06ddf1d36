package org.geoquilt.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.storage.PackedColumn.Lanes;

/**
 * A condition that is tested on the packed lanes of one segment. It has two truth values and raises
 * no error, so its terms may be tested in any order. For one thread.
 */
abstract sealed class PackedCondition {
  /** The rows that have been tested for a conjunction, and those of them that passed. */
  private long tested = 1;

  private long passed;

  /** Some consecutive groups of 64 rows, in the order of the segment or in that of a copy. */
  interface Rows {
    /** Clears the rows that fail. At least one is set. */
    void keep(Leaf leaf, long[] bitmap, int words);
  }

  /** One of a column's two kinds of lanes. It does not keep its segment alive. */
  record Field(int column, boolean isNullFlags) {}

  /** Clears the rows that fail. */
  abstract void keep(Rows rows, long[] bitmap, int words);

  abstract void addLeavesTo(List<Leaf> leaves);

  static PackedCondition constant(boolean value) {
    return value ? new And(List.of()) : new Or(List.of());
  }

  final boolean isAlwaysTrue() {
    return this instanceof And and && and.terms.isEmpty();
  }

  final boolean isAlwaysFalse() {
    return this instanceof Or or && or.terms.isEmpty();
  }

  /** The conditions that must all hold, with the most selective first once that is known. */
  final List<PackedCondition> conjuncts() {
    return this instanceof And and ? and.terms : List.of(this);
  }

  /**
   * Whether a number is one of the values. The bounds of the lanes may decide that for all rows.
   */
  static PackedCondition of(Field field, Lanes lanes, ValueRanges values) {
    ValueRanges possible =
        values.intersection(ValueRanges.between(lanes.least(), lanes.greatest()));
    if (possible.size() == 0) {
      return constant(false);
    }
    return possible.low(0) == lanes.least() && possible.high(0) == lanes.greatest()
        ? constant(true)
        : new Leaf(field, lanes, possible);
  }

  /** A conjunction or a disjunction, flattened, with one leaf for each field. */
  static PackedCondition combine(boolean isAnd, List<PackedCondition> conditions) {
    Map<Object, PackedCondition> terms = new LinkedHashMap<>();
    for (PackedCondition condition : conditions) {
      List<PackedCondition> parts =
          isAnd
              ? condition.conjuncts()
              : condition instanceof Or or ? or.terms : List.of(condition);
      for (PackedCondition part : parts) {
        Object key = part instanceof Leaf leaf ? leaf.field : part;
        if (part instanceof Leaf leaf && terms.get(key) instanceof Leaf earlier) {
          ValueRanges both =
              isAnd ? leaf.values.intersection(earlier.values) : leaf.values.union(earlier.values);
          part = of(leaf.field, leaf.lanes, both);
        }
        if (isAnd ? part.isAlwaysFalse() : part.isAlwaysTrue()) {
          return part;
        }
        terms.put(key, part);
      }
    }
    List<PackedCondition> kept = List.copyOf(terms.values());
    return kept.size() == 1 ? kept.getFirst() : isAnd ? new And(kept) : new Or(kept);
  }

  /** Whether a field has one of some values. */
  static final class Leaf extends PackedCondition {
    final Field field;
    final Lanes lanes;
    final ValueRanges values;
    private LaneMatcher matcher;

    private Leaf(Field field, Lanes lanes, ValueRanges values) {
      this.field = field;
      this.lanes = lanes;
      this.values = values;
    }

    LaneMatcher matcher() {
      matcher = matcher == null ? new LaneMatcher(lanes, values) : matcher;
      return matcher;
    }

    @Override
    void keep(Rows rows, long[] bitmap, int words) {
      rows.keep(this, bitmap, words);
    }

    @Override
    void addLeavesTo(List<Leaf> leaves) {
      leaves.add(this);
    }
  }

  /** Adaptive ordering: the term that has dropped the largest share of its rows comes first. */
  private static final class And extends PackedCondition {
    private static final int CALLS_BETWEEN_SORTS = 32;

    private final List<PackedCondition> terms;
    private int calls;

    And(List<PackedCondition> terms) {
      this.terms = new ArrayList<>(terms);
    }

    @Override
    void keep(Rows rows, long[] bitmap, int words) {
      int count = Bitmaps.count(bitmap, words);
      for (int i = 0; i < terms.size() && count > 0; i++) {
        PackedCondition term = terms.get(i);
        term.tested += count;
        term.keep(rows, bitmap, words);
        count = Bitmaps.count(bitmap, words);
        term.passed += count;
      }
      if (calls++ % CALLS_BETWEEN_SORTS == 0) {
        terms.sort(Comparator.comparingDouble(term -> (double) term.passed / term.tested));
      }
    }

    @Override
    void addLeavesTo(List<Leaf> leaves) {
      terms.forEach(term -> term.addLeavesTo(leaves));
    }
  }

  /** Each term is tested on the rows that no earlier one has passed. */
  private static final class Or extends PackedCondition {
    private final List<PackedCondition> terms;

    Or(List<PackedCondition> terms) {
      this.terms = terms;
    }

    @Override
    void keep(Rows rows, long[] bitmap, int words) {
      long[] open = Arrays.copyOf(bitmap, words);
      long[] passing = new long[words];
      for (int i = 0; i < terms.size() && Bitmaps.count(open, words) > 0; i++) {
        System.arraycopy(open, 0, passing, 0, words);
        terms.get(i).keep(rows, passing, words);
        for (int word = 0; word < words; word++) {
          open[word] &= ~passing[word];
        }
      }
      for (int word = 0; word < words; word++) {
        bitmap[word] &= ~open[word];
      }
    }

    @Override
    void addLeavesTo(List<Leaf> leaves) {
      terms.forEach(term -> term.addLeavesTo(leaves));
    }
  }
}
