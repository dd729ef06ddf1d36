package org.geoquilt.join.nearest;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.SortKey;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/** Top-k by bounded heaps: for each row of a batch, the nearest neighbours seen so far. */
final class NearestHeaps {
  private static final int ENTRY_BYTES = 128;

  private record Entry(Object[] keys, Object[] neighbour) {}

  private final long count;
  private final boolean withTies;
  private final Comparator<Entry> order;
  private final MemoryReservation memory;
  private final IdentityHashMap<Geometry, Integer> holders = new IdentityHashMap<>();

  /** The worst of each is at its head. */
  private final List<PriorityQueue<Entry>> heaps = new ArrayList<>();

  /** For some rows, the neighbours outside the heap that are as far as its worst. */
  private final ListMultimap<Integer, Entry> ties = ArrayListMultimap.create();

  NearestHeaps(NearestSearch plan, int rows, MemoryReservation memory) {
    this.memory = memory;
    count = plan.count().rows();
    withTies = plan.count().withTies();
    order =
        plan.order().stream()
            .map(key -> by(key, plan.keys().get(key.column()).type()))
            .reduce(Comparator::thenComparing)
            .orElseThrow();
    for (int row = 0; row < rows; row++) {
      heaps.add(new PriorityQueue<>(order.reversed()));
    }
  }

  private static Comparator<Entry> by(SortKey key, Type type) {
    Comparator<Object> ascending = (left, right) -> ValueOrder.compare(type, left, right);
    Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
    return Comparator.comparing(
        entry -> entry.keys[key.column()],
        key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
  }

  /** Offers each pair to the heap of its row. Most lose by their distance, and are never boxed. */
  void offer(long[] rows, Batch keys, List<Vector> neighbours) {
    DoubleVector distances = (DoubleVector) keys.column(0).flat();
    for (int pair = 0; pair < rows.length; pair++) {
      PriorityQueue<Entry> heap = heaps.get((int) rows[pair]);
      if (heap.size() == count
          && !distances.isNull(pair)
          && heap.element().keys[0] instanceof Double farthest
          && distances.values()[pair] > farthest) {
        continue;
      }
      Object[] key = values(keys.columns(), pair);
      if (withTies
          || heap.size() < count
          || order.compare(new Entry(key, null), heap.element()) < 0) {
        Entry entry = new Entry(key, values(neighbours, pair));
        heap.add(entry);
        account(entry, 1);
      }
      if (heap.size() > count) {
        removeWorst((int) rows[pair]);
      }
    }
  }

  private void removeWorst(int row) {
    PriorityQueue<Entry> heap = heaps.get(row);
    Entry worst = heap.remove();
    if (!withTies) {
      account(worst, -1);
      return;
    }
    Object farthest = heap.element().keys[0];
    List<Entry> tied = ties.get(row);
    if (!tied.isEmpty() && !Objects.equals(tied.getFirst().keys[0], farthest)) {
      tied.forEach(entry -> account(entry, -1));
      tied.clear();
    }
    if (Objects.equals(worst.keys[0], farthest)) {
      tied.add(worst);
    } else {
      account(worst, -1);
    }
  }

  /** A shape is counted once, however many heaps hold it. A point is too small to look up. */
  private void account(Entry entry, int change) {
    long bytes = ENTRY_BYTES;
    for (Object value : entry.neighbour) {
      boolean shared =
          value instanceof Geometry shape
              && !(shape instanceof Point)
              && otherHolders(shape, change) > 0;
      bytes += shared ? 0 : HeapSize.ofValue(value);
    }
    memory.add(change * bytes);
  }

  private int otherHolders(Geometry shape, int change) {
    int now = holders.merge(shape, change, Integer::sum);
    if (now == 0) {
      holders.remove(shape);
    }
    return now - Math.max(0, change);
  }

  private static Object[] values(List<Vector> columns, int row) {
    Object[] values = new Object[columns.size()];
    Arrays.setAll(values, column -> columns.get(column).get(row));
    return values;
  }

  /** Returns those of the rows whose heaps are not full, and empties those heaps. */
  int[] clearUnlessFull(int[] rows) {
    int[] wanting = Arrays.stream(rows).filter(row -> heaps.get(row).size() < count).toArray();
    for (int row : wanting) {
      heaps.get(row).forEach(entry -> account(entry, -1));
      heaps.get(row).clear();
    }
    return wanting;
  }

  /** A row's neighbours, the nearest first. */
  List<Object[]> of(int row) {
    return Stream.concat(heaps.get(row).stream(), ties.get(row).stream())
        .sorted(order)
        .map(Entry::neighbour)
        .toList();
  }
}
