package org.geoquilt.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.node.FreePorts;

/** Stands before a server on loopback, and closes connections in the middle of large transfers. */
final class CuttingProxy implements AutoCloseable {
  private static final long BYTES_BEFORE_A_CUT = 1 << 20;

  final int port = FreePorts.take(1);

  /** So many more transfers are cut. */
  final AtomicInteger cuts = new AtomicInteger();

  private final ServerSocket listener =
      new ServerSocket(port, 50, InetAddress.getLoopbackAddress());

  CuttingProxy(int target) throws IOException {
    Thread.startVirtualThread(() -> serve(target));
  }

  private void serve(int target) {
    try {
      while (true) {
        Socket near = listener.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), target);
        AtomicLong carried = new AtomicLong();
        Thread.startVirtualThread(() -> pump(near, far, carried));
        Thread.startVirtualThread(() -> pump(far, near, carried));
      }
    } catch (IOException _) {
      // The listener has been closed.
    }
  }

  private void pump(Socket from, Socket to, AtomicLong carried) {
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        if (carried.addAndGet(count) > BYTES_BEFORE_A_CUT
            && cuts.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
          return;
        }
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // The other direction has closed both sockets.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
