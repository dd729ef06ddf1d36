package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ServerWatchdogTest {
  /** Nobody accepts at the paused server, so only its kernel answers. */
  @Test
  void testStalledClientLeavesAndAvoidsItsPausedServer() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        ServerSocket live = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> hangUpOnEverybody(live));
      LocalFirstHostProvider choice =
          new LocalFirstHostProvider(
              "127.0.0.1:%d,127.0.0.1:%d".formatted(paused.getLocalPort(), live.getLocalPort()),
              true);
      assertThat(choice.next(0).getPort()).isEqualTo(paused.getLocalPort());

      CompletableFuture<InetSocketAddress> next = new CompletableFuture<>();
      ServerWatchdog watchdog = new ServerWatchdog(choice, () -> next.complete(choice.next(0)));
      assertThat(watchdog.during(next::join).getPort()).isEqualTo(live.getLocalPort());
    }
  }

  private static void hangUpOnEverybody(ServerSocket server) {
    try {
      while (true) {
        server.accept().close();
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }
}
