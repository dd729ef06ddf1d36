package org.geoquilt.join.rollup;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinSide.IndexedSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.ProjectionChain;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;

/**
 * A plan that is a projection of a filter of spatial joins of a scan, with the rewrites that
 * rollups need. The joined rows have the scan's columns, and then those that each edge adds.
 */
record JoinChain(Scan scan, List<JoinEdge> edges, Expr condition, List<Expr> columns) {
  /** Returns null unless the plan is repeatable, and joins only stored shapes that touch. */
  static JoinChain of(Plan rows) {
    Plan below = rows;
    while (below instanceof Project project) {
      below = project.input();
    }
    Expr condition = below instanceof Filter filter ? filter.condition() : Expr.TRUE;
    below = below instanceof Filter filter ? filter.input() : below;
    List<JoinEdge> edges = new ArrayList<>();
    for (; below instanceof SpatialJoin(Plan input, JoinEdge edge); below = input) {
      if (!joinsStoredShapes(edge)) {
        return null;
      }
      IndexedSide side = sideOf(edge);
      edges.addFirst(
          edge.withSide(
              new IndexedSide(
                  copy(side.scan()),
                  side.geometry(),
                  side.edges(),
                  side.filter(),
                  side.outputs(),
                  side.materialized(),
                  side.longEdged())));
    }
    return below instanceof Scan scan && !edges.isEmpty() && Determinism.isRepeatable(rows)
        ? new JoinChain(copy(scan), edges, condition, ProjectionChain.of(rows).columns())
        : null;
  }

  /** A scan is restricted by its identity, so no two places of a chain may share one. */
  private static Scan copy(Scan scan) {
    return new Scan(scan.table(), scan.name(), scan.columns(), scan.types(), scan.filter());
  }

  static boolean joinsStoredShapes(JoinEdge edge) {
    return edge.findsIndexedMatchesAtPoints() && sideOf(edge).geometry().points() == 0;
  }

  static IndexedSide sideOf(JoinEdge edge) {
    return (IndexedSide) edge.side();
  }

  Plan plan() {
    return new Project(
        PlanBuilder.filter(PlanBuilder.spatialJoins(scan, edges), condition), columns);
  }

  /** Returns the position of the first column that an edge adds. */
  int firstColumnOf(int edge) {
    int width = scan.types().size();
    for (JoinEdge earlier : edges.subList(0, edge)) {
      width += earlier.addedTypes().size();
    }
    return width;
  }

  JoinChain withEdge(int position, JoinEdge edge) {
    List<JoinEdge> others = new ArrayList<>(edges);
    others.set(position, edge);
    return new JoinChain(scan, others, condition, columns);
  }

  /**
   * Returns the same rows, with the one edge of an inner join's subjoin as the next of this chain.
   */
  JoinChain flattened(int position) {
    JoinEdge edge = edges.get(position);
    IndexedSide side = sideOf(edge);
    JoinEdge nested = side.edges().getFirst();
    int first = firstColumnOf(position);
    int end = first + side.outputs().size();
    int growth = side.scan().types().size() + nested.addedTypes().size() - side.outputs().size();
    Function<Expr.Input, Expr> moved =
        input ->
            input.index() < first
                ? input
                : input.index() < end
                    ? side.outputs().get(input.index() - first).renumber(column -> column + first)
                    : input.renumber(column -> column + growth);
    List<JoinEdge> flat = new ArrayList<>(edges.subList(0, position));
    flat.add(
        edge.withResidual(Expr.TRUE)
            .withSide(leaf(side, side.scan(), PlanBuilder.columns(side.scan()))));
    flat.add(nested.renumber(column -> column + first));
    for (JoinEdge later : edges.subList(position + 1, edges.size())) {
      flat.add(later.withResidual(later.residual().substitute(moved)));
    }
    List<Expr> conditions =
        List.of(
            side.filter().renumber(column -> column + first),
            edge.residual().substitute(moved),
            condition.substitute(moved));
    return new JoinChain(
        scan,
        flat,
        Expr.and(conditions),
        columns.stream().map(column -> column.substitute(moved)).toList());
  }

  /** Returns a side of the same table that has no subjoin. */
  static IndexedSide leaf(IndexedSide side, Scan scan, List<Expr> outputs) {
    return new IndexedSide(
        scan,
        side.geometry(),
        List.of(),
        Expr.TRUE,
        outputs,
        JoinSide.MaterializedSubjoin.NONE,
        JoinSide.LongEdgedRows.UNKNOWN);
  }

  /**
   * Returns an edge that finds only the rows whose ids compare so with a number. Every worker and
   * every segment agrees on which those are, so the two halves of a side have each pair once.
   */
  static JoinEdge withRowIds(JoinEdge edge, String comparison, long id) {
    IndexedSide side = sideOf(edge);
    int width = side.scan().types().size();
    IntUnaryOperator moved = column -> column < width ? column : column + 1;
    Expr term =
        new Expr.Call(
            comparison,
            List.of(new Expr.Input(width, Type.BIGINT), PlanBuilder.bigint(id)),
            Type.BOOLEAN);
    return edge.withSide(
        new IndexedSide(
            withRowId(side.scan(), Expr.and(List.of(side.scan().filter(), term))),
            side.geometry(),
            side.edges().stream().map(nested -> nested.renumber(moved)).toList(),
            side.filter().renumber(moved),
            side.outputs().stream().map(output -> output.renumber(moved)).toList(),
            side.materialized(),
            side.longEdged()));
  }

  /** Returns a scan with the row's id as one more column, and with another filter. */
  static Scan withRowId(Scan scan, Expr filter) {
    return new Scan(
        scan.table(),
        scan.name(),
        PlanBuilder.concat(scan.columns(), List.of(Scan.ROW_ID)),
        PlanBuilder.concat(scan.types(), List.of(Type.BIGINT)),
        filter);
  }
}
