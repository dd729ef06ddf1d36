package org.geoquilt.cluster.write;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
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

  GivenColumnValues(SequenceCounters counters) {
    this.counters = counters;
  }

  public synchronized void add(long sequence, GivenValues values) {
    if (values.greatest() > 0) {
      given.merge(sequence, values, GivenValues::merge);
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
  public void keepFromMoving(Sequence sequence) {
    long greatest = of(sequence.oid()).greatest();
    if (greatest > 0) {
      counters.raiseMark(sequence, greatest);
    }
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
    for (long oid : given.keySet()) {
      Optional<Sequence> sequence = next.sequence(oid);
      if (restored.contains(oid)) {
        sequence.ifPresent(this::keepFromMoving);
      } else {
        sequence.ifPresent(each -> counters.movePast(each, of(oid).greatest()));
      }
    }
    given.clear();
  }
}
