package org.geoquilt.join.pipeline;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.star.SlottedPoints;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.StarJoin;

/**
 * Eager aggregation for a chain whose middle table has giants: a coast with a million parcels and
 * thousands of burns makes billions of pairs. This joins each batch with the middle table alone,
 * and puts the rows that match the same shapes into one slot. Only one row of a slot then meets the
 * subjoin's rows, and each end of the chain is totalled before they are multiplied.
 */
final class ChainSlots extends AbstractIterator<SlottedPoints> implements AutoCloseable {
  /** Rows with more matches than so many each hardly share them all. */
  private static final int MOST_MATCHES_A_ROW = 32;

  /** After a batch with more matches, so many do not try. */
  private static final int BATCHES_BETWEEN_TRIALS = 8;

  private final BatchSource input;
  private final SpatialJoinOperator withIds;
  private final TaskContext context;
  private int batchesToSkip;

  /** Takes the rows of the chain's source, and closes them. */
  ChainSlots(StarJoin chain, BatchSource input, JoinContext task) {
    context = task.context;
    withIds = new SpatialJoinOperator(withIdsAlone(chain.edges().getFirst()), task);
    this.input = withIds.coalesced(input);
  }

  /**
   * Whether slots should pay, and a copy of the side would find at least the side's own rows. Rows
   * with long edges come with the side's outputs, so a copy cannot use them.
   */
  static boolean serves(StarJoin chain, JoinContext task) {
    JoinSide.IndexedSide side = (JoinSide.IndexedSide) chain.edges().getFirst().side();
    return chain.edges().getFirst().residual().inputs().get(0, chain.slotColumn()).isEmpty()
        && !task.restricts(side.scan())
        && Double.isInfinite(side.longEdged().bulge())
        && task.context.takesFastPath(side.geometry().hasFarFlungGiants());
  }

  /** Returns the edge without its residual and its subjoin. It adds the id of each match. */
  private static JoinEdge withIdsAlone(JoinEdge edge) {
    JoinSide.IndexedSide side = (JoinSide.IndexedSide) edge.side();
    Scan scan = side.scan();
    Scan withIds =
        new Scan(
            scan.table(),
            scan.name(),
            PlanBuilder.concat(scan.columns(), List.of(Scan.ROW_ID)),
            PlanBuilder.concat(scan.types(), List.of(Type.BIGINT)),
            scan.filter());
    return edge.withResidual(Expr.TRUE)
        .withSide(
            new JoinSide.IndexedSide(
                withIds,
                side.geometry(),
                List.of(),
                Expr.TRUE,
                List.of(new Expr.Input(scan.columns().size(), Type.BIGINT)),
                JoinSide.MaterializedSubjoin.NONE,
                JoinSide.LongEdgedRows.UNKNOWN));
  }

  @Override
  protected SlottedPoints computeNext() {
    for (Batch rows = input.next(); rows != null; rows = input.next()) {
      SlottedPoints slotted =
          context.takesFastPath(batchesToSkip-- <= 0) ? divide(rows) : SlottedPoints.apart(rows);
      if (slotted.probes().size() > 0) {
        return slotted;
      }
    }
    return endOfData();
  }

  /** Leaves out the rows that have no match. */
  private SlottedPoints divide(Batch rows) {
    long[] matches = sortedMatches(rows);
    if (matches == null) {
      batchesToSkip = BATCHES_BETWEEN_TRIALS;
      return SlottedPoints.apart(rows);
    }
    // A list of shapes is a node of a trie, and the root is 0.
    Long2IntOpenHashMap children = new Long2IntOpenHashMap();
    int[] nodes = new int[rows.size()];
    for (long match : matches) {
      int row = (int) (match >>> Integer.SIZE);
      nodes[row] =
          children.computeIfAbsent(pack(nodes[row], (int) match), _ -> children.size() + 1);
    }
    int[] slotOfNode = new int[children.size() + 1];
    Arrays.fill(slotOfNode, -1);
    IntArrayList kept = new IntArrayList();
    IntArrayList slots = new IntArrayList();
    IntArrayList firsts = new IntArrayList();
    for (int row = 0; row < nodes.length; row++) {
      if (nodes[row] != 0) {
        if (slotOfNode[nodes[row]] < 0) {
          slotOfNode[nodes[row]] = firsts.size();
          firsts.add(row);
        }
        kept.add(row);
        slots.add(slotOfNode[nodes[row]]);
      }
    }
    context.count("slots of a chain", kept.size());
    return new SlottedPoints(
        rows.take(kept.toIntArray()),
        slots.toIntArray(),
        rows.take(firsts.toIntArray()),
        null,
        Map.of());
  }

  /** Returns each row's position with a number for each of its shapes, or null if too many. */
  private long[] sortedMatches(Batch rows) {
    int width = rows.columns().size();
    LongVector positions = new LongVector(LongStream.range(0, rows.size()).toArray());
    Batch numbered = rows.beside(new Batch(rows.size(), List.of(positions)));
    long most = (long) MOST_MATCHES_A_ROW * Math.max(rows.size(), Batch.TARGET_ROWS);
    Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
    LongArrayList matches = new LongArrayList();
    try (BatchSource found = withIds.probeWith(BatchSource.of(List.of(numbered)))) {
      // The join is read to its end in any case, so that it has no remote probe left open.
      for (Batch pairs = found.next(); pairs != null; pairs = found.next()) {
        long[] at = ((LongVector) pairs.column(width).flat()).values();
        long[] ids = ((LongVector) pairs.column(width + 1).flat()).values();
        for (int pair = 0; pair < at.length && matches.size() <= most; pair++) {
          matches.add(
              pack((int) at[pair], numbers.computeIfAbsent(ids[pair], _ -> numbers.size())));
        }
      }
    }
    matches.unstableSort(null);
    return matches.size() > most ? null : matches.toLongArray();
  }

  private static long pack(int first, int second) {
    return (long) first << Integer.SIZE | second;
  }

  @Override
  public void close() {
    withIds.close();
    input.close();
  }
}
