package org.geoquilt.operator.order;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.operator.key.OrderedBits;
import org.geoquilt.operator.key.RowCoder;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.plan.GroupLimit;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;

/**
 * Top-N for each group. A group that has its N rows has a <em>cutoff</em>, the last of them, and of
 * a row that comes after that only the partition and the first key are read. The rows that pass are
 * kept, and cut down to the best of each group whenever they have doubled.
 *
 * <p>It never spills: when it is full it hands its rows on. If that dropped few, the groups are
 * small, and it passes a stretch of rows unseen before it tries again.
 */
public final class GroupLimitOperator extends ConcatenatedSource {
  private static final int LEAST_ROWS_SORTED = 2 * Batch.TARGET_ROWS;
  private static final int MOST_ROWS_KEPT = 1 << 19;
  private static final int BATCHES_PASSED_UNSEEN = 1 << 10;

  private final GroupLimit plan;
  private final List<Type> types;
  private final RowComparator order;
  private final BatchSource input;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private int batchesToPass;
  private boolean drained;

  public GroupLimitOperator(GroupLimit plan, BatchSource input, OperatorContext context) {
    this.plan = plan;
    this.types = plan.types();
    this.order = new RowComparator(plan.order(), types);
    this.input = input;
    this.context = context;
    this.memory = context.memory().reserve("the first rows of each group");
  }

  @Override
  protected BatchSource nextPhase() {
    memory.close();
    if (drained) {
      return null;
    } else if (batchesToPass > 0) {
      return () -> batchesToPass-- > 0 ? read() : null;
    }
    Leaders leaders = new Leaders();
    long seen = 0;
    for (Batch batch = read(); batch != null; batch = read()) {
      context.checkpoint();
      seen += batch.size();
      leaders.add(batch);
      if (leaders.best.size() > MOST_ROWS_KEPT || !memory.tryResize(leaders.peakBytes())) {
        break;
      }
    }
    leaders.cutDown();
    batchesToPass = leaders.best.size() > seen * 0.8 ? BATCHES_PASSED_UNSEEN : 0;
    return BatchSource.inSlices(leaders.best.select(PlanBuilder.positions(0, types.size())));
  }

  private Batch read() {
    Batch batch = input.next();
    drained = batch == null;
    return batch;
  }

  /** The rows that may still be among the first. Each has its group's code as a last column. */
  private final class Leaders {
    private final RowCoder groups =
        new RowCoder(plan.partition().stream().map(types::get).toList());
    private final List<Type> codedTypes = PlanBuilder.concat(types, List.of(Type.INTEGER));
    private final BufferedRows held = new BufferedRows(codedTypes);
    private Batch best = Batch.concat(codedTypes, List.of());

    /** For each group, its cutoff's row among the best, or -1. */
    private int[] cutoffs = {};

    /** For each group, a bound that the first key's {@link #ranks} must not exceed. */
    private long[] bounds = {};

    void add(Batch batch) {
      int[] codes = groups.encode(batch.select(plan.partition()));
      int[] near = withinBounds(batch, codes);
      Batch candidates = batch.take(near);
      Batch comparable = order.withFlatKeys(candidates);
      int most = plan.ranking() == GroupLimit.Ranking.ROW_NUMBER ? -1 : 0;
      IntArrayList kept = new IntArrayList();
      LongArrayList keptCodes = new LongArrayList();
      for (int i = 0; i < near.length; i++) {
        int group = codes[near[i]];
        if (group >= cutoffs.length
            || cutoffs[group] < 0
            || order.compare(comparable, i, best, cutoffs[group]) <= most) {
          kept.add(i);
          keptCodes.add(group);
        }
      }
      Batch coded = new Batch(kept.size(), List.of(new LongVector(keptCodes.toLongArray())));
      held.add(comparable.take(kept.toIntArray()).beside(coded));
      if (held.rows() >= Math.max(LEAST_ROWS_SORTED, 2L * best.size())) {
        cutDown();
      }
    }

    private int[] withinBounds(Batch batch, int[] codes) {
      long[] ranks = bounds.length == 0 ? null : ranks(batch);
      int[] near = new int[codes.length];
      int count = 0;
      for (int row = 0; row < codes.length; row++) {
        near[count] = row;
        count += codes[row] >= bounds.length || ranks[row] <= bounds[codes[row]] ? 1 : 0;
      }
      return Arrays.copyOf(near, count);
    }

    /** Longs that never fall in the order of the rows: the first key, if that is a number. */
    private long[] ranks(Batch rows) {
      long[] ranks = new long[rows.size()];
      SortKey key = plan.order().isEmpty() ? null : plan.order().getFirst();
      if (key != null && types.get(key.column()).storage() != Type.Storage.OBJECT) {
        LongVector bits = OrderedBits.of(rows.column(key.column()).flat());
        long ofNull = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        long inverse = key.descending() ? -1 : 0;
        for (int row = 0; row < ranks.length; row++) {
          ranks[row] = bits.isNull(row) ? ofNull : bits.values()[row] ^ inverse;
        }
      }
      return ranks;
    }

    void cutDown() {
      Batch rows = held.drain();
      List<SortKey> keys =
          PlanBuilder.concat(SortKey.ascending(List.of(types.size())), plan.order());
      int[] sorted = new RowComparator(keys, codedTypes).sort(rows, context::checkpoint);
      long[] codes = ((LongVector) rows.column(types.size())).values();
      cutoffs = new int[groups.size()];
      Arrays.fill(cutoffs, -1);
      int kept = 0;
      int place = 0;
      int previous = -1;
      for (int row : sorted) {
        int group = (int) codes[row];
        place = previous >= 0 && codes[previous] == group ? place : 0;
        boolean isPeer =
            place > 0
                && plan.ranking() != GroupLimit.Ranking.ROW_NUMBER
                && order.compare(rows, previous, rows, row) == 0;
        if (isPeer || place < plan.count()) {
          place += isPeer && plan.ranking() == GroupLimit.Ranking.DENSE_RANK ? 0 : 1;
          cutoffs[group] = place >= plan.count() ? kept : -1;
          sorted[kept++] = row;
          previous = row;
        }
      }
      best = rows.take(Arrays.copyOf(sorted, kept));
      held.add(best);
      long[] ranks = ranks(best);
      bounds = new long[cutoffs.length];
      Arrays.setAll(bounds, group -> cutoffs[group] < 0 ? Long.MAX_VALUE : ranks[cutoffs[group]]);
    }

    long peakBytes() {
      return 3 * held.bytes() + 2 * groups.bytes();
    }
  }

  @Override
  protected void release() {
    memory.close();
    input.close();
  }
}
