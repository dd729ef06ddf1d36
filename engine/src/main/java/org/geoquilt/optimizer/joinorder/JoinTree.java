package org.geoquilt.optimizer.joinorder;

import static org.geoquilt.optimizer.rule.SpatialCondition.between;
import static org.geoquilt.plan.PlanBuilder.union;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.joinorder.JoinGraph.Attachment;
import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Leakproof;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Values;
import org.geoquilt.runtime.Checkpoint;

/**
 * Greedy join ordering: grows a spanning tree of a {@link JoinGraph} from one root. Each side first
 * follows the edges that only it has, so chains are reduced from their far end; a condition that
 * closes a cycle becomes a residual. The cost is a guess at the rows that must leave their worker.
 */
final class JoinTree {
  record Planned(Plan plan, double cost) {}

  /**
   * One edge that a branch could follow next; the fewer rows it leaves, the sooner.
   *
   * @param isLate whether it might tell of hidden rows; see {@link #isLate}
   */
  private record Step(boolean isLate, double rowsPerProbe, String name, Runnable take) {}

  private static final double ANTI_JOIN_KEEPS = 0.9;

  private static final Values ONE_ROW = new Values(List.of(), new Batch(1, List.of()));

  private final JoinGraph graph;

  private final RemainingGraph unjoined;
  private double cost;

  JoinTree(JoinGraph graph) {
    this.graph = graph;

    unjoined = new RemainingGraph(graph);
  }

  Planned from(BaseRelation root) {
    JoinBranch trunk = grow(root, new BitSet(), 0);
    trunk.ownPairsAtReferencePoints();
    cost +=
        NetworkCost.ofRoot(
            root,
            graph.relations.stream()
                .filter(other -> !other.equals(root) && !unjoined.relations.contains(other))
                .filter(other -> other.geometry() != null)
                .mapToDouble(BaseRelation::storedRows)
                .max()
                .orElse(0));
    while (!unjoined.isEmpty()) {
      joinWithoutEdge(trunk);
      followEdges(trunk, new BitSet());
    }
    return new Planned(trunk.project(graph.outputs), cost);
  }

  /**
   * Starts a branch, and follows every edge that it can.
   *
   * @param outer the ids that the branches nearer the root have; their neighbours are left to them
   */
  private JoinBranch grow(BaseRelation anchor, BitSet outer, int depth) {
    unjoined.relations.remove(anchor);
    JoinBranch branch = new JoinBranch(anchor, depth);
    List<Expr> own = unjoined.takeConditionsOver(anchor.ids());
    List<SpatialCondition> windows =
        own.stream().flatMap(condition -> window(condition, anchor).stream()).toList();
    branch.filter(own.stream().filter(condition -> window(condition, anchor).isEmpty()).toList());
    for (SpatialCondition window : windows) {
      JoinSide constant =
          new JoinSide.BroadcastSide(
              ONE_ROW, new JoinOperand(window.side(), window.distance()), List.of());
      branch.spatialJoin(JoinKind.SEMI, window, constant, new BitSet(), List.of());
    }
    if (branch.hasSubjoin()) {
      followEdges(branch, outer);
    }
    return branch;
  }

  /** A condition between a table's column and a constant is a join with one row. */
  private static Optional<SpatialCondition> window(Expr condition, BaseRelation relation) {
    return SpatialCondition.of(condition).stream()
        .filter(
            spatial -> relation.stores(spatial.probe()) && spatial.side() instanceof Expr.Constant)
        .filter(
            spatial -> spatial.distance() == null || spatial.distance() instanceof Expr.Constant)
        .findFirst();
  }

  private void followEdges(JoinBranch branch, BitSet outer) {
    while (true) {
      BitSet here = branch.ids();
      branch.filter(unjoined.takeConditionsOver(here));
      Optional<Step> next =
          Stream.concat(
                  unjoined.relations.stream().flatMap(relation -> stepsTo(relation, branch, outer)),
                  unjoined.attachments.stream().flatMap(attachment -> stepsTo(attachment, branch)))
              .filter(step -> !step.isLate || outer.isEmpty())
              .min(
                  Comparator.comparing(Step::isLate)
                      .thenComparingDouble(Step::rowsPerProbe)
                      .thenComparing(Step::name));
      if (next.isEmpty()) {
        return;
      }
      next.get().take.run();
    }
  }

