package org.geoquilt.metadata;

import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.operator.write.GivenValues;

/**
 * The state of sequences. It is outside all transactions, so that concurrent loads never conflict
 * over a sequence, and a load that is aborted leaves a gap. A number is given out only after the
 * compare-and-set that passes it is durable. An attempt whose outcome is unknown is repeated, which
 * may skip numbers but gives none twice.
 *
 * <p>The state has two parts. The <em>position</em> is what {@code setval} sets. It is kept under
 * the id of the sequence's {@link Sequence.Origin}. The <em>high-water mark</em> is the greatest
 * number that was ever drawn, or stored in a column that the sequence numbers. It is kept under
 * {@link Sequence#counter} and never goes back, so a number above it repeats no key.
 */
public final class SequenceCounters {
  /**
   * Numbers that belong to the caller alone.
   *
   * @param fresh whether no row can have them yet in a column that the sequence numbers
   */
  public record Draw(NumberRun numbers, boolean fresh) {}

  /**
   * Beyond so many, the oldest position that {@code setval} has left takes the place of the next.
   */
  private static final int MAX_SET_BACKS = 8;

  private final CatalogEntries entries;
  private final CombinedDraws<Sequence> combined = new CombinedDraws<>();

  SequenceCounters(CatalogEntries entries) {
    this.entries = entries;
  }

  /**
   * Draws so many numbers, or fewer if the sequence reaches its limit. With none left it throws.
   *
   * @param given the values that the caller's transaction has put in the sequence's columns
   */
  public Draw draw(Sequence sequence, long wanted, GivenValues given) {
    return given.equals(GivenValues.NONE)
        ? combined.draw(sequence, wanted, total -> drawAlone(sequence, total, given))
        : drawAlone(sequence, wanted, given);
  }

  private Draw drawAlone(Sequence sequence, long wanted, GivenValues given) {
    SequenceOptions options = sequence.options();
    return CatalogEntries.retry(
        () -> {
          State state = new State(sequence);
          SequencePosition from = given.pastThoseInTheWay(state.position(), wanted, options);
          Optional<NumberRun> run = options.after(from, wanted);
          if (run.isEmpty()) {
            // The read may have lagged behind a setval.
            if (state.isCurrent()) {
              throw exhausted(sequence);
            }
            return Optional.empty();
          }
          NumberRun numbers = run.get();
          boolean fresh =
              numbers.least() > state.mark()
                  && (options.countsUpByOne() || numbers.least() > given.greatest());
          return Optional.of(new Draw(numbers, fresh))
              .filter(
                  _ -> state.write(new SequencePosition(numbers.last(), true), numbers.greatest()));
        });
  }

  public static SqlException exhausted(Sequence sequence) {
    SequenceOptions options = sequence.options();
    boolean ascends = options.increment() > 0;
    return new SqlException(
        SqlState.SEQUENCE_LIMIT_EXCEEDED,
        "nextval: reached %s value of sequence \"%s\" (%d)"
            .formatted(
                ascends ? "maximum" : "minimum",
                sequence.name(),
                ascends ? options.max() : options.min()));
  }

  /**
   * Sets the position exactly once. A write whose answer was lost may have been applied, and to
   * repeat it would give the numbers again that others have drawn since. So the entry counts these
   * calls. If the count has risen, this call has taken effect, or counts as overwritten by another.
   */
  public void set(Sequence sequence, SequencePosition position) {
    CatalogEntries.retryUntil(entries::catchUp);
    long earlierSets = new State(sequence).sets();
    long version =
        entries.value(CatalogEntries.HEAD, CatalogProto.Root.parser()).orElseThrow().getVersion();
    CatalogEntries.retryUntil(
        () -> {
          State state = new State(sequence);
          return state.sets() != earlierSets || state.set(position, version);
        });
  }

  /** Returns the high-water mark, as of this node's last pin or write. */
  public long mark(Sequence sequence) {
    return new State(sequence).mark();
  }

