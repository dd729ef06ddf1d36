package org.geoquilt.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The caller has a link to one relay alone, and none to the peer. */
class PeerRoutesTest {
  private static final RpcMethod.Unary<EmptyMessage, EmptyMessage> PING =
      new RpcMethod.Unary<>("test/Ping", EmptyMessage.class, EmptyMessage.class);
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final List<String> RELAYS = List.of("a", "b", "c", "d", "e", "f", "g", "relay");

  private final RpcServer peer = server("peer");
  private final RpcServer relay = server("relay");
  private final RpcClient onward =
      new RpcClient(_ -> Optional.of("localhost:" + peer.port()), Optional.empty());
  private final Map<String, String> links = new ConcurrentHashMap<>();
  private final Set<String> tried = ConcurrentHashMap.newKeySet();
  private final RpcClient caller =
      new RpcClient(
          name -> {
            tried.add(name);
            return Optional.ofNullable(links.get(name));
          },
          Optional.empty());

  PeerRoutesTest() {
    peer.serve(PING, request -> request);
    Relay.offer(relay, onward, PING);
    links.put("relay", "localhost:" + relay.port());
  }

  private static RpcServer server(String name) {
    return new RpcServer(
        name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty());
  }

  @AfterEach
  void close() {
    caller.close();
    onward.close();
    relay.close();
    peer.close();
  }

  /**
   * The relays are drawn at random, so a search that can miss the one would do so in some round.
   */
  @Test
  void testSearchGoesOnAfterRelaysThatFail() {
    for (int round = 0; round < 50; round++) {
      assertThat(new PeerRoutes(caller, () -> RELAYS).ask("peer", PING, new EmptyMessage(), LIMIT))
          .isNotNull();
    }
  }

  @Test
  void testSearchGoesOnBesideRelaysThatAreSilent() throws IOException {
    try (ServerSocket silence = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      RELAYS.forEach(name -> links.putIfAbsent(name, "localhost:" + silence.getLocalPort()));
      for (int round = 0; round < 20; round++) {
        PeerRoutes routes = new PeerRoutes(caller, () -> RELAYS, Duration.ofMillis(5));
        routes.ask("peer", PING, new EmptyMessage(), LIMIT);
        assertThat(routes.lastRoute("peer")).isEqualTo("relay");
      }
    }
  }

  @Test
  void testSearchForADeadPeerAsksFewOfManyRelays() {
    PeerRoutes routes =
        new PeerRoutes(caller, () -> IntStream.range(0, 400).mapToObj(n -> "w" + n).toList());

    assertThatThrownBy(() -> routes.ask("peer", PING, new EmptyMessage(), LIMIT))
        .isInstanceOf(RpcException.class);
    assertThat(tried).hasSize(10);
  }
}
