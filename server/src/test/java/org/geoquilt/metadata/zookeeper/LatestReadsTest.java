package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.metadata.zookeeper.MetadataStore.Position;
import org.geoquilt.metadata.zookeeper.MetadataStore.Reading;
import org.junit.jupiter.api.Test;

/** The session 1 has seen the transaction 10. */
class LatestReadsTest {
  private final LatestReads reads = new LatestReads();
  private final AtomicInteger count = new AtomicInteger();

  private static Optional<Reading> at(long session, long transaction) {
    return Optional.of(new Reading(Optional.of(new Position(session, transaction)), List.of()));
  }

  /** The server has applied the transaction 10 at the first read, and one more at each later. */
  private Optional<Reading> read(long index, Optional<Reading> earlier) {
    return reads.read(
        () -> index < 0 ? OptionalLong.empty() : OptionalLong.of(index),
        new Position(1, 10),
        earlier,
        () -> at(1, 10 + count.getAndIncrement()));
  }

  @Test
  void testIdleCatalogIsNotReadAgain() {
    assertThat(read(10, at(1, 10))).isEqualTo(at(1, 10));
    assertThat(count).hasValue(0);
  }

  @Test
  void testReadsUntilTheServerHasReachedTheIndex() {
    assertThat(read(13, at(1, 10))).isEqualTo(at(1, 13));
  }

  @Test
  void testReadingOfAnotherSessionDoesNotCount() {
    assertThat(read(10, at(2, 50))).isEqualTo(at(1, 10));
  }

  @Test
  void testDoubtLeavesItToAWrite() {
    assertThat(read(-1, at(1, 10))).as("no index").isEmpty();
    assertThat(read(9, at(1, 10))).as("a leader of another history").isEmpty();
    assertThat(read(1L << Integer.SIZE, at(1, 10))).as("a later leader").isEmpty();
    assertThat(read(100, at(1, 10))).as("a server that lags").isEmpty();
  }
}
