package org.geoquilt.metadata.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.version.VersionLeaps;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a load's lease when its gateway's session has expired, as after a long pause. */
class LeaseRenewalTest {
  private static final LeaseOwner GATEWAY = new LeaseOwner("gateway", 1);

  private final MemoryEnsemble.Client store = new MemoryEnsemble().connect();
  private final Catalog catalog = new Catalog(store);
  private final CatalogEntries entries = new CatalogEntries(store);
  private final Leases leases = new Leases(entries);

  private Lease open(boolean listed) {
    long _ = catalog.newId();
    Lease lease = leases.defer("label");
    if (listed) {
      leases.maintain();
      leases.maintain();
    }
    assertThat(leases.openWrites()).hasSize(listed ? 1 : 0);
    return lease;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testLoadThatHasSentNothingGoesOn(boolean listed) {
    Lease lease = open(listed);
    store.expire();
    long collectedBelow = leases.firstOpenId();
    assertThat(lease.isHeld()).isTrue();
    assertThat(lease.newPartId()).isGreaterThanOrEqualTo(collectedBelow);
    assertThat(leases.openWrites()).containsExactly(lease.id());
  }

  @Test
  void testLoadWhosePartMayBeCollectedEnds() {
    Lease lease = open(true);
    long _ = lease.newPartId();
    store.expire();
    assertThat(lease.isHeld()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testLoadThatMayHaveReadLostCommitsEnds(boolean listed) {
    Lease lease = open(listed);
    store.expire();
    assertThat(
            ForcedRecoveries.tryToAdd(
                entries, leases, head -> VersionLeaps.planning(entries, head)))
        .isTrue();
    assertThat(lease.isHeld()).isFalse();
    leases.maintain();
    leases.maintain();
    assertThat(lease.isHeld()).isFalse();
  }

  @Test
  void testLoadGoesOnIfNobodyHasCollectedItsPart() {
    leases.ownLoadsAs(GATEWAY);
    Lease lease = open(true);
    long part = lease.newPartId();
    store.expire();
    assertThat(lease.isHeld()).isTrue();
    assertThat(leases.firstOpenId()).isLessThanOrEqualTo(part);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testOwnedLeaseOfALoadThatHasSentNothingIsNeitherLostNorLeftBehind(boolean wasEnded) {
    leases.ownLoadsAs(GATEWAY);
    Lease lease = open(true);
    store.expire();
    if (wasEnded) {
      leases.openWrites().forEach(leases::tryEnd);
    }
    assertThat(lease.isHeld()).isTrue();
    long id = lease.id();
    assertThat(leases.openWrites()).containsExactly(id);
    lease.close();
    assertThat(leases.openWrites()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testForcedRecoveryEndsAnOwnedLease(boolean hasPart) {
    leases.ownLoadsAs(GATEWAY);
    Lease lease = open(true);
    if (hasPart) {
      long _ = lease.newPartId();
    }
    store.expire();
    assertThat(
            ForcedRecoveries.tryToAdd(
                entries, leases, head -> VersionLeaps.planning(entries, head)))
        .isTrue();
    assertThat(lease.isHeld()).isFalse();
  }
}
