package org.geoquilt.metadata.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.geoquilt.cluster.health.CachedClusterDirectory;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.Test;

class GatewayDirectoryTest {
  @Test
  void testGatewaysAreListedThoughTheCatalogIsSlow() {
    MemoryEnsemble ensemble = new MemoryEnsemble();
    new Catalog(ensemble.connect())
        .members()
        .join(new Registration("g", Member.Role.GATEWAY, "g", "g", 1));
    AtomicBoolean slow = new AtomicBoolean();
    Catalog catalog =
        new Catalog(
            MembersTest.observed(
                ensemble.connect(),
                _ -> {
                  if (slow.getAndSet(false)) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
                  }
                }));
    slow.set(true);

    assertThat(CachedClusterDirectory.forGateway(catalog).liveGateways()).containsExactly("g");
  }
}