  /** Returns a position beyond every number that was given out in this direction, if any was. */
  public Optional<SequencePosition> furthestEver(Sequence sequence) {
    CatalogProto.SequenceCounter stored = new State(sequence).counter.stored();
    Optional<Long> furthest =
        !sequence.options().ascends()
            ? Optional.of(stored.getFurthestDown()).filter(_ -> stored.hasFurthestDown())
            : stored.getMark() > 0
                ? Optional.of(stored.getMark())
                : Optional.of(stored.getFurthestUp()).filter(_ -> stored.hasFurthestUp());
    return furthest.map(last -> new SequencePosition(last, true));
  }

  /**
   * Returns the positions from which {@code setval} has gone back, at this version or since. The
   * furthest comes first.
   */
  public List<SequencePosition> leftSince(Sequence sequence, long version) {
    return new State(sequence)
        .origin.stored().getSetBacksList().stream()
            .filter(each -> each.getVersion() >= version)
            .map(each -> new SequencePosition(each.getLast(), true))
            .toList();
  }

  /** Raises the high-water mark to a value that a row may get, and leaves the position alone. */
  public void raiseMark(Sequence sequence, long value) {
    CatalogEntries.retryUntil(
        () -> {
          State state = new State(sequence);
          return value <= state.mark() || state.write(state.position(), value);
        });
  }

  /** Moves the sequence past values that are about to be stored, and raises the high-water mark. */
  public void movePast(Sequence sequence, GivenValues values) {
    CatalogEntries.retryUntil(() -> new State(sequence).movePast(values));
  }

  /** Moves the sequence past a range of numbers, or returns false if it may have given one. */
  public boolean tryToSkip(Sequence sequence, long first, long last) {
    return CatalogEntries.retry(
        () -> {
          State state = new State(sequence);
          SequencePosition now = state.position();
          if (now.called() && !sequence.options().precedes(now.last(), first)) {
            return Optional.of(false);
          }
          return Optional.of(true).filter(_ -> state.write(sequence.options().past(now, last), 0));
        });
  }

  /** The positions of these sequences, with every change that was made before this call. */
  public List<SequencePosition> positions(List<Sequence> sequences) {
    if (!sequences.isEmpty()) {
      CatalogEntries.retryUntil(entries::catchUp);
    }
    return sequences.stream().map(sequence -> new State(sequence).position()).toList();
  }

  /**
   * Deletes the entries of sequences that were dropped or restarted, or never committed. A backup
   * reads those of its snapshot, so they stay while that is retained. They also stay while history
   * has their sequence, which may be put back.
   */
  void forgetDropped(long firstOpenId, Snapshot latest, Supplier<Retention> retention) {
    Set<Long> unused = new HashSet<>(entries.numbers(CatalogEntries.SEQUENCES));
    unused.removeIf(id -> id >= firstOpenId);
    removeUsed(unused, latest);
    if (!unused.isEmpty()) {
      retention.get().snapshots().forEach(kept -> removeUsed(unused, kept));
    }
    for (long id : unused) {
      entries.apply(List.of(new StoreOperation.Delete(pathOf(id), StoreOperation.ANY)));
    }
  }

  private static void removeUsed(Set<Long> ids, Snapshot snapshot) {
    for (Sequence sequence :
        Iterables.concat(snapshot.namespace().sequences(), snapshot.history().sequences())) {
      ids.remove(sequence.counter());
      ids.remove(sequence.origin().id());
    }
  }

  private static String pathOf(long id) {
    return CatalogEntries.path(CatalogEntries.SEQUENCES, id);
  }

  /** One entry as it was read. It need not exist yet. */
  private record Entry(
      String path, Optional<CatalogEntries.Read<CatalogProto.SequenceCounter>> read) {
    CatalogProto.SequenceCounter stored() {
      return read.map(CatalogEntries.Read::value)
          .orElse(CatalogProto.SequenceCounter.getDefaultInstance());
    }

    long mark() {
      return stored().getMark();
    }

    /** Formats 1 and 2 kept one number, which was both the mark and the last one given out. */
    Optional<SequencePosition> position() {
      CatalogProto.SequenceCounter stored = stored();
      if (stored.hasLast()) {
        return Optional.of(new SequencePosition(stored.getLast(), stored.getCalled()));
      }
      return Optional.of(new SequencePosition(mark(), true))
          .filter(_ -> !stored.hasCalled() && mark() > 0);
    }

    StoreOperation replacedBy(
        long mark, Optional<SequencePosition> position, CatalogProto.SequenceCounter rest) {
      CatalogProto.SequenceCounter.Builder next =
          rest.toBuilder().setMark(mark).clearLast().setCalled(false);
      position.ifPresent(at -> next.setLast(at.last()).setCalled(at.called()));
      byte[] data = CatalogEntries.encode(next.build());
      return read.isPresent()
          ? new StoreOperation.Replace(path, data, read.get().revision())
          : new StoreOperation.Create(path, data, false);
    }
  }

