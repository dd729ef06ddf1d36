package org.geoquilt.optimizer.adaptive;

import static org.geoquilt.plan.PlanBuilder.concat;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Broadcast of a subjoin: the shapes of an indexed side that lie on many workers follow their own
 * edges once, at their homes, and what they found is put into the plan. Otherwise each of a shape's
 * workers would ask all the others.
 *
 * <p>It only saves work. Whichever rows are materialised, and if none are, the answer is the same.
 */
public final class BroadcastSubjoin {
  private static final Logger LOG = LoggerFactory.getLogger(BroadcastSubjoin.class);

  /** In a smaller cluster every worker has a replica of everything, and asks nobody. */
  private static final int LEAST_WORKERS = 4;

  /** In a table with so few rows for each worker, most shapes lie on several. */
  private static final int FEW_ROWS_A_WORKER = 8;

  /** The rows are sent with every task. */
  private static final int MOST_ROWS = 1 << 15;

  private static final long MOST_BYTES = 1 << 20;
  private static final int MOST_RANGES = 16;

  private final Snapshot snapshot;
  private final TaskContext context;
  private final KeyRanges ranges;
  private final int workers;

  /**
   * For a gateway.
   *
   * @param ranges the keys over which the plan will run
   * @param workers about how many have those
   */
  public BroadcastSubjoin(Snapshot snapshot, TaskContext context, KeyRanges ranges, int workers) {
    this.snapshot = snapshot;
    this.context = context;
    this.ranges = ranges;
    this.workers = workers;
  }

  /** A plan for tasks, with the same rows. Its broadcast sides must be values by now. */
  public Plan addTo(Plan plan) {
    if (workers < LEAST_WORKERS) {
      return plan;
    }
    return plan instanceof SpatialJoin(Plan input, JoinEdge edge)
        ? new SpatialJoin(addTo(input), addTo(edge))
        : plan.mapInputs(this::addTo);
  }

  /** From the far end of a chain inwards, so that each subjoin is made from those before it. */
  private JoinEdge addTo(JoinEdge edge) {
    if (!(edge.side() instanceof JoinSide.IndexedSide indexed) || indexed.edges().isEmpty()) {
      return edge;
    }
    JoinSide.IndexedSide branch =
        indexed.withEdges(indexed.edges().stream().map(this::addTo).toList());
    KeyRanges homes = homesToMaterialize(branch);
    Optional<Batch> rows = homes.isEmpty() ? Optional.empty() : collect(subjoin(branch), homes);
    return edge.withSide(
        rows.map(found -> branch.withMaterialized(new JoinSide.MaterializedSubjoin(homes, found)))
            .orElse(branch));
  }

  private KeyRanges homesToMaterialize(JoinSide.IndexedSide branch) {
    Table table = snapshot.table(branch.scan().table()).orElseThrow();
    boolean few =
        branch.geometry().isMostlyShapes() && table.rows() <= (long) FEW_ROWS_A_WORKER * workers;
    KeyRanges near =
        few ? table.footprint().intersection(ranges).coarsen(MOST_RANGES) : KeyRanges.NONE;
    return branch.geometry().widest().stream()
        .map(shape -> KeyRanges.of(shape.homeKey(), shape.homeKey() + 1))
        .reduce(near, KeyRanges::union);
  }

  /** The plan of {@link JoinSide.MaterializedSubjoin#rows}. */
  private static Plan subjoin(JoinSide.IndexedSide branch) {
    int width = branch.scan().columns().size();
    IntUnaryOperator afterId = column -> column < width ? column : column + 1;
    Scan scan = branch.scan();
    Scan withIds =
        new Scan(
            scan.table(),
            scan.name(),
            concat(scan.columns(), List.of(Scan.ROW_ID)),
            concat(scan.types(), List.of(Type.BIGINT)),
            scan.filter());
    Plan joined =
        PlanBuilder.spatialJoins(
            withIds, branch.edges().stream().map(edge -> edge.renumber(afterId)).toList());
    // What only the conditions read is often a shape, and would make the rows too large to send.
    BitSet read =
        PlanBuilder.inputs(branch.outputs().stream().map(each -> each.renumber(afterId)).toList());
    read.set(width);
    List<Type> types = joined.types();
    return new Project(
        new Filter(joined, branch.filter().renumber(afterId)),
        IntStream.range(width, types.size())
            .<Expr>mapToObj(
                column ->
                    read.get(column)
                        ? new Expr.Input(column, types.get(column))
                        : new Expr.Constant(null, types.get(column)))
            .toList());
  }

  /** Empty if they are too many, or cannot be had: the query itself may never reach those rows. */
  private Optional<Batch> collect(Plan subjoin, KeyRanges homes) {
    BufferedRows held = new BufferedRows(subjoin.types());
    try (BatchSource rows = context.delegate(homes, new Limit(subjoin, 0, MOST_ROWS))) {
      return held.fill(rows, MOST_ROWS, MOST_BYTES) ? Optional.of(held.drain()) : Optional.empty();
    } catch (SqlException e) {
      context.checkpoint();
      LOG.info(
          "doing without a broadcast subjoin, which failed with {} {}",
          e.state().code(),
          Quoting.forLog(e.getMessage()));
      return Optional.empty();
    }
  }
}
