package org.geoquilt.optimizer.joinorder;

import static org.geoquilt.plan.PlanBuilder.concat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;

/**
 * A join graph: joins, filters and projections with their order forgotten. Every column has an
 * <em>id</em>, and all the expressions here read ids.
 */
final class JoinGraph {
  /**
   * The right side of a LEFT, SEMI or ANTI join. It may be joined as soon as the other columns that
   * its conditions read are there, since such a join commutes with inner joins of its left side.
   */
  record Attachment(JoinKind kind, Plan plan, int firstId, List<Expr> conditions) {
    BitSet ids() {
      return PlanBuilder.range(firstId, firstId + plan.types().size());
    }

    /** Whether it may be joined to rows that have these ids. */
    boolean isReady(BitSet here) {
      return PlanBuilder.readsOnly(Expr.and(conditions), PlanBuilder.union(here, ids()));
    }
  }

  final List<Type> types = new ArrayList<>();
  final List<BaseRelation> relations = new ArrayList<>();
  final List<Attachment> attachments = new ArrayList<>();
  final List<Expr> conditions = new ArrayList<>();
  final List<Expr> outputs;

  final CardinalityEstimator estimates;

  /** Whether any of its tables {@linkplain Scan#hidesRows hides rows}. */
  final boolean hidesRows;

  /** Orders the joins of a plan that this graph does not absorb. */
  final UnaryOperator<Plan> reorder;

  JoinGraph(Plan plan, CardinalityEstimator estimates, UnaryOperator<Plan> reorder) {
    this.estimates = estimates;
    this.reorder = reorder;
    hidesRows = Scan.allIn(plan).anyMatch(Scan::hidesRows);
    outputs = isPinned(plan) ? addJoin((Join) plan, this::addLeaf) : add(plan);
  }

  /** Whether a graph takes this node apart, instead of making it a leaf. */
  static boolean absorbs(Plan plan) {
    return Determinism.canMerge(plan)
        && (plan instanceof Scan
            || plan instanceof Filter
            || plan instanceof Project
            || followsLeft(plan));
  }

  /**
   * Whether this is a join whose condition must see the very pairs of its two sides. It can be only
   * the top of a graph, and its left side is then a leaf.
   */
  static boolean isPinned(Plan plan) {
    return followsLeft(plan) && !Determinism.canMerge(plan);
  }

  private static boolean followsLeft(Plan plan) {
    return plan instanceof Join join
        && join.kind() != JoinKind.RIGHT
        && join.kind() != JoinKind.FULL;
  }

  /** References to the columns of these ids, in the order of the ids. */
  List<Expr> columns(BitSet ids) {
    return ids.stream().<Expr>mapToObj(id -> new Expr.Input(id, types.get(id))).toList();
  }

  /** The mean size of a row with the relations' columns of these ids. */
  double rowBytes(BitSet ids) {
    return relations.stream()
        .flatMapToDouble(
            relation ->
                relation.ids().stream()
                    .filter(ids::get)
                    .mapToDouble(id -> estimates.bytes(relation.plan(), id - relation.firstId())))
        .sum();
  }

  /** Adds a plan, and returns its columns. */
  private List<Expr> add(Plan plan) {
    if (!absorbs(plan)) {
      return addLeaf(plan);
    }
    return switch (plan) {
      case Scan scan -> addTable(scan);
      case Filter filter -> where(add(filter.input()), filter.condition(), conditions);
      case Project project -> {
        List<Expr> input = add(project.input());
        yield project.expressions().stream()
            .map(output -> PlanBuilder.through(input, output))
            .toList();
      }
      default -> addJoin((Join) plan, this::add);
    };
  }

  private List<Expr> addLeaf(Plan plan) {
    double rows = estimates.rows(plan);
    relations.add(new BaseRelation(reorder.apply(plan), "", types.size(), null, rows, rows));
    return newColumns(plan.types());
  }

  private List<Expr> addJoin(Join join, Function<Plan, List<Expr>> addLeft) {
    List<Expr> left = addLeft.apply(join.left());
    if (join.kind() == JoinKind.INNER) {
      return where(concat(left, add(join.right())), join.condition(), conditions);
    }
    Attachment attachment =
        new Attachment(join.kind(), join.right(), types.size(), new ArrayList<>());
    attachments.add(attachment);
    List<Expr> both =
        where(
            concat(left, newColumns(join.right().types())),
            join.condition(),
            attachment.conditions);
    return join.kind().outputsRight() ? both : left;
  }

  private List<Expr> addTable(Scan scan) {
    Table table = estimates.table(scan);
    int tiled = Scan.placing(table.columns());
    List<Integer> columns = new ArrayList<>(scan.columns());
    List<Type> columnTypes = new ArrayList<>(scan.types());
    boolean spatial = tiled != -1 && columns.contains(tiled);
    if (spatial) {
      int position = columns.indexOf(tiled);
      Collections.rotate(columns.subList(0, position + 1), 1);
      Collections.rotate(columnTypes.subList(0, position + 1), 1);
    }
    // Among the graph's conditions, a guard that reads no column could go to another table.
    Expr guards = Expr.and(scan.guards()).renumber(at -> columns.indexOf(scan.columns().get(at)));
    relations.add(
        new BaseRelation(
            new Scan(scan.table(), scan.name(), columns, columnTypes, guards),
            scan.name(),
            types.size(),
            spatial ? table.geometry() : null,
            estimates.rows(scan),
            table.rows()));
    List<Expr> ids = newColumns(columnTypes);
    List<Expr> asScanned =
        scan.columns().stream().map(column -> ids.get(columns.indexOf(column))).toList();
    return where(asScanned, Expr.and(scan.readersTerms()), conditions);
  }

  private List<Expr> newColumns(List<Type> added) {
    List<Expr> columns = PlanBuilder.columns(added, types.size());
    types.addAll(added);
    return columns;
  }

  private static List<Expr> where(List<Expr> columns, Expr condition, List<Expr> conditions) {
    conditions.addAll(PlanBuilder.through(columns, condition).conjuncts());
    return columns;
  }
}
