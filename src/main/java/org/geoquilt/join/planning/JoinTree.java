package org.geoquilt.join.planning;

import static org.geoquilt.join.planning.Plans.extract;
import static org.geoquilt.join.planning.Plans.readsOnly;
import static org.geoquilt.join.planning.SpatialCondition.between;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.data.Batch;
import org.geoquilt.expression.Checkpoint;
import org.geoquilt.expression.Expr;
import org.geoquilt.join.planning.JoinGraph.Attachment;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Link;
import org.geoquilt.plan.Operand;
import org.geoquilt.plan.Partner;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Values;

/**
 * Grows a spanning tree of a {@link JoinGraph} from one root. Each partner first follows the links
 * that only it has, so chains are reduced from their far end; a condition that closes a cycle
 * becomes a residual. The cost is a guess at the rows that must leave their worker.
 */
final class JoinTree {
  record Planned(Plan plan, double cost) {}

  /** One link that a branch could follow next; the fewer rows it leaves, the sooner. */
  private record Step(double rowsPerProbe, String name, Runnable take) {}

  private static final double ANTI_JOIN_KEEPS = 0.9;

  private static final Values ONE_ROW = new Values(List.of(), new Batch(1, List.of()));

  private final JoinGraph graph;
  private final JoinPlanner planner;
  private final List<Relation> relations;
  private final List<Attachment> attachments;
  private final List<Expr> conditions;
  private double cost;

  JoinTree(JoinGraph graph, JoinPlanner planner) {
    this.graph = graph;
    this.planner = planner;
    relations = new ArrayList<>(graph.relations);
    attachments = new ArrayList<>(graph.attachments);
    conditions = new ArrayList<>(graph.conditions);
  }

  Planned from(Relation root) {
    Branch trunk = grow(root, new BitSet(), 0);
    trunk.ownPairsAtReferencePoints();
    while (!relations.isEmpty() || !attachments.isEmpty()) {
      joinWithoutLink(trunk);
      followLinks(trunk, new BitSet());
    }
    return new Planned(trunk.project(graph.outputs), cost);
  }

  /**
   * Starts a branch, and follows every link that it can.
   *
   * @param outer the ids that the branches nearer the root have; their neighbours are left to them
   */
  private Branch grow(Relation anchor, BitSet outer, int depth) {
    relations.remove(anchor);
    Branch branch = new Branch(anchor, depth);
    List<Expr> own = extract(conditions, condition -> readsOnly(condition, anchor.ids()));
    List<SpatialCondition> windows =
        own.stream().flatMap(condition -> window(condition, anchor).stream()).toList();
    branch.filter(own.stream().filter(condition -> window(condition, anchor).isEmpty()).toList());
    for (SpatialCondition window : windows) {
      Partner constant =
          new Partner.Computed(
              ONE_ROW, new Operand(window.partner(), window.distance()), List.of());
      link(branch, JoinKind.SEMI, window, constant, new BitSet(), List.of());
    }
    if (branch.followsLinks()) {
      followLinks(branch, outer);
    }
    return branch;
  }

  /** A condition between a table's tiled column and a constant is a join with one row. */
  private static Optional<SpatialCondition> window(Expr condition, Relation relation) {
    return SpatialCondition.of(condition).stream()
        .filter(
            spatial ->
                relation.isTiledBy(spatial.probe()) && spatial.partner() instanceof Expr.Constant)
        .filter(
            spatial -> spatial.distance() == null || spatial.distance() instanceof Expr.Constant)
        .findFirst();
  }

  private void followLinks(Branch branch, BitSet outer) {
    while (true) {
      BitSet here = branch.ids();
      branch.filter(extract(conditions, condition -> readsOnly(condition, here)));
      Optional<Step> next =
          Stream.concat(
                  relations.stream().flatMap(relation -> stepsTo(relation, branch, outer)),
                  attachments.stream().flatMap(attachment -> stepsTo(attachment, branch)))
              .min(Comparator.comparingDouble(Step::rowsPerProbe).thenComparing(Step::name));
      if (next.isEmpty()) {
        return;
      }
      next.get().take.run();
    }
  }

  private Stream<Step> stepsTo(Relation relation, Branch branch, BitSet outer) {
    Checkpoint.pass();
    if (between(conditions, outer, relation.ids()).findAny().isPresent()) {
      return Stream.empty();
    }
    return between(conditions, branch.ids(), relation.ids())
        .sorted(
            Comparator.comparing(
                    (SpatialCondition condition) -> !condition.searchesStored(relation))
                .thenComparing(SpatialCondition::reach))
        .limit(1)
        .map(
            condition ->
                new Step(
                    relation.cover(),
                    relation.name(),
                    () -> follow(branch, condition, relation, outer)));
  }

