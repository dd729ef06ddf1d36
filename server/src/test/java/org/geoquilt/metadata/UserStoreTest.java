package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.ScramVerifier;
import org.junit.jupiter.api.Test;

class UserStoreTest {
  @Test
  void testPinRenewsTheLeaseOfTheUsers() throws InterruptedException {
    Catalog gateway = new Catalog(new MemoryEnsemble().connect());
    gateway.users().update(none -> none.readmit(ScramVerifier.of("a long password")));
    gateway.users().refresh();
    Thread.sleep(5);

    long beforePin = System.nanoTime();
    gateway.pin().close();
    gateway.users().refreshAfterPin();

    assertThat(gateway.users().staleness().toNanos()).isLessThan(System.nanoTime() - beforePin);
  }

  @Test
  void theUsersOfACatalogThatWentBackAreNotBelieved() {
    MetadataStore store = new MemoryEnsemble().connect();
    Catalog catalog = new Catalog(store);
    byte[] firstHead = store.read(CatalogEntries.HEAD).orElseThrow().data();
    catalog.users().bootstrap(() -> ScramVerifier.of("first"));
    try (Lease lease = catalog.openWrite()) {
      catalog.update(
          lease,
          head ->
              new CatalogChange(head.withTable(new Table(lease.id(), "t", List.of(), List.of()))));
    }
    catalog.users().refresh();
    Accounts before = catalog.users().known();

    store.apply(
        List.of(new StoreOperation.Replace(CatalogEntries.HEAD, firstHead, StoreOperation.ANY)));
    catalog.users().update(_ -> Accounts.none().readmit(ScramVerifier.of("second")));

    assertThatThrownBy(catalog.users()::refresh).hasMessageContaining("went back");
    catalog.users().refreshIfPossible();
    assertThat(catalog.users().known()).isEqualTo(before);
  }

  @Test
  void testListenersRunOutsideTheCallersCheckpoint() {
    MemoryEnsemble ensemble = new MemoryEnsemble();
    UserStore here = new Catalog(ensemble.connect()).users();
    new Catalog(ensemble.connect()).users().bootstrap(() -> ScramVerifier.of("first"));
    List<String> ran = new ArrayList<>();
    Runnable _ =
        here.listen(
            () -> {
              Checkpoint.pass();
              ran.add("the listener");
            });

    Checkpoint.during(
        () -> ran.add("the caller's checkpoint"),
        () -> {
          here.refresh();
          return null;
        });

    assertThat(ran).containsExactly("the listener");
  }
}
