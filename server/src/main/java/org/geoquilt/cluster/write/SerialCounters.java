package org.geoquilt.cluster.write;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Sequences;
import org.geoquilt.operator.write.GivenSerials;

/**
 * A load's use of the {@link Sequences}. The copy that ALTER TABLE makes keeps its original's
 * counter, so nothing has to be carried over. But a counter never goes back, and the original may
 * yet stay. So numbers that only the copy's wider column can hold are counted here, and the commit
 * gives a copy that has any a counter of its own.
 */
final class SerialCounters {
  /**
   * @param ceiling the greatest number that the tables before the copy can hold
   * @param last the greatest that it has taken above that; 0 if none. A copy of the same type
   *     shares it
   */
  private record Overflow(long ceiling, AtomicLong last) {}

  private final Sequences sequences;
  private final WriteSet writes;

  /** For each counter, the values that it has yet to move past. */
  private final Map<Long, GivenSerials> given = new HashMap<>();

  /** For each copy. As with a counter, no savepoint takes it back. */
  private final Map<Long, Overflow> overflows = new HashMap<>();

  SerialCounters(Sequences sequences, WriteSet writes) {
    this.sequences = sequences;
    this.writes = writes;
  }

  private long counterOf(long table) {
    return writes.edit(table).table().counter();
  }

  private Overflow overflowOf(long table) {
    return overflows.getOrDefault(table, new Overflow(Long.MAX_VALUE, new AtomicLong()));
  }

  void inherit(long copy, long original) {
    TableEdit edit = writes.edit(original);
    Overflow earlier = overflowOf(original);
    long ceiling =
        Stream.of(edit.table(), edit.defined())
            .mapToLong(Table::greatestSerial)
            .reduce(earlier.ceiling(), Math::min);
    boolean sameType =
        writes.edit(copy).table().greatestSerial() == edit.defined().greatestSerial();
    overflows.put(
        copy,
        new Overflow(ceiling, sameType ? earlier.last() : new AtomicLong(earlier.last().get())));
    writes.put(writes.edit(copy).countingOn(edit.table().counter()));
  }

  /** See {@link Sequences#take(long, long, LongUnaryOperator)}. */
  long take(long table, long count, LongUnaryOperator skip) {
    Overflow overflow = overflowOf(table);
    AtomicLong end = new AtomicLong();
    sequences.take(
        counterOf(table),
        0,
        last -> {
          end.set(Math.addExact(skip.applyAsLong(Math.max(last, overflow.last().get())), count));
          return end.get() > overflow.ceiling() ? last : end.get();
        });
    if (end.get() > overflow.ceiling()) {
      overflow.last().set(end.get());
    }
    return end.get() - count + 1;
  }

  GivenSerials noteGiven(long table, GivenSerials values) {
    return values.greatest() > 0
        ? given.merge(counterOf(table), values, GivenSerials::merge)
        : given.getOrDefault(counterOf(table), values);
  }

  /** Returns what forgets the values that are given from now on. */
  Runnable savepoint() {
    Map<Long, GivenSerials> kept = Map.copyOf(given);
    return () -> {
      given.clear();
      given.putAll(kept);
    };
  }

  /** Before the commit. Nobody else sees the new counters unless that succeeds. */
  void separateOverflows() {
    for (TableEdit edit : List.copyOf(writes.edits())) {
      long table = edit.table().id();
      long shared = edit.table().counter();
      Overflow overflow = overflowOf(table);
      GivenSerials values = given.getOrDefault(shared, GivenSerials.NONE);
      if (Math.max(overflow.last().get(), values.greatest()) > overflow.ceiling()) {
        sequences.take(table, 0, Math.max(overflow.last().get(), sequences.last(shared)));
        writes.put(edit.countingOn(table));
        given.remove(shared);
        noteGiven(table, values);
      }
    }
  }

  void movePastGiven() {
    given.forEach((counter, values) -> sequences.take(counter, 0, values.greatest()));
    given.clear();
  }
}
