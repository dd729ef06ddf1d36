package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;

/**
 * Says which columns of a plan the inner joins above it connect through other tables. In {@code
 * FROM a, b, leg WHERE a.id = leg.start AND b.id = leg.stop}, the join of {@code a} and {@code b}
 * only seems to have all pairs, since the joins will be reordered.
 *
 * @param groups each has columns that are connected to each other
 */
record Detours(List<BitSet> groups) {
  static final Detours NONE = new Detours(List.of());

  boolean connectSidesOf(Join join) {
    int width = PlanBuilder.width(join.left());
    return groups.stream()
        .anyMatch(group -> !group.get(0, width).isEmpty() && group.length() > width);
  }

  Detours below(Project project) {
    return new Detours(
        groups.stream()
            .map(
                group ->
                    PlanBuilder.inputs(
                        group.stream().mapToObj(project.expressions()::get).toList()))
            .toList());
  }

  /**
   * Returns those of the join's side that has this range of columns. All that reaches the other
   * side is connected through it.
   *
   * @param searched the columns that the join's keys and spatial conditions read
   */
  Detours ofSide(int start, int end, BitSet searched) {
    BitSet throughOther = searched.get(start, end);
    List<BitSet> own = new ArrayList<>(List.of(throughOther));
    for (BitSet group : groups) {
      BitSet here = group.get(start, end);
      if (here.cardinality() < group.cardinality()) {
        throughOther.or(here);
      } else {
        own.add(here);
      }
    }
    return new Detours(own);
  }
}