  private Stream<Step> stepsTo(Attachment attachment, Branch branch) {
    double rowsPerProbe =
        switch (attachment.kind()) {
          case SEMI -> 0;
          case ANTI -> ANTI_JOIN_KEEPS;
          default -> Double.POSITIVE_INFINITY;
        };
    return between(attachment.conditions(), branch.ids(), attachment.ids())
        .filter(_ -> isReady(attachment, branch))
        .sorted(Comparator.comparing(SpatialCondition::reach))
        .limit(1)
        .map(condition -> new Step(rowsPerProbe, "", () -> follow(branch, condition, attachment)));
  }

  private static boolean isReady(Attachment attachment, Branch branch) {
    return readsOnly(Expr.and(attachment.conditions()), union(branch.ids(), attachment.ids()));
  }

  private void follow(Branch branch, SpatialCondition condition, Relation relation, BitSet outer) {
    conditions.remove(condition.condition());
    Branch far = grow(relation, union(outer, branch.ids()), branch.depthOf(condition, relation));
    BitSet both = union(branch.ids(), far.ids());
    List<Expr> residual = extract(conditions, other -> readsOnly(other, both));
    BitSet payload = stillRead(residual, far.ids());
    Partner partner;
    if (condition.searchesStored(relation)
        && !Costs.favourBroadcast(branch.anchor, condition, relation)) {
      partner = far.asPartner(columns(payload));
      cost += Costs.ofSearch(branch.anchor, condition, relation);
    } else {
      partner = computed(far, condition, payload);
      cost += Costs.ofBroadcast(relation.rows());
    }
    link(branch, JoinKind.INNER, condition, partner, payload, residual);
  }

  private Partner computed(Branch far, SpatialCondition condition, BitSet payload) {
    List<Expr> sent = new ArrayList<>(columns(payload));
    Operand operand = append(condition, far.ids(), sent);
    Plan rows = far.project(sent);
    return new Partner.Computed(
        rows, operand, Plans.columns(rows.types().subList(0, payload.cardinality()), 0));
  }

  private void follow(Branch branch, SpatialCondition condition, Attachment attachment) {
    attachments.remove(attachment);
    List<Expr> residual = new ArrayList<>(attachment.conditions());
    residual.remove(condition.condition());
    BitSet payload = stillRead(residual, attachment.ids());
    List<Expr> sent = new ArrayList<>(columns(payload));
    Operand operand = append(condition, attachment.ids(), sent);
    sent.replaceAll(column -> column.renumber(id -> id - attachment.firstId()));
    Plan rows = Plans.project(attachment.plan(), sent);
    Partner partner =
        condition.hasDistanceFrom(attachment.ids())
            ? null
            : storedPartner(rows, payload.cardinality(), branch, condition);
    if (partner == null) {
      List<Expr> outputs = Plans.columns(rows.types().subList(0, payload.cardinality()), 0);
      partner = new Partner.Computed(planner.order(rows), operand, outputs);
      cost += Costs.ofBroadcast(planner.estimates.rows(rows));
    }
    link(branch, attachment.kind(), condition, partner, payload, residual);
  }

  /** The rows as a tree of links from the table that their geometry is stored by; else null. */
  private Partner storedPartner(
      Plan rows, int geometryColumn, Branch branch, SpatialCondition condition) {
    JoinGraph inner = new JoinGraph(rows, planner);
    for (Relation anchor : inner.relations) {
      if (anchor.isTiledBy(inner.outputs.get(geometryColumn))) {
        JoinTree tree = new JoinTree(inner, planner);
        int depth = Math.min(Branch.DEEPEST, branch.depthOf(condition, anchor));
        Branch far = tree.grow(anchor, new BitSet(), depth);
        if (tree.relations.isEmpty()
            && tree.attachments.isEmpty()
            && !Costs.favourBroadcast(branch.anchor, condition, anchor)) {
          cost += tree.cost + Costs.ofSearch(branch.anchor, condition, anchor);
          return far.asPartner(inner.outputs.subList(0, geometryColumn));
        }
      }
    }
    return null;
  }

  /** Appends what a computed partner gives to the predicate to its columns, and refers to them. */
  private static Operand append(SpatialCondition condition, BitSet partner, List<Expr> columns) {
    Expr geometry = new Expr.Input(columns.size(), condition.partner().type());
    columns.add(condition.partner());
    if (!condition.hasDistanceFrom(partner)) {
      return new Operand(
          geometry, condition.distance() instanceof Expr.Constant ? condition.distance() : null);
    }
    columns.add(condition.distanceFrom(partner));
    return new Operand(geometry, new Expr.Input(columns.size() - 1, condition.distance().type()));
  }

