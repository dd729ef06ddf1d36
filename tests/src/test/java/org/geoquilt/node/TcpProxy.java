package org.geoquilt.node;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Stands between two nodes. While it is cut, connections stay open and carry nothing. */
public final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Socket> stalled = ConcurrentHashMap.newKeySet();
  private volatile boolean cut;

  private interface Loop {
    void run() throws IOException;
  }

  public TcpProxy(HostAndPort target) throws IOException {
    spawn(
        () -> {
          while (true) {
            Socket near = listener.accept();
            sockets.add(near);
            spawn(() -> join(near, new Socket(target.getHost(), target.getPort())));
          }
        });
  }

  private static void spawn(Loop loop) {
    Thread.startVirtualThread(
        () -> {
          try {
            loop.run();
          } catch (IOException _) {
            // A closed socket is how every loop here ends.
          }
        });
  }

  private void join(Socket near, Socket far) throws IOException {
    sockets.add(far);
    spawn(() -> pump(far, near));
    pump(near, far);
  }

  private void pump(Socket from, Socket to) throws IOException {
    from.setTcpNoDelay(true);
    byte[] buffer = new byte[1 << 16];
    for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
      if (!cut && !stalled.contains(from)) {
        to.getOutputStream().write(buffer, 0, count);
      }
    }
    if (!cut) {
      to.close();
    }
  }

  public HostAndPort address() {
    return HostAndPort.fromParts("127.0.0.1", listener.getLocalPort());
  }

  public void cut() {
    cut = true;
  }

  /** The present connections carry nothing more, as while TCP waits to try again. New ones do. */
  public void stallConnections() {
    stalled.addAll(sockets);
  }

  /** The connections that lost bytes are reset. */
  public void heal() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    cut = false;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    heal();
  }
}
