package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The round trips of a busy gateway's pins, and pins that pass each other. */
class OverlappingPinsTest {
  private static final List<String> READS = List.of("read", "readAll", "readEach", "tryReadLatest");

  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final MemoryEnsemble.Client connection = ensemble.connect();
  private final Catalog other = new Catalog(ensemble.connect());
  private final List<String> trips = Collections.synchronizedList(new ArrayList<>());

  /** It runs once, when the next answer is on its way. */
  private final AtomicReference<Runnable> delay = new AtomicReference<>(() -> {});

  private final Catalog gateway =
      new Catalog(
          Reflection.newProxy(
              MetadataStore.class,
              (_, method, arguments) -> {
                Object result = method.invoke(connection, arguments);
                if (READS.contains(method.getName())) {
                  trips.add(method.getName());
                  delay.getAndSet(() -> {}).run();
                }
                return result;
              }));

  @BeforeEach
  void pinOnce() {
    connection.setHasReadIndex(true);
    commit();
    gateway.pin().close();
  }

  private long commit() {
    try (Lease write = other.openWrite()) {
      return other
          .update(write, base -> new CatalogChange(CatalogTest.withPart(base, write.id())))
          .version();
    }
  }

  @Test
  void testPinTakesOneRoundTripAndOneMoreForAnyFewCommits() {
    for (int commits = 0; commits < 20; commits++) {
      for (int commit = 0; commit < commits; commit++) {
        commit();
      }
      trips.clear();
      try (SnapshotPin pin = gateway.pin()) {
        assertThat(pin.snapshot().tables()).isEqualTo(other.latest().tables());
      }
      assertThat(trips).hasSize(commits == 0 ? 1 : 2);
    }
  }

  @Test
  void testLaterPinPassesASlowOneWhoseVersionIsKept() {
    long slow = commit();
    delay.set(
        () -> {
          for (int commit = 0; commit < 3; commit++) {
            assertThat(commit()).isEqualTo(pinElsewhere());
            gateway.maintain();
          }
          gateway.maintain();
          other.trimVersions(0);
        });

    try (SnapshotPin pin = gateway.pin()) {
      assertThat(pin.snapshot().version()).isEqualTo(slow);
      assertThat(other.pin(slow)).isPresent();
    }
  }

  /** The limit only ends a deadlock. */
  private long pinElsewhere() {
    try (SnapshotPin pin =
        CompletableFuture.supplyAsync(gateway::pin, Thread::startVirtualThread)
            .orTimeout(1, TimeUnit.MINUTES)
            .join()) {
      return pin.snapshot().version();
    }
  }
}
