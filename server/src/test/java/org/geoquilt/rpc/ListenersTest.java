package org.geoquilt.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.geoquilt.node.FreePorts;
import org.junit.jupiter.api.Test;

class ListenersTest {
  private final InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(1));

  @Test
  void silentSocketsDoNotHideAPage() throws IOException {
    try (Closer all = Closer.create();
        var _ = new PlainHttpServer(address, path -> PlainHttpServer.Page.line(200, path))) {
      for (int i = 0; i < 100; i++) {
        all.register(new Socket(address.getAddress(), address.getPort()));
      }
      Socket asking = all.register(new Socket(address.getAddress(), address.getPort()));
      asking.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(new String(asking.getInputStream().readAllBytes(), UTF_8)).endsWith("/health\n");
    }
  }

  @Test
  void aClosedServerHasFreedItsPortThoughItsLoopIsBusy() throws IOException {
    for (int round = 0; round < 300; round++) {
      RpcServer server = new RpcServer("peer", address, Optional.empty());
      long end = System.nanoTime() + 5_000_000;
      WireFormat.EVENT_LOOPS.forEach(loop -> keepBusy(loop, end));
      server.close();
      new ServerSocket(address.getPort(), 0, address.getAddress()).close();
    }
  }

  private static void keepBusy(Executor loop, long end) {
    if (System.nanoTime() - end < 0) {
      loop.execute(() -> keepBusy(loop, end));
    }
  }
}
