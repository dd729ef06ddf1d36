package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an outage the servers keep a session for a while that its client has given up. */
class PinsAcrossSessionsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPinOutlivesTheSessionThatWasGivenUp(boolean pinsAgainMeanwhile) {
    MemoryEnsemble ensemble = new MemoryEnsemble();
    MemoryEnsemble.Client connection = ensemble.connect();
    Catalog gateway = new Catalog(connection);
    Catalog other = new Catalog(ensemble.connect());
    try (SnapshotPin pin = gateway.pin()) {
      gateway.maintain();

      Runnable expiry = connection.abandonSession();
      if (pinsAgainMeanwhile) {
        gateway.pin().close();
      }
      gateway.maintain();
      expiry.run();
      gateway.maintain();

      other.update(other.openWrite(), base -> new CatalogChange(CatalogTest.withPart(base, 1)));
      assertThat(other.retention().snapshots())
          .extracting(Snapshot::version)
          .contains(pin.snapshot().version());
    }
  }
}
