package org.geoquilt.join.pipeline;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.rollup.RollupReader;
import org.geoquilt.join.star.SlottedPoints;
import org.geoquilt.join.star.StarAggregation;
import org.geoquilt.join.star.StarReader;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.operator.factory.OperatorFactory;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.StarJoin;

/**
 * Gives a partial aggregation its rows. Some may come from rollups, and those of a {@link StarJoin}
 * are never all joined.
 */
final class StarPipeline implements WeightedRows.Source {
  private final List<SpatialJoinOperator> joins = new ArrayList<>();
  private final PartialAggregate grouping;
  private final Iterator<WeightedRows> rows;

  /** Of the branch in hand; null if no rollup can serve it. */
  private RollupReader rollups;

  /** The rows of the joins in hand if they are no star, or else the tuples of the batch in hand. */
  private BatchSource open;

  /** Null unless the joins in hand are a chain. */
  private ChainSlots slots;

  StarPipeline(PartialAggregate grouping, JoinContext task) {
    this.grouping = grouping;
    rows =
        flatMap(
            StarJoin.branchesOf(grouping.input()).iterator(),
            branch -> task.isRestricted() ? join(branch, task) : rowsOf(branch, task));
  }

  @Override
  public WeightedRows next() {
    return rows.hasNext() ? rows.next() : null;
  }

  private Iterator<WeightedRows> rowsOf(Plan branch, JoinContext task) {
    close();
    rollups = RollupReader.open(grouping, branch, task, StarPipeline::new);
    return rollups == null
        ? join(branch, task)
        : Iterators.concat(
            rollups.totals(),
            flatMap(rollups.rest().iterator(), rest -> join(rest.rows(), rest.task())));
  }

  private Iterator<WeightedRows> join(Plan joined, JoinContext task) {
    closeJoins();
    StarJoin star = StarJoin.of(joined).orElse(null);
    if (star == null) {
      return StarJoin.ofChain(joined)
          .filter(chain -> ChainSlots.serves(chain, task))
          .map(chain -> joinChain(chain, task))
          .orElseGet(() -> joinPairs(joined, task));
    }
    star.edges().forEach(edge -> joins.add(new SpatialJoinOperator(edge, task)));
    SplitReader splits = new SplitReader(star.scan(), joins, task.context);
    StarReader reader = new StarReader(grouping, star, task.context);
    StarAggregation aggregation = new StarAggregation(grouping, star, task.context);
    Iterator<SlottedPoints> batches =
        flatMap(
            new SplitOrder(joins, task).of(star.scan(), task.segmentScans(star.scan())),
            step -> splits.slots(step, star.geometry(), reader));
    return flatMap(
        batches,
        points -> {
          if (rollups != null) {
            rollups.charge(points.points().column(star.geometry()));
          }
          return flatMap(tuples(points.probes()), tuples -> aggregation.rows(points, tuples));
        });
  }

  private Iterator<WeightedRows> joinPairs(Plan joined, JoinContext task) {
    BatchSource pairs =
        task.isRestricted()
            ? OperatorFactory.open(
                joined, task.context, (chain, _, _) -> new JoinPipeline(chain, task))
            : task.opener.apply(joined);
    return Iterators.transform(read(pairs), WeightedRows::of);
  }

  private Iterator<WeightedRows> joinChain(StarJoin chain, JoinContext task) {
    joins.add(new SpatialJoinOperator(chain.edges().getFirst(), task));
    slots = new ChainSlots(chain, new JoinPipeline(chain.source(), joins.getFirst(), task), task);
    StarAggregation aggregation = new StarAggregation(grouping, chain, task.context);
    return flatMap(
        slots, rows -> flatMap(tuples(rows.probes()), tuples -> aggregation.rows(rows, tuples)));
  }

  /** Joins one point of each slot, with its slot's number beside it. */
  private Iterator<Batch> tuples(Batch probes) {
    long[] slots = new long[probes.size()];
    for (int slot = 0; slot < slots.length; slot++) {
      slots[slot] = slot;
    }
    Batch numbered = probes.beside(new Batch(slots.length, List.of(new LongVector(slots))));
    BatchSource joined = BatchSource.of(List.of(numbered));
    for (SpatialJoinOperator join : joins) {
      joined = join.probeWith(joined);
    }
    return read(joined);
  }

  private Iterator<Batch> read(BatchSource source) {
    closeSource();
    open = source;
    return new AbstractIterator<>() {
      @Override
      protected Batch computeNext() {
        Batch batch = source.next();
        return batch == null ? endOfData() : batch;
      }
    };
  }

  private static <T, R> Iterator<R> flatMap(Iterator<T> items, Function<T, Iterator<R>> each) {
    return new AbstractIterator<>() {
      private Iterator<R> current = Collections.emptyIterator();

      @Override
      protected R computeNext() {
        while (!current.hasNext()) {
          if (!items.hasNext()) {
            return endOfData();
          }
          current = each.apply(items.next());
        }
        return current.next();
      }
    };
  }

  private void closeSource() {
    if (open != null) {
      open.close();
      open = null;
    }
  }

  private void closeJoins() {
    joins.forEach(SpatialJoinOperator::close);
    joins.clear();
    if (slots != null) {
      slots.close();
      slots = null;
    }
    closeSource();
  }

  @Override
  public void close() {
    closeJoins();
    if (rollups != null) {
      rollups.close();
      rollups = null;
    }
  }
}
