package org.geoquilt.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.geoquilt.runtime.FailStop;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.PreAuthConnections;
import org.geoquilt.session.state.GatewayServices;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts PostgreSQL clients, and gives each a {@link ClientConnection}. */
public final class PgServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PgServer.class);

  /** How many may be logging in at once. */
  static final int MAX_STRANGERS = 2000;

  private static final Duration LOGIN_LIMIT = Duration.ofSeconds(20);
  private static final Duration ACCEPT_PAUSE = Duration.ofMillis(100);

  private final GatewayServices services;
  private final Optional<Certificates.ServerTls> front;
  private final ServerSocket listener = new ServerSocket();
  private final Set<ClientConnection> callers = ConcurrentHashMap.newKeySet();
  private final PreAuthConnections preAuth = new PreAuthConnections(MAX_STRANGERS, LOGIN_LIMIT);
  private final SessionRegistry sessions = new SessionRegistry();
  private final Supplier<Optional<String>> whyLeave;

  private Thread acceptor;

  private PgServer(
      Optional<Certificates.ServerTls> front,
      GatewayServices services,
      Supplier<Optional<String>> whyLeave)
      throws IOException {
    this.front = front;
    this.whyLeave = whyLeave;
    this.services = services;
  }

  /**
   * Binds the address, and serves until it is closed. With a front, every client must use TLS.
   *
   * @param whyLeave says without waiting what the gateway is, if clients should go to another. No
   *     transaction begins meanwhile, and those that have begun go on
   */
  public static PgServer start(
      InetSocketAddress address,
      Optional<Certificates.ServerTls> front,
      GatewayServices services,
      Supplier<Optional<String>> whyLeave)
      throws IOException {
    PgServer server = new PgServer(front, services, whyLeave);
    server.listener.setReuseAddress(true);
    server.listener.bind(address, MAX_STRANGERS);
    server.acceptor = FailStop.startService("pgwire-accept", server::acceptAll);
    return server;
  }

  public int port() {
    return listener.getLocalPort();
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        ClientConnection caller = new ClientConnection(socket, front, services, sessions, whyLeave);
        callers.add(caller);
        PreAuthConnections.PendingLogin stay =
            preAuth.enter(socket.getInetAddress(), caller::evict);
        Thread.ofVirtual().name("pgwire").start(() -> serve(caller, stay));
      } catch (IOException | OutOfMemoryError failure) {
        if (!listener.isClosed()) {
          LOG.warn("Could not accept a client", failure);
          LockSupport.parkNanos(ACCEPT_PAUSE.toNanos());
        }
      }
    }
  }

  private void serve(ClientConnection caller, PreAuthConnections.PendingLogin stay) {
    try (caller;
        stay) {
      if (!listener.isClosed()) {
        caller.serve(stay);
      }
    } catch (IOException gone) {
      LOG.debug("Lost a client", gone);
    } finally {
      callers.remove(caller);
    }
  }

  /** How many clients have logged in and not left. */
  public int clients() {
    return sessions.count();
  }

  /** Stops listening, and waits so long at most while each client ends its transaction. */
  public void finish(Duration limit) {
    try {
      listener.close();
    } catch (IOException failure) {
      LOG.warn("Could not stop listening", failure);
    }
    long start = System.nanoTime();
    while (clients() > 0 && System.nanoTime() - start < limit.toNanos()) {
      sessions.dismissAll();
      LockSupport.parkNanos(ACCEPT_PAUSE.toNanos());
    }
  }

  /** Stops listening and drops every client, which cancels its query and aborts its load. */
  @Override
  public void close() throws IOException {
    listener.close();
    // The port is free only once the kernel has let go of this thread.
    Uninterruptibles.joinUninterruptibly(acceptor);
    callers.forEach(ClientConnection::close);
  }
}
