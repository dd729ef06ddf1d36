package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.key.RowsByCode;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.SortKey;

/**
 * A holistic aggregate: one that needs all its rows at once, and in order. A group's state is those
 * rows: the arguments, then the columns to order by. Without rows, it is NULL.
 */
final class CollectingAccumulator implements Accumulator {
  private final AggregateCall call;
  private final List<Type> types;
  private final RowComparator order;
  private final Function<Batch, Object> finish;
  private final Runnable checkpoint;
  private final BufferedRows held;
  private final IntArrayList groupOfRow = new IntArrayList();
  private int capacity;

  /** All the rows as one batch, and where each group's are; null when more have come since. */
  private Batch rows;

  private RowsByCode byGroup;

  /**
   * An empty collection.
   *
   * @param unordered whether rows arrive in an order that means nothing, and must not show
   * @param finish the result for some ordered rows, of which there is at least one
   */
  CollectingAccumulator(
      AggregateCall call,
      List<Type> types,
      boolean unordered,
      Function<Batch, Object> finish,
      Runnable checkpoint) {
    this.call = call;
    this.types = types;
    this.order = new RowComparator(sortKeys(call, unordered), types);
    this.finish = finish;
    this.checkpoint = checkpoint;
    this.held = new BufferedRows(types);
  }

  /** The order asked for; then, where arrival may not decide, that of the arguments. */
  static List<SortKey> sortKeys(AggregateCall call, boolean unordered) {
    int argumentCount = call.arguments().size();
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : call.order()) {
      keys.add(new SortKey(argumentCount + keys.size(), key.descending(), key.nullsFirst()));
    }
    for (int i = 0; i < argumentCount && (unordered || call.distinct()); i++) {
      keys.add(new SortKey(i, false, false));
    }
    return keys;
  }

  @Override
  public List<Type> stateTypes() {
    return Collections.nCopies(types.size(), Type.BYTEA);
  }

  @Override
  public void grow(int capacity) {
    this.capacity = capacity;
    rows = null;
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    held.add(new Batch(groups.length, arguments));
    groupOfRow.addElements(groupOfRow.size(), groups);
    rows = null;
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    int[] present = AccumulatorInput.notNull(states.getFirst());
    if (present != null) {
      merge(
          RowNumbers.take(groups, present),
          new Batch(groups.length, states).take(present).columns());
      return;
    }
    List<PackedValues.Unpacked> columns =
        IntStream.range(0, types.size())
            .mapToObj(i -> PackedValues.unpack(types.get(i), states.get(i), groups))
            .toList();
    add(columns.getFirst().groups(), columns.stream().map(PackedValues.Unpacked::values).toList());
  }

  boolean isEmpty() {
    return groupOfRow.isEmpty();
  }

  private Batch rowsOf(int group) {
    if (rows == null) {
      rows = held.drain();
      held.add(rows);
      byGroup = RowsByCode.of(groupOfRow.toIntArray(), capacity);
    }
    return rows.take(byGroup.rowsOf(group));
  }

  @Override
  public List<Vector> states(int from, int to) {
    Object[][] packed = new Object[types.size()][to - from];
    for (int group = from; group < to && !isEmpty(); group++) {
      Batch own = rowsOf(group);
      for (int i = 0; i < packed.length && own.size() > 0; i++) {
        packed[i][group - from] = PackedValues.pack(types.get(i), own.column(i));
      }
    }
    return Stream.of(packed).<Vector>map(ObjectVector::new).toList();
  }

  @Override
  public Vector results(int from, int to) {
    return Accumulator.tabulate(call.type(), from, to, this::result);
  }

  private Object result(int group) {
    checkpoint.run();
    Batch own = rowsOf(group);
    int[] sorted = order.sort(own, checkpoint);
    int[] kept = call.distinct() ? withoutRepeats(own, sorted) : sorted;
    List<Vector> ordered =
        own.columns().stream().<Vector>map(column -> new DictionaryVector(column, kept)).toList();
    return kept.length == 0 ? null : finish.apply(new Batch(kept.length, ordered));
  }

  /** Of equal rows, the first by {@link Spelling}. */
  private int[] withoutRepeats(Batch own, int[] sorted) {
    IntArrayList kept = new IntArrayList();
    for (int row : sorted) {
      if (kept.isEmpty() || order.compare(own, kept.topInt(), own, row) != 0) {
        kept.add(row);
      } else if (spelling(own, row, kept.topInt()) < 0) {
        kept.set(kept.size() - 1, row);
      }
    }
    return kept.toIntArray();
  }

  private int spelling(Batch own, int row, int other) {
    int comparison = 0;
    for (int i = 0; i < types.size() && comparison == 0; i++) {
      if (Spelling.varies(types.get(i))) {
        comparison = Spelling.compare(own.column(i).get(row), own.column(i).get(other));
      }
    }
    return comparison;
  }

  /** Each row also has its group, and a place in two orders. */
  @Override
  public long bytes() {
    return held.bytes() + 3L * Integer.BYTES * held.rows();
  }
}
