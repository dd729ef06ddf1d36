package org.geoquilt.optimizer.adaptive;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * Adaptive statistics: measures which SRIDs an indexed side really has, once before a query runs.
 * The catalog also lists those of rows that are deleted or filtered out, for which {@code
 * SridCheck} must not fail. A table for which it lists one SRID is not read.
 *
 * @param gateway distributes a plan and runs it
 */
public record SridResolution(Function<Plan, BatchSource> gateway) {
  /** A plan with the same rows. */
  public Plan applyTo(Plan plan) {
    return switch (plan.mapInputs(this::applyTo)) {
      case SpatialJoin(Plan input, JoinEdge edge) -> new SpatialJoin(input, applyTo(edge));
      case NearestSearch search -> search.withEdge(applyTo(search.edge()));
      case Plan other -> other;
    };
  }

  private JoinEdge applyTo(JoinEdge edge) {
    if (!(edge.side() instanceof JoinSide.IndexedSide indexed)) {
      return edge;
    }
    JoinSide.IndexedSide branch =
        indexed.withEdges(indexed.edges().stream().map(this::applyTo).toList());
    boolean inDoubt =
        indexed.geometry().srids().size() > 1
            && edge.predicate().reach() != Reach.BOXES
            && Determinism.canMove(indexed.scan().filter());
    return edge.withSide(inDoubt ? branch.withSrids(sridsOf(indexed.scan())) : branch);
  }

  private Set<Integer> sridsOf(Scan scan) {
    Set<Integer> srids = new TreeSet<>();
    Plan distinct = PlanBuilder.distinctSrids(scan, new Expr.Input(0, scan.types().getFirst()));
    try (BatchSource rows = gateway.apply(distinct)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.size(); row++) {
          srids.add(((Long) batch.column(0).get(row)).intValue());
        }
      }
    }
    return srids;
  }
}
