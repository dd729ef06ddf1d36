package org.geoquilt.optimizer.joinorder;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;

/** A plan that grows from one relation, and the graph's id of each of its columns. */
final class JoinBranch {
  /** The greatest {@link #depth} at which a small table follows edges of its own. */
  static final int DEEPEST = 1;

  private static final double SMALL_TABLE_ROWS = 5_000;

  final BaseRelation anchor;

  /** How many workers, each asked by the one before, may be waiting for this branch's rows. */
  final int depth;

  private final List<Integer> layout = new ArrayList<>();
  private Plan plan;

  /** It is taken to have as many rows as the largest of the relations that it has joined. */
  double rows;

  JoinBranch(BaseRelation anchor, int depth) {
    this.anchor = anchor;
    this.depth = depth;
    plan = anchor.plan();
    rows = anchor.rows();
    anchor.ids().stream().forEach(layout::add);
  }

  /**
   * Each worker that answers for a branch asks its own neighbours, so tasks multiply with depth.
   * For a small table they would be all of the cost, so it leaves its edges to the branch before
   * it, which probes with the table's shapes.
   */
  boolean hasSubjoin() {
    return depth <= DEEPEST || anchor.storedRows() > SMALL_TABLE_ROWS;
  }

  /** The depth of an indexed side. Points find the shapes that they touch without asking. */
  int depthOf(SpatialCondition condition, BaseRelation side) {
    boolean local =
        condition.reach() == Reach.INTERSECTION
            && anchor.isPoints()
            && anchor.isTiledBy(condition.probe())
            && !side.isPoints();
    return local ? depth : depth + 1;
  }

  BitSet ids() {
    BitSet ids = new BitSet();
    layout.forEach(ids::set);
    return ids;
  }

  /** The expression over this plan's columns; null stays null. */
  Expr bind(Expr expression) {
    return bind(expression, new BitSet());
  }

  /** The same, for a join with a side that has these ids as its columns. */
  Expr bind(Expr expression, BitSet side) {
    return expression == null
        ? null
        : expression.renumber(
            id ->
                side.get(id) ? layout.size() + side.get(0, id).cardinality() : layout.indexOf(id));
  }

  void filter(List<Expr> conditions) {
    List<Expr> bound = new ArrayList<>(conditions.stream().map(this::bind).toList());
    if (plan instanceof Scan scan) {
      bound.addFirst(scan.filter());
      plan = new Scan(scan.table(), scan.name(), scan.columns(), scan.types(), Expr.and(bound));
    } else {
      plan = PlanBuilder.filter(plan, bound);
    }
  }

  Plan plan() {
    return plan;
  }

  /**
   * Continues with a join of this plan, which adds the columns of these ids unless it only tests.
   */
  void extend(Plan join, JoinKind kind, BitSet side) {
    plan = join;
    if (kind.outputsRight()) {
      side.stream().forEach(layout::add);
    }
  }

  /** Continues with an edge to a side, whose outputs have the ids of the payload. */
  void spatialJoin(
      JoinKind kind,
      SpatialCondition condition,
      JoinSide side,
      BitSet payload,
      List<Expr> residual) {
    boolean sideWidens =
        side instanceof JoinSide.BroadcastSide broadcast && broadcast.operand().distance() != null;
    Expr distance = sideWidens ? condition.distanceFrom(ids()) : condition.distance();
    JoinOperand probe = new JoinOperand(bind(condition.probe()), bind(distance));
    JoinEdge edge =
        new JoinEdge(
            kind,
            probe,
            condition.predicate(),
            side,
            bind(Expr.and(residual), payload),
            JoinStrategy.REMOTE_PROBE);
    JoinStrategy strategy = SpatialJoinStrategySelector.choose(anchor, plan, edge);
    extend(new SpatialJoin(plan, edge.withStrategy(strategy)), kind, payload);
  }

  /** Keeps the columns of these ids, in the order of the ids. */
  void narrow(BitSet ids, JoinGraph graph) {
    plan = project(graph.columns(ids));
    layout.clear();
    ids.stream().forEach(layout::add);
  }

  Plan project(List<Expr> outputs) {
    return PlanBuilder.project(plan, outputs.stream().map(this::bind).toList());
  }

  /** As a broadcast side, whose rows are computed first and sent to the probes. */
  JoinSide.BroadcastSide asBroadcastSide(SpatialCondition condition, List<Expr> outputs) {
    List<Expr> sent = new ArrayList<>(outputs);
    JoinOperand operand = condition.appendOperand(ids(), sent);
    Plan rows = project(sent);
    return new JoinSide.BroadcastSide(
        rows, operand, PlanBuilder.columns(rows.types().subList(0, outputs.size()), 0));
  }

  /**
   * As an indexed side, for a branch that is a stored table with only edges and filters after it.
   */
  JoinSide.IndexedSide asIndexedSide(List<Expr> outputs) {
    List<JoinEdge> edges = new ArrayList<>();
    List<Expr> filters = new ArrayList<>();
    Plan below = plan;
    while (!(below instanceof Scan scan)) {
      if (below instanceof Filter filter) {
        filters.addFirst(filter.condition());
      } else {
        edges.addFirst(((SpatialJoin) below).edge());
      }
      below = below.inputs().getFirst();
    }
    return new JoinSide.IndexedSide(
        scan,
        anchor.geometry(),
        edges,
        Expr.and(filters),
        outputs.stream().map(this::bind).toList(),
        JoinSide.MaterializedSubjoin.NONE,
        JoinSide.LongEdgedRows.UNKNOWN);
  }

  /** For the root, once it has followed its edges. */
  void ownPairsAtReferencePoints() {
    plan = SpatialJoinStrategySelector.withReferencePoints(anchor, plan);
  }
}
