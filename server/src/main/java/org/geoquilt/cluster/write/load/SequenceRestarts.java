package org.geoquilt.cluster.write.load;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.metadata.SequenceCounters;

/**
 * Validates one load against restarts of sequences, in place of PostgreSQL's lock. A restart counts
 * from a new {@link Sequence.Origin}, while transactions that overlap with it count on from the old
 * one. The second of the two to commit must make sure that no number is given by both. Thread-safe,
 * since any thread of a query may call {@code nextval}.
 */
public final class SequenceRestarts {
  /** The range of the numbers that the load has drawn from one origin. */
  private record Drawn(Sequence sequence, long least, long greatest) {
    Drawn merge(Drawn other) {
      return new Drawn(sequence, Math.min(least, other.least), Math.max(greatest, other.greatest));
    }
  }

  /** A sequence and its position, as they were before the load first restarted it. */
  private record Restart(Sequence before, SequencePosition position) {}

  private final SequenceCounters counters;
  private final Map<Long, Drawn> drawnByOrigin = new HashMap<>();
  private final Map<Long, Restart> restartsByOid = new HashMap<>();
  private final Set<Long> altered = new HashSet<>();

  SequenceRestarts(SequenceCounters counters) {
    this.counters = counters;
  }

  public synchronized void noteDraw(Sequence sequence, NumberRun numbers) {
    note(new Drawn(sequence, numbers.least(), numbers.greatest()));
  }

  private void note(Drawn drawn) {
    drawnByOrigin.merge(drawn.sequence.origin().id(), drawn, Drawn::merge);
  }

  public synchronized void noteAlteration(Sequence sequence) {
    altered.add(sequence.oid());
  }

  /** Whether the load has altered the sequence's options, and not restarted it since. */
  public synchronized boolean hasAltered(Sequence sequence) {
    return altered.contains(sequence.oid());
  }

  /**
   * Says that the load leaves this origin. It may repeat its own numbers, since it asks for that.
   */
  synchronized void noteRestart(Sequence before) {
    altered.remove(before.oid());
    drawnByOrigin.remove(before.origin().id());
    restartsByOid.computeIfAbsent(before.oid(), _ -> new Restart(before, positionOf(before)));
  }

  /** Returns the sequences that the load has drawn from, once for each origin. */
  synchronized List<Sequence> drawnFrom() {
    return drawnByOrigin.values().stream().map(Drawn::sequence).toList();
  }

  /** Fails with 40001 if a sequence of the next version would give a number twice. */
  synchronized void validate(Namespace next) {
    restartsByOid.forEach(
        (oid, restart) -> next.sequence(oid).ifPresent(after -> checkOwnRestart(restart, after)));
    for (Drawn drawn : List.copyOf(drawnByOrigin.values())) {
      next.sequence(drawn.sequence.oid())
          .filter(now -> now.origin().id() != drawn.sequence.origin().id())
          .ifPresent(restarted -> passOwnNumbers(drawn, restarted));
    }
  }

  private void checkOwnRestart(Restart restart, Sequence after) {
    SequencePosition reached = positionOf(restart.before);
    if (!reached.equals(restart.position) && !startsAfter(after, reached.last())) {
      throw TableEdit.conflict("used the sequence", after);
    }
  }

  private void passOwnNumbers(Drawn drawn, Sequence restarted) {
    SequenceOptions options = restarted.options();
    long first = options.ascends() ? drawn.least : drawn.greatest;
    long last = options.ascends() ? drawn.greatest : drawn.least;
    if (!startsAfter(restarted, last) && !counters.tryToSkip(restarted, first, last)) {
      throw TableEdit.conflict("restarted the sequence", restarted);
    }
    drawnByOrigin.remove(drawn.sequence.origin().id());
    note(new Drawn(restarted, drawn.least, drawn.greatest));
  }

  private static boolean startsAfter(Sequence sequence, long number) {
    return sequence.options().precedes(number, sequence.origin().position().last());
  }

  private SequencePosition positionOf(Sequence sequence) {
    return counters.positions(List.of(sequence)).getFirst();
  }

  /** Returns what forgets all that is noted from now on. */
  synchronized Runnable savepoint() {
    SequenceRestarts kept = new SequenceRestarts(counters);
    kept.copyFrom(this);
    return () -> copyFrom(kept);
  }

  private synchronized void copyFrom(SequenceRestarts other) {
    drawnByOrigin.clear();
    drawnByOrigin.putAll(other.drawnByOrigin);
    restartsByOid.clear();
    restartsByOid.putAll(other.restartsByOid);
    altered.clear();
    altered.addAll(other.altered);
  }
}
