package org.geoquilt.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.geoquilt.fuzz.WireExchange.body;
import static org.geoquilt.fuzz.WireExchange.message;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import org.geoquilt.node.TestCluster;

/** All that a stranger sends on a new connection to a real gateway. */
final class LoginTarget implements Target {
  private final TestCluster cluster = new TestCluster(1);

  @Override
  public List<byte[]> seeds() {
    byte[] open = body(3 << 16, "user", "geoquilt", "options", "-c a=b\\ c", "_pq_.x", "y", "");
    byte[] first = "n,,n=,r=fyko+d2lbbFgONRv9qkxdawL".getBytes(UTF_8);
    byte[] last = "c=biws,r=fyko+d2lbbFgONRv9qkxdawL,p=dHzbZapWIk4jUhN+Ute9".getBytes(UTF_8);
    byte[] plain = body(3 << 16, "user", "geoquilt", "TimeZone", "UTC", "");
    return List.of(
        body(8, 80877103, 8, 80877104, open.length + 4, open),
        body(16, 80877102, 1, 2),
        body(
            plain.length + 4,
            plain,
            message('p', "SCRAM-SHA-256", first.length, first),
            message('p', last),
            message('Q', "SELECT 1")));
  }

  @Override
  public void run(byte[] input) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(1))) {
      socket.setSoLinger(true, 0);
      try {
        socket.getOutputStream().write(input);
        socket.shutdownOutput();
        WireExchange.requireClean(socket.getInputStream().readAllBytes());
      } catch (SocketException _) {
        // The gateway hung up before it had read everything.
      }
    }
  }

  @Override
  public void close() {
    cluster.close();
  }
}
