package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Checks that a time means what had committed by then, however long a writer was held up. */
class DelayedCommitTimeTest {
  @Test
  void testCommitIsNotDatedBeforeItWasSent() {
    try (TestCluster cluster = new TestCluster(1)) {
      MetadataStore store =
          new ZooKeeperStore(
              cluster.ensemble().servers(), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty());
      AtomicBoolean decided = new AtomicBoolean();
      AtomicReference<Instant> unsent = new AtomicReference<>();
      MetadataStore paused =
          (MetadataStore)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {MetadataStore.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("apply") && decided.getAndSet(false)) {
                      unsent.set(Instant.now());
                      Thread.sleep(20);
                    }
                    return method.invoke(store, arguments);
                  });
      try (Catalog catalog = new Catalog(paused);
          Lease lease = catalog.openWrite()) {
        Table table = new Table(catalog.newOid(), "t", List.of(), List.of());
        Snapshot after =
            catalog.update(
                lease,
                head -> {
                  decided.set(true);
                  return new CatalogChange(head.withTable(table));
                });
        assertThat(catalog.times().versionAt(Instant.now(), after)).contains(after.version());
        assertThat(catalog.times().versionAt(unsent.get(), after)).contains(after.version() - 1);
        assertThat(
                catalog
                    .times()
                    .versionAt(catalog.times().firstTimeFrom(after.version(), after), after))
            .contains(after.version());
      }
    }
  }
}
