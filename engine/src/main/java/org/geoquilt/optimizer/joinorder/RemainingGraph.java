package org.geoquilt.optimizer.joinorder;

import static org.geoquilt.plan.PlanBuilder.readsOnly;
import static org.geoquilt.plan.PlanBuilder.union;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.joinorder.JoinGraph.Attachment;
import org.geoquilt.plan.PlanBuilder;

/** The parts of a {@link JoinGraph} that a {@link JoinTree} has not taken yet. */
final class RemainingGraph {
  final List<BaseRelation> relations;
  final List<Attachment> attachments;
  final List<Expr> conditions;

  private final List<Expr> outputs;

  RemainingGraph(JoinGraph graph) {
    relations = new ArrayList<>(graph.relations);
    attachments = new ArrayList<>(graph.attachments);
    conditions = new ArrayList<>(graph.conditions);
    outputs = graph.outputs;
  }

  boolean isEmpty() {
    return relations.isEmpty() && attachments.isEmpty();
  }

  /** Removes the conditions that read only these ids, and returns them. */
  List<Expr> takeConditionsOver(BitSet ids) {
    return PlanBuilder.extract(conditions, condition -> readsOnly(condition, ids));
  }

  /** Those of the ids that these conditions read, or anything that is still to come. */
  BitSet stillRead(List<Expr> now, BitSet ids) {
    BitSet read =
        union(
            PlanBuilder.inputs(now),
            union(PlanBuilder.inputs(conditions), PlanBuilder.inputs(outputs)));
    attachments.forEach(attachment -> read.or(PlanBuilder.inputs(attachment.conditions())));
    read.and(ids);
    return read;
  }

  /**
   * The far end of a join condition from these ids, largest first, or else the least harmful
   * relation.
   */
  List<BaseRelation> nextWithoutEdge(BitSet here) {
    BitSet free = new BitSet();
    relations.forEach(relation -> free.or(relation.ids()));
    return JoinCondition.among(conditions)
        .filter(join -> join.leads(here, free))
        .map(this::farEnd)
        .min(
            Comparator.<List<BaseRelation>>comparingInt(List::size)
                .thenComparingDouble(far -> far.getFirst().rows()))
        .orElseGet(() -> List.of(leastHarmful(here)));
  }

  private List<BaseRelation> farEnd(JoinCondition join) {
    return relations.stream()
        .filter(each -> each.ids().intersects(join.far()))
        .sorted(Comparator.comparingDouble(each -> -each.rows()))
        .toList();
  }

  private BaseRelation leastHarmful(BitSet here) {
    return Collections.min(
        relations,
        Comparator.comparing(
                (BaseRelation next) ->
                    JoinCondition.among(conditions)
                        .noneMatch(join -> join.wantsTogether(here, next.ids())))
            .thenComparing(next -> !isConnected(here, next))
            .thenComparingDouble(BaseRelation::rows));
  }

  private boolean isConnected(BitSet here, BaseRelation relation) {
    BitSet both = union(here, relation.ids());
    return conditions.stream()
        .anyMatch(condition -> readsOnly(condition, both) && !readsOnly(condition, relation.ids()));
  }
}
