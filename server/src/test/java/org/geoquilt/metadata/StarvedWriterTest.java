package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.Test;

/**
 * A gateway whose call to the committer has broken settles the doubt, opens a lease, and commits
 * the load itself. In each step it races the committer's epochs, which here are always quicker.
 */
class StarvedWriterTest {
  private static final int MOST_EPOCHS = 20;

  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog committer = new Catalog(ensemble.connect());
  private final MemoryEnsemble.Client connection = ensemble.connect();
  private final Catalog gateway = new Catalog(connection);
  private final AtomicInteger epochs = new AtomicInteger();

  @Test
  void testDoubtIsSettledBesideAFeed() {
    CommitFence.Ticket ticket = gateway.fence().newTicket(0);
    besideAFeed(() -> assertThat(gateway.fence().resolve(ticket)).isEmpty());
  }

  @Test
  void testLeaseIsOpenedBesideAFeed() {
    besideAFeed(() -> assertThat(gateway.openWrite().isHeld()).isTrue());
  }

  @Test
  void testIdIsTakenBesideAFeed() {
    besideAFeed(() -> assertThat(gateway.hasIssued(gateway.newId())).isTrue());
  }

  @Test
  void testEpochOfASecondCommitterCommitsBesideAFeed() {
    Lease lease = gateway.openWrite();
    besideAFeed(() -> commitEpoch(gateway, lease));
  }

  @Test
  void testClaimOfADeadWriterDelaysOnlyOneEpoch() {
    gateway.priority().claim();
    AtomicInteger pauses = new AtomicInteger();

    committer.priority().respect(pauses::incrementAndGet);

    assertThat(pauses).hasValue(100);
    assertThat(isClaimed()).isFalse();
  }

  private void besideAFeed(Runnable write) {
    connection.setFaults(
        () -> {
          if (!isClaimed()) {
            assertThat(epochs.incrementAndGet()).isLessThan(MOST_EPOCHS);
            commitEpoch(committer, committer.openWrite());
          }
          return MemoryEnsemble.Fault.NONE;
        });
    write.run();
    assertThat(epochs).hasPositiveValue();
    assertThat(isClaimed()).isFalse();
  }

  private static void commitEpoch(Catalog catalog, Lease lease) {
    catalog.commitAll(
        lease,
        Map.of(lease.id(), LoadRequest.UNLABELLED),
        () -> catalog.commitState(List.of(), List.of()),
        _ -> 0,
        state -> new CatalogChange(state.snapshot()));
  }

  private boolean isClaimed() {
    return committer.commitState(List.of(), List.of()).isPriorityClaimed();
  }
}