  /**
   * Beside hidden rows, an edge that is not leakproof first runs without the edges after it and
   * around it, which may be on the whole map. So the trunk follows it after all others.
   */
  private boolean isLate(
      SpatialCondition edge, List<Expr> conditions, JoinBranch branch, BitSet side) {
    if (!graph.hidesRows) {
      return false;
    }
    BitSet both = union(branch.ids(), side);
    return !Leakproof.is(edge.predicate(), edge.distance())
        || !(edge.probe() instanceof Expr.Input && edge.side() instanceof Expr.Input)
        || conditions.stream()
            .filter(term -> !term.equals(edge.condition()) && PlanBuilder.readsOnly(term, both))
            .anyMatch(term -> !PlanBuilder.readsOnly(term, side) && !Leakproof.is(term));
  }

  private Stream<Step> stepsTo(BaseRelation relation, JoinBranch branch, BitSet outer) {
    Checkpoint.pass();
    if (between(unjoined.conditions, outer, relation.ids()).findAny().isPresent()) {
      return Stream.empty();
    }
    return between(unjoined.conditions, branch.ids(), relation.ids())
        .sorted(
            Comparator.comparing((SpatialCondition condition) -> !relation.isIndexedFor(condition))
                .thenComparing(SpatialCondition::reach))
        .limit(1)
        .map(
            condition ->
                new Step(
                    isLate(condition, unjoined.conditions, branch, relation.ids()),
                    relation.matchesPerProbe(),
                    relation.name(),
                    () -> follow(branch, condition, relation, outer)));
  }

  private Stream<Step> stepsTo(Attachment attachment, JoinBranch branch) {
    double rowsPerProbe =
        switch (attachment.kind()) {
          case SEMI -> 0;
          case ANTI -> ANTI_JOIN_KEEPS;
          default -> Double.POSITIVE_INFINITY;
        };
    return between(attachment.conditions(), branch.ids(), attachment.ids())
        .filter(_ -> attachment.isReady(branch.ids()))
        .sorted(Comparator.comparing(SpatialCondition::reach))
        .limit(1)
        .map(
            condition ->
                new Step(
                    isLate(condition, attachment.conditions(), branch, attachment.ids()),
                    rowsPerProbe,
                    "",
                    () -> follow(branch, condition, attachment)));
  }

  private void follow(
      JoinBranch branch, SpatialCondition condition, BaseRelation relation, BitSet outer) {
    unjoined.conditions.remove(condition.condition());
    JoinBranch far =
        grow(relation, union(outer, branch.ids()), branch.depthOf(condition, relation));
    BitSet both = union(branch.ids(), far.ids());
    List<Expr> residual = unjoined.takeConditionsOver(both);
    BitSet payload = unjoined.stillRead(residual, far.ids());
    JoinSide side;
    if (relation.isIndexedFor(condition)
        && !SpatialJoinStrategySelector.prefersBroadcast(branch.anchor, condition, relation)) {
      side = far.asIndexedSide(graph.columns(payload));
      cost += NetworkCost.ofSearch(branch.anchor, condition, relation);
    } else {
      side = far.asBroadcastSide(condition, graph.columns(payload));
      cost += NetworkCost.ofBroadcast(far.rows);
    }
    branch.spatialJoin(JoinKind.INNER, condition, side, payload, residual);
    branch.rows = Math.max(branch.rows, far.rows);
  }

  private void follow(JoinBranch branch, SpatialCondition condition, Attachment attachment) {
    unjoined.attachments.remove(attachment);
    List<Expr> residual = new ArrayList<>(attachment.conditions());
    residual.remove(condition.condition());
    BitSet payload = unjoined.stillRead(residual, attachment.ids());
    List<Expr> sent = new ArrayList<>(graph.columns(payload));
    JoinOperand operand = condition.appendOperand(attachment.ids(), sent);
    sent.replaceAll(column -> column.renumber(id -> id - attachment.firstId()));
    Plan rows = PlanBuilder.project(attachment.plan(), sent);
    JoinSide side =
        condition.hasDistanceFrom(attachment.ids())
            ? null
            : indexedSide(rows, payload.cardinality(), branch, condition);
    if (side == null) {
      List<Expr> outputs = PlanBuilder.columns(rows.types().subList(0, payload.cardinality()), 0);
      side = new JoinSide.BroadcastSide(graph.reorder.apply(rows), operand, outputs);
      cost += NetworkCost.ofBroadcast(graph.estimates.rows(rows));
    }
    branch.spatialJoin(attachment.kind(), condition, side, payload, residual);
  }

