package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.Test;

class CopyPinsTest {
  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final CopyPins pins = catalog.copyPins();

  /** Commits, and the first coordinator keeps up. */
  private void commit(int count) {
    for (int made = 0; made < count; made++) {
      long part = catalog.newId();
      try (Lease lease = catalog.openWrite()) {
        Snapshot next =
            catalog.update(lease, base -> new CatalogChange(CatalogTest.withPart(base, part)));
        pins.advance(1, next.version());
      }
      pins.closeStalled();
      catalog.trim();
    }
  }

  private List<Long> retained() {
    return catalog.retention().snapshots().stream().map(Snapshot::version).toList();
  }

  @Test
  void aCopyThatIsAwayKeepsTheVersionsThatItMayHaveAndNoMoreUntilItIsBack() {
    commit(5);
    pins.advance(2, 5);

    commit(200);
    assertThat(retained()).contains(5L, 5L + CopyPins.STALLED_LOOKS).doesNotContain(4L, 30L, 100L);

    pins.advance(2, 205);
    assertThat(retained()).containsExactly(205L);
  }

  @Test
  void aCopyThatStoppedInAQuietTimeKeepsTheLastVersionBeforeIt() {
    commit(5);
    pins.advance(2, 5);
    for (int look = 0; look < 10 * CopyPins.STALLED_LOOKS; look++) {
      pins.closeStalled();
    }

    commit(100);

    assertThat(retained()).contains(5L, 6L);
  }

  @Test
  void aForcedRecoveryNamesTheIdsThatItSkips() {
    long before = catalog.newId();
    catalog.acceptLoss();

    assertThat(List.of(before, before + 1, catalog.newId()))
        .filteredOn(catalog.retention().skippedIds()::contains)
        .containsExactly(before + 1);
  }
}
