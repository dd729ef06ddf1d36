package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks that a commit which conflicts with nothing does not fail for losing races. */
class CatalogCommitterTest {
  @Test
  @Tag("slow")
  void testCommitOutlastsHundredsOfRivals() {
    MemoryEnsemble ensemble = new MemoryEnsemble();
    Catalog slow = new Catalog(ensemble.connect());
    Catalog rival = new Catalog(ensemble.connect());
    try (Lease lease = slow.openLoad(null)) {
      LoadRecord load =
          slow.commit(
              lease,
              LoadRequest.UNLABELLED,
              head -> {
                if (head.version() < 310) {
                  rival.commit(rival.openLoad(null), LoadRequest.UNLABELLED, CatalogChange::new);
                }
                return new CatalogChange(head);
              });

      assertThat(load.version()).isEqualTo(311);
    }
  }
}
