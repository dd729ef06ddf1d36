package org.geoquilt.metadata.zookeeper;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.geoquilt.metadata.zookeeper.MetadataStore.Position;
import org.geoquilt.metadata.zookeeper.MetadataStore.Reading;

/**
 * Linearizable reads by a read index: a reading counts if its server had applied every transaction
 * up to an index that was asked for after the call began. The reading itself may be older.
 *
 * <p>While the catalog keeps changing, it reads at the same time as it asks for the index, which
 * mostly makes do with one round trip. Otherwise it reads nothing. Thread-safe.
 */
final class LatestReads {
  /** Each pause between two reads is this much longer than the last, up to the longest. */
  private static final long PAUSE_STEP = Duration.ofMillis(1).toNanos() / 2;

  private static final long LONGEST_PAUSE = Duration.ofMillis(4).toNanos();

  /**
   * These take a quarter of a second or more. A write would queue behind the commit that they wait
   * for, and make the node's other pins write too, so it is no help while a disk is merely slow.
   */
  private static final int MOST_READS = 64;

  /** So long after it last had to read, it expects that it will have to again. */
  private static final long BUSY_NANOS = Duration.ofMillis(250).toNanos();

  private volatile long busyUntil = System.nanoTime();

  /**
   * Returns nothing if only a write can tell.
   *
   * @param seen the session's position when the call began
   * @param reader reads in that session, and returns nothing if it cannot
   */
  Optional<Reading> read(
      Supplier<OptionalLong> readIndex,
      Position seen,
      Optional<Reading> earlier,
      Supplier<Optional<Reading>> reader) {
    Supplier<Optional<Reading>> first =
        System.nanoTime() - busyUntil < 0
            ? CompletableFuture.supplyAsync(reader, Thread::startVirtualThread)::join
            : reader;
    long index = readIndex.get().orElse(-1);
    // Only the leader of this session's own history is believed, and a write settles all else.
    if (index < seen.transaction()
        || ZxidUtils.getEpochFromZxid(index) != ZxidUtils.getEpochFromZxid(seen.transaction())) {
      return Optional.empty();
    }
    Position needed = new Position(seen.session(), index);
    if (earlier.filter(reading -> reaches(reading, needed)).isPresent()) {
      return earlier;
    }
    busyUntil = System.nanoTime() + BUSY_NANOS;
    Optional<Reading> reading = first.get();
    for (int reads = 1; reading.isPresent() && !reaches(reading.get(), needed); reads++) {
      if (reads == MOST_READS) {
        return Optional.empty();
      }
      LockSupport.parkNanos(Math.min((reads - 1) * PAUSE_STEP, LONGEST_PAUSE));
      reading = reader.get();
    }
    return reading;
  }

  private static boolean reaches(Reading reading, Position needed) {
    return reading
        .position()
        .filter(at -> at.session() == needed.session() && at.transaction() >= needed.transaction())
        .isPresent();
  }
}