  /** One attempt's view of a sequence. Unless that was restarted, both parts are in one entry. */
  private final class State {
    private final Sequence sequence;
    private final Entry counter;
    private final Entry origin;

    State(Sequence sequence) {
      this.sequence = sequence;
      counter = entry(sequence.counter());
      origin = sequence.wasRestarted() ? entry(sequence.origin().id()) : counter;
    }

    private Entry entry(long id) {
      return new Entry(pathOf(id), entries.read(pathOf(id), CatalogProto.SequenceCounter.parser()));
    }

    long mark() {
      return counter.mark();
    }

    SequencePosition position() {
      return origin.position().orElse(sequence.origin().position());
    }

    long sets() {
      return origin.stored().getSets();
    }

    boolean movePast(GivenValues values) {
      SequencePosition next =
          sequence.options().past(position(), values.furthest(sequence.options()));
      return (next.equals(position()) && values.greatest() <= mark())
          || write(next, values.greatest());
    }

    boolean isCurrent() {
      return write(position(), 0);
    }

    /** Returns whether nobody else has written since the read. The mark is never lowered. */
    boolean write(SequencePosition position, long reached) {
      return write(position, reached, origin.stored());
    }

    /** Writes a call of setval, with the position that it goes back from, if it does. */
    boolean set(SequencePosition position, long version) {
      CatalogProto.SequenceCounter.Builder next = origin.stored().toBuilder().setSets(sets() + 1);
      SequencePosition left = position();
      SequenceOptions options = sequence.options();
      if (left.called()
          && !left.equals(position)
          && !options.precedes(left.last(), position.last())) {
        next.clearSetBacks();
        origin.stored().getSetBacksList().stream()
            .filter(earlier -> options.precedes(left.last(), earlier.getLast()))
            .forEach(next::addSetBacks);
        next.addSetBacksBuilder().setVersion(version).setLast(left.last());
        if (next.getSetBacksCount() > MAX_SET_BACKS) {
          next.getSetBacksBuilder(1).setLast(next.getSetBacks(0).getLast());
          next.removeSetBacks(0);
        }
      }
      return write(position, 0, next.build());
    }

    /** Returns the counter's entry once the sequence has come to a position. */
    private CatalogProto.SequenceCounter having(
        CatalogProto.SequenceCounter stored, SequencePosition reached) {
      long last = reached.last();
      if (!reached.called()) {
        return stored;
      } else if (!sequence.options().ascends()) {
        return stored.toBuilder()
            .setFurthestDown(
                stored.hasFurthestDown() ? Math.min(last, stored.getFurthestDown()) : last)
            .build();
      }
      return last > 0
          ? stored
          : stored.toBuilder()
              .setFurthestUp(stored.hasFurthestUp() ? Math.max(last, stored.getFurthestUp()) : last)
              .build();
    }

    private boolean write(
        SequencePosition position, long reached, CatalogProto.SequenceCounter ofOrigin) {
      long mark = Math.max(mark(), reached);
      if (!sequence.wasRestarted()) {
        return entries.apply(
            List.of(counter.replacedBy(mark, Optional.of(position), having(ofOrigin, position))));
      }
      // The first position stays as it is, since the restart may yet be rolled back.
      return entries.apply(
          List.of(
              counter.replacedBy(mark, counter.position(), having(counter.stored(), position)),
              origin.replacedBy(0, Optional.of(position), ofOrigin)));
    }
  }
}
