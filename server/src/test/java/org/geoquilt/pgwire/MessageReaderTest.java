package org.geoquilt.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class MessageReaderTest {
  @Test
  void aClientIsMissedBehindMoreBytesThanAreReadAhead() throws IOException, InterruptedException {
    CountDownLatch missed = new CountDownLatch(1);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept()) {
      MessageWriter writer = new MessageWriter(server.getOutputStream(), () -> {});
      try (MessageReader _ =
          new MessageReader(server.getInputStream(), writer::probe, missed::countDown)) {
        Thread sender = Thread.startVirtualThread(() -> flood(client));
        assertThat(client.getInputStream().read()).isEqualTo('S');
        assertThat(missed.getCount()).isOne();
        client.close();
        missed.await();
        sender.join();
      }
    }
  }

  private static void flood(Socket client) {
    try {
      while (true) {
        client.getOutputStream().write(new byte[1 << 16]);
      }
    } catch (IOException _) {
      // It was closed.
    }
  }
}
