package org.geoquilt.rpc;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** Tells a process that has ended from one that is silent. A paused one still has its port. */
public final class Ports {
  private static final int CONNECT_MILLIS = 1000;

  private Ports() {}

  /** Whether the machine at this {@code host:port} answers that nobody listens there. */
  public static boolean refusesConnections(String address) {
    HostAndPort target = HostAndPort.fromString(address);
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(target.getHost(), target.getPort()), CONNECT_MILLIS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }
}
