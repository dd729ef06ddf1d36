package org.geoquilt.pgwire;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import jdk.net.ExtendedSocketOptions;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.session.Access;
import org.geoquilt.session.Services;
import org.geoquilt.session.Session;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts PostgreSQL clients, and serves each on a virtual thread. */
public final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  /** Further clients are refused with 53300. */
  private static final int MAX_SESSIONS = 2000;

  /** Further sockets are closed unread. The margin lets cancel requests into a full server. */
  private static final int MAX_SOCKETS = 2 * MAX_SESSIONS;

  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration ACCEPT_PAUSE = Duration.ofMillis(100);

  private final Services services;
  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Map<CancelKey, Session> sessions = new ConcurrentHashMap<>();
  private final AtomicInteger processIds = new AtomicInteger();
  private final SecureRandom secrets = new SecureRandom();

  private Server(Services services) throws IOException {
    this.services = services;
  }

  /** Binds the address, and serves until it is closed. */
  public static Server start(InetSocketAddress address, Services services) throws IOException {
    Server server = new Server(services);
    server.listener.setReuseAddress(true);
    server.listener.bind(address, MAX_SESSIONS);
    Thread.ofPlatform().daemon().name("pgwire-accept").start(server::acceptAll);
    return server;
  }

  public int port() {
    return listener.getLocalPort();
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        sockets.add(socket);
        Thread.ofVirtual().name("pgwire").start(() -> serve(socket));
      } catch (IOException failure) {
        if (!listener.isClosed()) {
          LOG.warn("Could not accept a client", failure);
          LockSupport.parkNanos(ACCEPT_PAUSE.toNanos());
        }
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      if (sockets.size() > MAX_SOCKETS || listener.isClosed()) {
        return;
      }
      socket.setTcpNoDelay(true);
      keepAlive(socket);
      Outbox outbox = new Outbox(socket.getOutputStream());
      try {
        greet(socket, outbox);
      } catch (ProtocolException violation) {
        outbox.fatal(new SqlException(SqlState.PROTOCOL_VIOLATION, violation.getMessage()));
      } catch (SqlException refusal) {
        outbox.fatal(refusal);
      }
    } catch (IOException gone) {
      LOG.debug("Lost the client at {}", socket.getRemoteSocketAddress(), gone);
    } finally {
      sockets.remove(socket);
    }
  }

  /** A client whose machine vanished would otherwise hold its snapshot and its load for hours. */
  private static void keepAlive(Socket socket) throws IOException {
    socket.setKeepAlive(true);
    if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, (int) PROBE_INTERVAL.toSeconds());
      socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, (int) PROBE_INTERVAL.toSeconds());
    }
  }

  private void greet(Socket socket, Outbox outbox) throws IOException {
    socket.setSoTimeout((int) STARTUP_TIMEOUT.toMillis());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    switch (Startup.read(input, outbox)) {
      case Startup.Open open -> {
        Access access =
            Login.perform(
                services.catalog(),
                open.parameters().getOrDefault("user", ""),
                new byte[0],
                input,
                outbox);
        socket.setSoTimeout(0);
        converse(access, open.parameters(), socket, outbox);
      }
      case Startup.Cancel cancel -> {
        Session session = sessions.get(cancel.key());
        if (session != null) {
          session.cancel();
        }
      }
    }
  }

  private void converse(Access access, Map<String, String> parameters, Socket socket, Outbox outbox)
      throws IOException {
    if (sessions.size() >= MAX_SESSIONS) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
    }
    CancelKey key = new CancelKey(processIds.incrementAndGet(), secrets.nextInt());
    try (Conversation conversation =
        new Conversation(services, access, parameters, socket.getInputStream(), outbox)) {
      sessions.put(key, conversation.session());
      outbox.welcome(key);
      conversation.run();
    } finally {
      sessions.remove(key);
    }
  }

  /** Stops listening and drops every client, which cancels its query and aborts its load. */
  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