  /** The rows as a tree of edges from the table that their geometry is stored by; else null. */
  private JoinSide indexedSide(
      Plan rows, int geometryColumn, JoinBranch branch, SpatialCondition condition) {
    JoinGraph inner = new JoinGraph(rows, graph.estimates, graph.reorder);
    for (BaseRelation anchor : inner.relations) {
      if (anchor.isTiledBy(inner.outputs.get(geometryColumn))) {
        JoinTree tree = new JoinTree(inner);
        int depth = Math.min(JoinBranch.DEEPEST, branch.depthOf(condition, anchor));
        JoinBranch far = tree.grow(anchor, new BitSet(), depth);
        if (tree.unjoined.isEmpty()
            && !SpatialJoinStrategySelector.prefersBroadcast(branch.anchor, condition, anchor)) {
          cost += tree.cost + NetworkCost.ofSearch(branch.anchor, condition, anchor);
          return far.asIndexedSide(inner.outputs.subList(0, geometryColumn));
        }
      }
    }
    return null;
  }

  /** Joins by equality or, failing that, by comparing every pair. */
  private void joinWithoutEdge(JoinBranch trunk) {
    Optional<Attachment> ready =
        unjoined.attachments.stream()
            .filter(attachment -> attachment.isReady(trunk.ids()))
            .findFirst();
    if (ready.isPresent()) {
      Attachment attachment = ready.get();
      unjoined.attachments.remove(attachment);
      cost += NetworkCost.ofBroadcast(graph.estimates.rows(attachment.plan()));
      join(
          trunk,
          attachment.kind(),
          graph.reorder.apply(attachment.plan()),
          attachment.ids(),
          attachment.conditions());
      return;
    }
    joinBranch(trunk, growFar(trunk));
  }

  private JoinBranch growFar(JoinBranch trunk) {
    BitSet here = trunk.ids();
    List<BaseRelation> next = unjoined.nextWithoutEdge(here);
    JoinBranch far = grow(next.getFirst(), here, 0);
    for (BaseRelation relation : next) {
      if (unjoined.relations.contains(relation)) {
        joinBranch(far, grow(relation, union(here, far.ids()), 0));
      }
    }
    return far;
  }

  /** By a spatial condition if there is one, and otherwise by whatever there is. */
  private void joinBranch(JoinBranch trunk, JoinBranch far) {
    BitSet both = union(trunk.ids(), far.ids());
    List<Expr> on = unjoined.takeConditionsOver(both);
    Optional<SpatialCondition> spatial = between(on, trunk.ids(), far.ids()).findFirst();
    boolean connected =
        JoinCondition.among(on).anyMatch(join -> join.leads(trunk.ids(), far.ids()));
    // A spatial exchange sends and indexes a shape once for each of the branch's rows that has it.
    double sent = spatial.isPresent() ? far.rows : far.anchor.rows();
    cost += NetworkCost.ofBroadcast(sent) * (connected ? 1 : trunk.anchor.rows());
    if (spatial.isPresent()) {
      List<Expr> residual =
          on.stream().filter(other -> !other.equals(spatial.get().condition())).toList();
      BitSet payload = unjoined.stillRead(residual, far.ids());
      trunk.spatialJoin(
          JoinKind.INNER,
          spatial.get(),
          far.asBroadcastSide(spatial.get(), graph.columns(payload)),
          payload,
          residual);
    } else {
      far.narrow(unjoined.stillRead(on, far.ids()), graph);
      cost += connected ? 0 : NetworkCost.ofHolding(far.rows * graph.rowBytes(far.ids()));
      join(trunk, JoinKind.INNER, far.plan(), far.ids(), on);
    }
  }

  private void join(JoinBranch trunk, JoinKind kind, Plan right, BitSet rightIds, List<Expr> on) {
    trunk.narrow(unjoined.stillRead(on, trunk.ids()), graph);
    trunk.extend(
        new Join(kind, trunk.plan(), right, trunk.bind(Expr.and(on), rightIds)), kind, rightIds);
  }
}
