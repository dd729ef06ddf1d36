package org.geoquilt.join.planning;

import static org.geoquilt.join.planning.Plans.readsOnly;
import static org.geoquilt.join.planning.Plans.union;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.expression.Expr;
import org.geoquilt.join.planning.JoinGraph.Attachment;

/** The parts of a {@link JoinGraph} that a {@link JoinTree} has not taken yet. */
final class Unjoined {
  final List<Relation> relations;
  final List<Attachment> attachments;
  final List<Expr> conditions;

  private final List<Expr> outputs;

  Unjoined(JoinGraph graph) {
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
    return Plans.extract(conditions, condition -> readsOnly(condition, ids));
  }

  /** Those of the ids that these conditions read, or anything that is still to come. */
  BitSet stillRead(List<Expr> now, BitSet ids) {
    BitSet read = union(Plans.inputs(now), union(Plans.inputs(conditions), Plans.inputs(outputs)));
    attachments.forEach(attachment -> read.or(Plans.inputs(attachment.conditions())));
    read.and(ids);
    return read;
  }

  /** The far end of a bridge from these ids, largest first, or else the least harmful relation. */
  List<Relation> nextWithoutLink(BitSet here) {
    BitSet free = new BitSet();
    relations.forEach(relation -> free.or(relation.ids()));
    return Bridge.among(conditions)
        .filter(bridge -> bridge.leads(here, free))
        .map(this::farEnd)
        .min(
            Comparator.<List<Relation>>comparingInt(List::size)
                .thenComparingDouble(far -> far.getFirst().rows()))
        .orElseGet(() -> List.of(leastHarmful(here)));
  }

  private List<Relation> farEnd(Bridge bridge) {
    return relations.stream()
        .filter(each -> each.ids().intersects(bridge.far()))
        .sorted(Comparator.comparingDouble(each -> -each.rows()))
        .toList();
  }

  private Relation leastHarmful(BitSet here) {
    return Collections.min(
        relations,
        Comparator.comparing(
                (Relation next) ->
                    Bridge.among(conditions)
                        .noneMatch(bridge -> bridge.wantsTogether(here, next.ids())))
            .thenComparing(next -> !isConnected(here, next))
            .thenComparingDouble(Relation::rows));
  }

  private boolean isConnected(BitSet here, Relation relation) {
    BitSet both = union(here, relation.ids());
    return conditions.stream()
        .anyMatch(condition -> readsOnly(condition, both) && !readsOnly(condition, relation.ids()));
  }
}
