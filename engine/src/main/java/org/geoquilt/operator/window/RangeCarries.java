package org.geoquilt.operator.window;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.operator.aggregate.Accumulator;
import org.geoquilt.operator.aggregate.AccumulatorInput;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.operator.order.ExternalSort;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowCall;
import org.geoquilt.plan.WindowRange;
import org.geoquilt.plan.WindowRange.Carry;

/**
 * The first two steps of a window over ranges, as in a parallel prefix sum: each range sums up its
 * first and its last partition, and one node adds those up to the carries.
 */
public final class RangeCarries {
  private static final RecordCodec<Ends> CODEC = RecordCodec.of(Ends.class);

  private final Window window;
  private final int reach;
  private final List<Type> types;
  private final RowComparator partitionOrder;
  private final RowComparator rowOrder;
  private final OperatorContext context;

  /** Some rows of one partition, of which the sample is one. */
  record Piece(Batch sample, Carry sum) {}

  /** A range's first and last partition, which may be the same; none if it has no rows. */
  record Ends(List<Piece> pieces) {}

  public RangeCarries(WindowRange.Summary plan, OperatorContext context) {
    this.window = plan.window();
    this.reach = plan.reach();
    this.types = window.input().types();
    this.partitionOrder = new RowComparator(SortKey.ascending(window.partition()), types);
    this.rowOrder = new RowComparator(window.sortKeys(), types);
    this.context = context;
  }

  /** The one row of a {@link WindowRange.Summary}. */
  public BatchSource summarize(BatchSource input) {
    // Only to count the sets of peers must the rows be in order.
    BatchSource rows =
        window.calls().stream().anyMatch(call -> call.function().function().equals("dense_rank"))
            ? new ExternalSort(
                new Sort(window.input(), window.sortKeys(), Long.MAX_VALUE), input, context)
            : input;
    BatchSource summary =
        BatchSource.inSlices(
            1,
            1,
            (_, _) ->
                new Batch(1, List.of(new ObjectVector(new Object[] {CODEC.encode(endsOf(rows))}))));
    return new BatchSource() {
      @Override
      public Batch next() {
        return summary.next();
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  private Ends endsOf(BatchSource input) {
    RowComparator peerOrder =
        new RowComparator(
            PlanBuilder.concat(SortKey.ascending(window.partition()), window.order()), types);
    BatchSource rows = input.withoutEmptyBatches();
    Piece first = null;
    Piece last = null;
    Batch previous = null;
    for (Batch next = rows.next(); next != null; next = rows.next()) {
      context.checkpoint();
      Batch batch = rowOrder.withFlatKeys(next);
      BitSet newPeers =
          input instanceof ExternalSort ? peerOrder.changes(previous, batch) : new BitSet();
      first = outermost(first, batch, newPeers, 1);
      last = window.partition().isEmpty() ? first : outermost(last, batch, newPeers, -1);
      previous = batch;
    }
    return new Ends(first == null ? List.of() : List.of(first, last));
  }

  /** The first partition so far, or with the direction -1 the last, after some more rows. */
  private Piece outermost(Piece known, Batch rows, BitSet newPeers, int direction) {
    Piece kept = known;
    Batch sample = known == null ? rows.slice(0, 1) : known.sample;
    IntArrayList members = new IntArrayList();
    for (int row = 0; row < rows.size(); row++) {
      int order = direction * partitionOrder.compare(rows, row, sample, 0);
      if (order < 0) {
        kept = null;
        members.clear();
        sample = rows.slice(row, row + 1);
      }
      if (order <= 0) {
        members.add(row);
      }
    }
    if (members.isEmpty()) {
      return kept;
    }
    Batch own = rows.take(members.toIntArray());
    Carry more =
        new Carry(
            own.size(),
            members.intStream().filter(newPeers::get).count(),
            bothEnds(own),
            states(
                (call, total) ->
                    new AccumulatorInput(window.calls().get(call).function())
                        .add(own, new int[own.size()], total)));
    return new Piece(sample.flat(), kept == null ? more : sum(kept.sum, more));
  }

  private Batch bothEnds(Batch rows) {
    if (reach == 0) {
      return Carry.NONE.nearest();
    }
    int[] sorted = rowOrder.sort(rowOrder.withFlatKeys(rows), context::checkpoint);
    return rows.take(
            IntStream.range(0, sorted.length)
                .filter(i -> i < reach || i >= sorted.length - reach)
                .map(i -> sorted[i])
                .toArray())
        .flat();
  }

  /** For each call one state, of what the filler gives it; or no row if it needs none. */
  private List<Batch> states(BiConsumer<Integer, Accumulator> filler) {
    List<Batch> states = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      if (call.isUnbounded() && AggregateSignature.isOrderInsensitive(call.function().function())) {
        Accumulator total = Accumulators.of(call.function(), types, false, context::checkpoint);
        total.grow(1);
        filler.accept(states.size(), total);
        states.add(new Batch(1, total.states(0, 1)));
      } else {
        states.add(new Batch(0, List.of()));
      }
    }
    return states;
  }

  private Carry sum(Carry one, Carry other) {
    return new Carry(
        one.rows() + other.rows(),
        one.peerSets() + other.peerSets(),
        reach == 0
            ? one.nearest()
            : bothEnds(Batch.concat(types, List.of(one.nearest(), other.nearest()))),
        states(
            (call, total) -> {
              total.merge(new int[1], one.states().get(call).columns());
              total.merge(new int[1], other.states().get(call).columns());
            }));
  }

  /** The window over each range, from the ranges' summaries in their order. */
  public List<WindowRange> ranges(Batch summaries) {
    List<List<Piece>> ends =
        IntStream.range(0, summaries.size())
            .mapToObj(row -> CODEC.decode((byte[]) summaries.column(0).get(row)).pieces)
            .toList();
    List<Carry> before = carries(ends);
    List<Carry> after = carries(ends.reversed().stream().map(List::reversed).toList()).reversed();
    return IntStream.range(0, ends.size())
        .mapToObj(range -> new WindowRange(window, before.get(range), after.get(range)))
        .toList();
  }

  /** For each range, the rows that earlier ones have of its first partition. */
  private List<Carry> carries(List<List<Piece>> ends) {
    List<Carry> carries = new ArrayList<>();
    Piece open = null;
    for (List<Piece> range : ends) {
      boolean continues =
          open != null && !range.isEmpty() && areOfOnePartition(open, range.getFirst());
      carries.add(continues ? open.sum : Carry.NONE);
      if (!range.isEmpty()) {
        Piece last = range.getLast();
        open =
            continues && areOfOnePartition(open, last)
                ? new Piece(last.sample, sum(open.sum, last.sum))
                : last;
      }
    }
    return carries;
  }

  private boolean areOfOnePartition(Piece one, Piece other) {
    return partitionOrder.compare(one.sample.flat(), 0, other.sample.flat(), 0) == 0;
  }
}
