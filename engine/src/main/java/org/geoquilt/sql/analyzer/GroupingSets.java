package org.geoquilt.sql.analyzer;

import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.util.ImmutableBitSet;

/** A grouping with its sets as they were written. In Calcite's own, none may occur twice. */
public final class GroupingSets extends Aggregate {
  private final List<ImmutableBitSet> written;
  private final boolean computesKeys;

  GroupingSets(
      RelNode input,
      ImmutableBitSet keys,
      List<ImmutableBitSet> sets,
      List<AggregateCall> calls,
      boolean computesKeys) {
    super(
        input.getCluster(),
        input.getTraitSet(),
        List.of(),
        input,
        keys,
        ImmutableBitSet.ORDERING.sortedCopy(Set.copyOf(sets)),
        calls);
    written = List.copyOf(sets);
    this.computesKeys = computesKeys;
  }

  /**
   * Whether some key is more than a column. If none is, the projection below may be a subquery's,
   * whose columns are different keys however alike they are.
   */
  public boolean computesKeys() {
    return computesKeys;
  }

  public List<ImmutableBitSet> written() {
    return written;
  }

  /** Only the input ever changes, since no rule is run. */
  @Override
  public Aggregate copy(
      RelTraitSet traits,
      RelNode input,
      ImmutableBitSet keys,
      List<ImmutableBitSet> sets,
      List<AggregateCall> calls) {
    return new GroupingSets(input, keys, written, calls, computesKeys);
  }
}