  private static void link(
      Branch branch,
      JoinKind kind,
      SpatialCondition condition,
      Partner partner,
      BitSet payload,
      List<Expr> residual) {
    boolean partnerWidens =
        partner instanceof Partner.Computed computed && computed.operand().distance() != null;
    Operand probe =
        new Operand(
            branch.bind(condition.probe()),
            branch.bind(
                partnerWidens ? condition.distanceFrom(branch.ids()) : condition.distance()));
    Link link =
        new Link(
            kind,
            probe,
            condition.predicate(),
            partner,
            branch.bind(Expr.and(residual), payload),
            false);
    branch.extend(new SpatialJoin(branch.plan(), link), kind, payload);
  }

  /** Joins by equality or, failing that, by comparing every pair. */
  private void joinWithoutLink(Branch trunk) {
    Optional<Attachment> ready =
        attachments.stream().filter(attachment -> isReady(attachment, trunk)).findFirst();
    if (ready.isPresent()) {
      Attachment attachment = ready.get();
      attachments.remove(attachment);
      cost += Costs.ofBroadcast(planner.estimates.rows(attachment.plan()));
      join(
          trunk,
          attachment.kind(),
          planner.order(attachment.plan()),
          attachment.ids(),
          attachment.conditions());
      return;
    }
    joinBranch(trunk, growFar(trunk));
  }

  /** The far end of a bridge from the trunk, or else the relation that does the least harm. */
  private Branch growFar(Branch trunk) {
    BitSet here = trunk.ids();
    BitSet free = new BitSet();
    relations.forEach(relation -> free.or(relation.ids()));
    List<Relation> next =
        Bridge.among(conditions)
            .filter(bridge -> bridge.leads(here, free))
            .map(
                bridge ->
                    relations.stream()
                        .filter(each -> each.ids().intersects(bridge.far()))
                        .sorted(Comparator.comparingDouble(each -> -each.rows()))
                        .toList())
            .min(
                Comparator.<List<Relation>>comparingInt(List::size)
                    .thenComparingDouble(far -> far.getFirst().rows()))
            .orElseGet(() -> List.of(leastHarmful(here)));
    Branch far = grow(next.getFirst(), here, 0);
    for (Relation relation : next) {
      if (relations.contains(relation)) {
        joinBranch(far, grow(relation, union(here, far.ids()), 0));
      }
    }
    return far;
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

  /** By a spatial condition if there is one, and otherwise by whatever there is. */
  private void joinBranch(Branch trunk, Branch far) {
    BitSet both = union(trunk.ids(), far.ids());
    List<Expr> on = extract(conditions, condition -> readsOnly(condition, both));
    Optional<SpatialCondition> spatial = between(on, trunk.ids(), far.ids()).findFirst();
    boolean bridged = Bridge.among(on).anyMatch(bridge -> bridge.leads(trunk.ids(), far.ids()));
    cost += Costs.ofBroadcast(far.anchor.rows()) * (bridged ? 1 : trunk.anchor.rows());
    if (spatial.isPresent()) {
      List<Expr> residual =
          on.stream().filter(other -> !other.equals(spatial.get().condition())).toList();
      BitSet payload = stillRead(residual, far.ids());
      link(
          trunk,
          JoinKind.INNER,
          spatial.get(),
          computed(far, spatial.get(), payload),
          payload,
          residual);
    } else {
      far.narrow(stillRead(on, far.ids()), graph.types);
      join(trunk, JoinKind.INNER, far.plan(), far.ids(), on);
    }
  }

  private void join(Branch trunk, JoinKind kind, Plan right, BitSet rightIds, List<Expr> on) {
    trunk.narrow(stillRead(on, trunk.ids()), graph.types);
    trunk.extend(
        new Join(kind, trunk.plan(), right, trunk.bind(Expr.and(on), rightIds)), kind, rightIds);
  }

  private boolean isConnected(BitSet here, Relation relation) {
    BitSet both = union(here, relation.ids());
    return conditions.stream()
        .anyMatch(condition -> readsOnly(condition, both) && !readsOnly(condition, relation.ids()));
  }

  /** Those of the ids that these conditions read, or anything that is still to come. */
  private BitSet stillRead(List<Expr> now, BitSet ids) {
    BitSet read =
        union(Plans.inputs(now), union(Plans.inputs(conditions), Plans.inputs(graph.outputs)));
    attachments.forEach(attachment -> read.or(Plans.inputs(attachment.conditions())));
    read.and(ids);
    return read;
  }

  private List<Expr> columns(BitSet ids) {
    return ids.stream().<Expr>mapToObj(id -> new Expr.Input(id, graph.types.get(id))).toList();
  }

  private static BitSet union(BitSet some, BitSet others) {
    BitSet both = (BitSet) some.clone();
    both.or(others);
    return both;
  }
}
