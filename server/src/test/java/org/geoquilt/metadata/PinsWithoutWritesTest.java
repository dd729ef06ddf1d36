package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pins of a gateway whose store can catch up by a read index. */
class PinsWithoutWritesTest {

  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final MemoryEnsemble.Client connection = ensemble.connect();
  private final Catalog gateway = new Catalog(connection);
  private final Catalog other = new Catalog(ensemble.connect());
  private int writes;

  @BeforeEach
  void countWrites() {
    connection.setHasReadIndex(true);
    connection.setFaults(
        () -> {
          writes++;
          return MemoryEnsemble.Fault.NONE;
        });
    gateway.pin().close();
    writes = 0;
  }

  @Test
  void testPinsAreFreshAndRetainedWithoutAWrite() {
    for (int round = 0; round < 10; round++) {
      long version = commit();
      try (SnapshotPin pin = gateway.pin()) {
        commit();
        assertThat(pin.snapshot().version()).isEqualTo(version);
        assertThat(pinned().includes(version)).isTrue();
      }
    }
    assertThat(writes).isZero();
  }

  @Test
  void testLowWaterMarkAdvancesAndEndsWhenIdle() {
    long version = commit();
    gateway.pin().close();
    long head = commit();

    gateway.maintain();
    assertThat(pinned().oldest()).isEqualTo(version);
    gateway.maintain();
    assertThat(pinned().oldest()).isEqualTo(head);
  }

  @Test
  void testPinWritesWithoutAReadIndex() {
    connection.setHasReadIndex(false);
    gateway.pin().close();
    assertThat(writes).isEqualTo(1);
  }

  @Test
  void testPinRestoresTheMarkOfALostSession() {
    connection.expire();
    try (SnapshotPin pin = gateway.pin()) {
      commit();
      assertThat(pinned().includes(pin.snapshot().version())).isTrue();
    }
  }

  @Test
  void testThoseWhoArriveDuringARoundShareTheNextAndLeaveTheLockAlone() throws Exception {
    connection.setHasReadIndex(false);
    List<FutureTask<SnapshotPin>> pins = new ArrayList<>();
    Set<Object> blockers = new HashSet<>();
    AtomicLong committed = new AtomicLong();
    connection.setFaults(
        () -> {
          if (writes++ == 0) {
            committed.set(commit());
            for (int i = 0; i < 8; i++) {
              pins.add(new FutureTask<>(gateway::pin));
              blockers.add(awaitBlocker(Thread.ofPlatform().daemon().start(pins.getLast())));
            }
          }
          return MemoryEnsemble.Fault.NONE;
        });

    gateway.pin().close();

    for (FutureTask<SnapshotPin> pin : pins) {
      assertThat(pin.get().snapshot().version()).isEqualTo(committed.get());
    }
    assertThat(writes).isEqualTo(2);
    assertThat(blockers).as("what the waiting threads were parked on").hasSize(pins.size());
  }

  private static Object awaitBlocker(Thread thread) {
    Object blocker = null;
    while (blocker == null) {
      Thread.onSpinWait();
      blocker = LockSupport.getBlocker(thread);
    }
    return blocker;
  }

  private SnapshotPins.Pinned pinned() {
    CatalogEntries entries = new CatalogEntries(ensemble.connect());
    VersionReader versions = new VersionReader(entries);
    return new SnapshotPins(entries, versions, new HeadAndStamp(entries.store(), versions))
        .anywhere(other.latest().version());
  }

  private long commit() {
    try (Lease write = other.openWrite()) {
      return other
          .update(write, base -> new CatalogChange(CatalogTest.withPart(base, write.id())))
          .version();
    }
  }
}
