package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.lease.LeaseOwner;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A gateway has a load with a part. Nobody accepts at its port, as if it were paused. */
class AbandonedLoadsTest {
  private static final Duration GRACE = Duration.ofSeconds(90);

  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final MemoryEnsemble.Client session = ensemble.connect();
  private final Catalog gateway = new Catalog(session);
  private final AtomicLong nanos = new AtomicLong();
  private final AbandonedLoads abandoned =
      new AbandonedLoads(new Catalog(ensemble.connect()), GRACE, nanos::get);
  private final Lease load = joinAndLoad(gateway, 1);

  AbandonedLoadsTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    port.close();
  }

  private Registration registration(long incarnation) {
    String address = "127.0.0.1:" + port.getLocalPort();
    return new Registration("gateway", Member.Role.GATEWAY, address, "host", incarnation);
  }

  private Lease joinAndLoad(Catalog node, long incarnation) {
    node.members().join(registration(incarnation));
    node.ownLoadsAs(new LeaseOwner("gateway", incarnation));
    Lease lease = node.openLoadLazily(null);
    long _ = lease.newPartId();
    return lease;
  }

  private void pass(Duration time) {
    abandoned.step();
    nanos.addAndGet(time.toNanos());
    abandoned.step();
  }

  @Test
  void testSilentGatewayKeepsItsLoadsForTheGracePeriod() {
    pass(GRACE.multipliedBy(2));
    session.expire();
    pass(GRACE.minusSeconds(1));
    assertThat(load.isHeld()).isTrue();

    pass(Duration.ofSeconds(1));
    assertThat(load.isHeld()).isFalse();
  }

  @Test
  void testGraceBeginsAgainAfterEachReturn() {
    for (int pause = 0; pause < 3; pause++) {
      session.expire();
      pass(GRACE.minusSeconds(1));
      assertThat(gateway.members().rejoin(registration(1))).isTrue();
      pass(Duration.ofSeconds(2));
    }
    assertThat(load.isHeld()).isTrue();
  }

  @Test
  void testGatewayWhosePortIsClosedLosesItsLoadsWithItsSession() throws IOException {
    port.close();
    abandoned.step();
    assertThat(load.isHeld()).isTrue();

    session.expire();
    abandoned.step();
    assertThat(load.isHeld()).isFalse();
  }

  @Test
  void testRestartEndsOnlyTheLoadsOfTheEarlierProcess() {
    Lease later = joinAndLoad(new Catalog(ensemble.connect()), 2);

    abandoned.step();

    assertThat(load.isHeld()).isFalse();
    assertThat(later.isHeld()).isTrue();
  }
}
