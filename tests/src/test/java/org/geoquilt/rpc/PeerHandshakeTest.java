package org.geoquilt.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.node.FreePorts;
import org.geoquilt.security.CertificateAuthority;
import org.geoquilt.security.Certificates;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerHandshakeTest {
  private record Count(int value) {}

  private static final RpcMethod.Unary<Count, Count> NEXT =
      new RpcMethod.Unary<>("test/Next", Count.class, Count.class);

  @TempDir Path directory;
  private final InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(1));
  private final AtomicInteger served = new AtomicInteger();

  private Optional<Certificates> memberOf(String cluster) throws IOException {
    Certificates issued =
        new CertificateAuthority(directory.resolve(cluster))
            .issue(List.of("localhost"), Duration.ofDays(1));
    return Optional.of(new Certificates(issued.directory(), true));
  }

  private RpcServer serve(Optional<Certificates> own) {
    RpcServer server = new RpcServer("peer", address, own);
    server.serve(NEXT, _ -> new Count(served.incrementAndGet()));
    return server;
  }

  private int call(String peer, Optional<Certificates> own) {
    try (RpcClient client =
        new RpcClient(_ -> Optional.of("127.0.0.1:" + address.getPort()), own)) {
      return client.call(peer, NEXT, new Count(0), Duration.ofMinutes(1)).value;
    }
  }

  @Test
  void onlyAMemberThatMeansThisNodeIsServed() throws IOException {
    try (RpcServer _ = serve(memberOf("ours"))) {
      assertThatThrownBy(() -> call("peer", Optional.empty())).isInstanceOf(RpcException.class);
      assertThatThrownBy(() -> call("peer", memberOf("theirs"))).isInstanceOf(RpcException.class);
      assertThatThrownBy(() -> call("another", memberOf("ours"))).isInstanceOf(RpcException.class);
      assertThat(call("peer", memberOf("ours"))).isEqualTo(1);
    }
  }

  /** The wait is shorter than the handshake's own limit, which would close the socket too. */
  @Test
  void testFloodOfStrangersPushesOutOnlyItsOwnOldest() throws IOException {
    Optional<Certificates> member = memberOf("ours");
    try (RpcServer _ = serve(member);
        Closer flood = Closer.create()) {
      Socket oldest = flood.register(new Socket(address.getAddress(), address.getPort()));
      for (int i = 0; i < 2100; i++) {
        flood.register(new Socket(address.getAddress(), address.getPort()));
      }
      assertThat(call("peer", member)).isEqualTo(1);
      oldest.setSoTimeout(10_000);
      assertThat(oldest.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aStrangerOnANodesPortIsSentNoCall() throws IOException {
    try (RpcServer _ = serve(memberOf("theirs"))) {
      assertThatThrownBy(() -> call("peer", memberOf("ours"))).isInstanceOf(RpcException.class);
      assertThat(served).hasValue(0);
    }
  }
}
