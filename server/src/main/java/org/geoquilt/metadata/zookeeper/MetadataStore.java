package org.geoquilt.metadata.zookeeper;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One client's view of a replicated tree of small values, with ZooKeeper's guarantees.
 *
 * <p>Transactions take effect in one order. Reads may lag, but never go back, and they see all that
 * came before this client's last transaction that was applied or refused. A method that finds no
 * quorum for a while fails with 58000, having written nothing.
 */
public interface MetadataStore extends AutoCloseable {
  /**
   * What a path holds.
   *
   * @param revision 0 when created, and another after each replacement. It wraps around
   * @param owner the session that an ephemeral entry ends with, or 0
   * @param created when the store put its creation in order, in the store's own unit, or 0 if that
   *     is not known
   * @param modified the same for its last replacement
   */
  record Entry(byte[] data, int revision, long owner, long created, long modified) {
    public Entry(byte[] data, int revision, long owner) {
      this(data, revision, owner, 0, 0);
    }

    public long createdMicros() {
      return TransactionClock.micros(created);
    }

    public long modifiedMicros() {
      return TransactionClock.micros(modified);
    }

    /** Whether one machine's clock dated its last change, and no {@link TransactionClock}. */
    public boolean isDatedByOneClock() {
      return modified != modifiedMicros();
    }
  }

  /** A place in the order of transactions. A recovery may reuse one, but never in one session. */
  record Position(long session, long transaction) {}

  /**
   * Some entries as they were at a position, or later. The position is empty if it is not known.
   */
  record Reading(Optional<Position> position, List<Optional<Entry>> entries) {}

  enum Outcome {
    APPLIED,
    REFUSED,
    /** The connection broke. The transaction may have taken effect, or may do so yet. */
    UNKNOWN
  }

  Optional<Entry> read(String path);

  /** Reads some small entries in the given order, with one round trip if the store can do that. */
  default List<Optional<Entry>> readAll(List<String> paths) {
    return paths.stream().map(this::read).toList();
  }

  /** Does the same for a few entries of any size, whose requests do not wait for each other. */
  default List<Optional<Entry>> readEach(List<String> paths) {
    return readAll(paths);
  }

  /** The names of the entries directly under a path that exists. */
  List<String> list(String path);

  Outcome apply(List<StoreOperation> operations);

  /**
   * Tries, without a write, to make later reads see every transaction that ended before this call.
   * If it returns false, only a transaction does that.
   */
  default boolean tryCatchUp() {
    return false;
  }

  /**
   * Does as {@link #tryCatchUp} and then {@link #readAll}, in as few round trips as it can.
   *
   * @param earlier a reading of the same paths, which is returned if nothing has happened since
   */
  default Optional<Reading> tryReadLatest(List<String> paths, Optional<Reading> earlier) {
    if (!tryCatchUp()) {
      return Optional.empty();
    }
    Optional<Position> now = position();
    return earlier
        .filter(reading -> now.isPresent() && now.equals(reading.position()))
        .or(() -> Optional.of(new Reading(now, readAll(paths))));
  }

  /**
   * How far in the order of transactions this client has seen, or nothing if that is not known.
   * Reads that follow see at least as far. It does not wait.
   */
  default Optional<Position> position() {
    return Optional.empty();
  }

  /**
   * Reports the name of each entry directly under the path that changes from now on, or runs {@code
   * missed} if some may have gone unreported. Neither may block.
   */
  void watch(String path, Consumer<String> changed, Runnable missed);

  /** Whether its entries outlive this process. Only those of a rehearsal do not. */
  default boolean isDurable() {
    return true;
  }

  /** The current session, or 0 while there is no connection. It does not wait. */
  long session();

  /** Ends the session. */
  @Override
  void close();
}
