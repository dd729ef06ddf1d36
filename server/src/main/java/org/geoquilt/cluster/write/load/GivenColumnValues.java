package org.geoquilt.cluster.write.load;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.metadata.SequenceCounters;
import org.geoquilt.operator.write.GivenValues;

/**
 * The values that one load has put in columns that sequences number. Its commit moves each sequence
 * past them, so that a client who supplies keys need not call {@code setval} afterwards.
 * Thread-safe, since any thread of a query may call {@code nextval}.
 */
public final class GivenColumnValues {
  private final SequenceCounters counters;

  /** By the oid of the sequence. */
  private final Map<Long, GivenValues> given = new HashMap<>();

  private final Set<Long> restored = new HashSet<>();

  /** The high-water marks as they were last read, which spare most batches a read. */
  private final Map<Long, Long> marks = new HashMap<>();

  GivenColumnValues(SequenceCounters counters) {
    this.counters = counters;
  }

  public synchronized void add(long sequence, GivenValues values) {
    if (!values.equals(GivenValues.NONE)) {
      given.merge(sequence, values, GivenValues::merge);
    }
  }

  /**
   * Adds values that an UPDATE or a table's copy only carries over. They do not move a sequence
   * that has heard of them before, and has perhaps been set back on purpose.
   */
  public synchronized void addCarriedOver(Sequence sequence, GivenValues values) {
    if (values.greatest() > marks.getOrDefault(sequence.oid(), 0L)) {
      marks.put(sequence.oid(), counters.mark(sequence));
      if (values.greatest() > marks.get(sequence.oid())) {
        add(sequence.oid(), values);
      }
    }
  }

  /**
   * Adds values from a backup. They will not move the sequence, whose position the backup has too.
   */
  public synchronized void addRestored(long sequence, GivenValues values) {
    restored.add(sequence);
    add(sequence, values);
  }

  public synchronized GivenValues of(long sequence) {
    return given.getOrDefault(sequence, GivenValues.NONE);
  }

  /** Keeps the values so far from moving the sequence, whose position the client is setting. */
  public synchronized void keepFromMoving(Sequence sequence) {
    long greatest = of(sequence.oid()).greatest();
    if (greatest > 0) {
      counters.raiseMark(sequence, greatest);
    }
    given.remove(sequence.oid());
  }

  /** Returns what forgets the values that are given from now on. */
  synchronized Runnable savepoint() {
    Map<Long, GivenValues> kept = Map.copyOf(given);
    return () -> restore(kept);
  }

  private synchronized void restore(Map<Long, GivenValues> kept) {
    given.clear();
    given.putAll(kept);
  }

  /** Must be called before the load's rows can be seen, with the version that will show them. */
  synchronized void moveSequences(Namespace next) {
    for (Sequence sequence : sequencesIn(next)) {
      GivenValues values = of(sequence.oid());
      if (restored.contains(sequence.oid())) {
        keepFromMoving(sequence);
      } else {
        counters.movePast(sequence, values);
      }
    }
  }

  /** Returns the sequences that have been given values, as a namespace defines them. */
  synchronized List<Sequence> sequencesIn(Namespace namespace) {
    return given.keySet().stream().flatMap(oid -> namespace.sequence(oid).stream()).toList();
  }
}
