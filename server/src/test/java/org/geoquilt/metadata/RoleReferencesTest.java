package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.ScramVerifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** These tests put another node's commit between a change's check and its write. */
class RoleReferencesTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final MemoryEnsemble.Client store = ensemble.connect();
  private final Catalog here = new Catalog(store);
  private final Catalog there = new Catalog(ensemble.connect());

  @BeforeEach
  void createAnn() {
    there.users().bootstrap(() -> ScramVerifier.of("first"));
    there.users().update("geoquilt", "geoquilt", all -> all.create("ann"));
  }

  private void beforeNextWrite(Runnable work) {
    store.setFaults(
        () -> {
          store.setFaults(() -> MemoryEnsemble.Fault.NONE);
          work.run();
          return MemoryEnsemble.Fault.NONE;
        });
  }

  private static CatalogChange tableOfAnn(Snapshot head, long id) {
    Table table = new Table(id, "t", List.of(), List.of());
    return new CatalogChange(head.withTable((Table) table.withRights("ann", Protection.INITIAL)));
  }

  @Test
  void testDropSeesATableThatIsMadeAfterItsCheck() {
    UnaryOperator<Accounts> drop =
        all -> {
          beforeNextWrite(
              () -> {
                try (Lease lease = there.openWrite()) {
                  there.update(lease, head -> tableOfAnn(head, lease.id()));
                }
              });
          return all.drop("ann");
        };

    assertThatThrownBy(() -> here.users().update("geoquilt", "geoquilt", drop))
        .hasMessageContaining("cannot be dropped");
  }

  @Test
  void testCommitDecidesAgainIfARoleIsReplacedAfterItsCheck() {
    List<String> ids = new ArrayList<>();
    try (Lease lease = here.openWrite()) {
      beforeNextWrite(
          () -> there.users().update("geoquilt", "geoquilt", all -> all.drop("ann").create("ann")));

      here.update(
          lease,
          head -> {
            here.users().refresh();
            ids.add(here.users().known().named("ann").lastingId());
            return tableOfAnn(head, lease.id());
          });
    }

    assertThat(ids).hasSize(2).doesNotHaveDuplicates();
  }
}
