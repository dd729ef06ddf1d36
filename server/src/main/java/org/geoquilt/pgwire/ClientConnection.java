package org.geoquilt.pgwire;

import com.google.common.util.concurrent.RateLimiter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.Timers;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.PreAuthConnections;
import org.geoquilt.session.PlatformThread;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.GatewayServices;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket, from its first byte through TLS and the login to its {@link ProtocolHandler}. */
final class ClientConnection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);

  /** For an evicted client to be told why. */
  private static final Duration LAST_WORDS_LIMIT = Duration.ofSeconds(1);

  /** A hostile client must not be able to fill the disk with them. */
  private static final RateLimiter LOGGED_REFUSALS = RateLimiter.create(1);

  private final Socket plain;
  private final Optional<Certificates.ServerTls> front;
  private final GatewayServices services;
  private final SessionRegistry sessions;
  private final Supplier<Optional<String>> whyLeave;
  private Socket socket;
  private DataInputStream input;
  private MessageWriter writer;
  private volatile boolean evicted;

  ClientConnection(
      Socket plain,
      Optional<Certificates.ServerTls> front,
      GatewayServices services,
      SessionRegistry sessions,
      Supplier<Optional<String>> whyLeave) {
    this.plain = plain;
    this.front = front;
    this.services = services;
    this.sessions = sessions;
    this.whyLeave = whyLeave;
  }

  void serve(PreAuthConnections.PendingLogin stay) throws IOException {
    plain.setTcpNoDelay(true);
    keepAlive();
    use(plain);
    try {
      switch (startup()) {
        case StartupMessage.Open open -> converse(logIn(open, stay), open.parameters());
        case StartupMessage.Cancel cancel -> cancel(cancel.key());
        case StartupMessage.Encrypt _ ->
            throw new ProtocolException("encryption was asked for too often");
      }
    } catch (ProtocolException violation) {
      writer.fatal(new SqlException(SqlState.PROTOCOL_VIOLATION, violation.getMessage()));
    } catch (SqlException refusal) {
      writer.fatal(refusal);
    } catch (IOException broken) {
      if (!evicted) {
        throw broken;
      }
      writer.fatal(tooSlow(stay));
    }
  }

  private void cancel(CancelKey key) throws IOException {
    services.backends().cancel(key.processId(), key.secret());
    // From release 17 on, libpq reports a failure unless TLS is ended in good order.
    socket.shutdownOutput();
  }

  /** Nothing is read ahead, so no byte sent in the clear can pass for one that came through TLS. */
  private void use(Socket next) throws IOException {
    socket = next;
    input = new DataInputStream(next.getInputStream());
    writer = new MessageWriter(next.getOutputStream(), this::close);
  }

  /** A client whose machine vanished would otherwise hold its snapshot and its load for long. */
  private void keepAlive() throws IOException {
    plain.setKeepAlive(true);
    if (plain.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      plain.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, (int) PROBE_INTERVAL.toSeconds());
      plain.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, (int) PROBE_INTERVAL.toSeconds());
    }
  }

  /** The first message, after at most one request for each of the two kinds of encryption. */
  private StartupMessage startup() throws IOException {
    StartupMessage startup = StartupMessage.read(input, writer);
    for (int asked = 0;
        asked < 2 && !isEncrypted() && startup instanceof StartupMessage.Encrypt(boolean byTls);
        asked++) {
      boolean agreed = byTls && front.isPresent();
      plain.getOutputStream().write(agreed ? 'S' : 'N');
      if (agreed) {
        use(front.get().context().getSocketFactory().createSocket(plain, null, true));
      }
      startup = StartupMessage.read(input, writer);
    }
    return startup;
  }

  private boolean isEncrypted() {
    return socket instanceof SSLSocket;
  }

  private AccessControl logIn(StartupMessage.Open open, PreAuthConnections.PendingLogin stay)
      throws IOException {
    if (front.isPresent() && !isEncrypted()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION,
          "this cluster accepts only TLS connections",
          "Connect with sslmode=verify-full, and the cluster's ca.crt as sslrootcert.",
          null);
    }
    String user = open.parameters().getOrDefault("user", "");
    try {
      AccessControl access =
          ScramLogin.perform(
              services,
              plain.getInetAddress(),
              user,
              front.map(Certificates.ServerTls::hash).orElse(""),
              input,
              writer,
              stay);
      if (!stay.leave()) {
        throw tooSlow(stay);
      }
      return access;
    } catch (SqlException refusal) {
      // Not the name, for which people sometimes type their password.
      if (LOGGED_REFUSALS.tryAcquire()) {
        LOG.warn(
            "Refused a login from {}: {}",
            plain.getInetAddress().getHostAddress(),
            refusal.state().code());
      }
      throw refusal;
    }
  }

  private void converse(AccessControl access, Map<String, String> parameters) throws IOException {
    try (ProtocolHandler handler =
        new ProtocolHandler(
            services,
            access,
            parameters,
            (InetSocketAddress) plain.getRemoteSocketAddress(),
            socket.getInputStream(),
            writer,
            this::closeSoon,
            whyLeave)) {
      handler.session().admit();
      CancelKey key = sessions.add(access, handler);
      try {
        writer.welcome(key);
        handler.session().warnOfIgnoredDefaults();
        PlatformThread.run("pgwire", handler::run);
      } finally {
        sessions.remove(key);
      }
    }
  }

  private static SqlException tooSlow(PreAuthConnections.PendingLogin stay) {
    return stay.wasHeldUp()
        ? new SqlException(
            SqlState.UNAVAILABLE,
            "the login timed out at a gateway that is slow to reach the catalog",
            "Try again, or use another gateway.",
            null)
        : new SqlException(SqlState.QUERY_CANCELED, "canceling authentication due to timeout");
  }

  /** Ends a login that is taking too long. It does not block. */
  void evict() {
    evicted = true;
    try {
      plain.shutdownInput();
      closeSoon();
    } catch (IOException _) {
      close();
    }
  }

  private void closeSoon() {
    var _ = Timers.after(LAST_WORDS_LIMIT, this::close);
  }

  /** Beneath TLS, whose goodbye would wait for a client that does not read. */
  @Override
  public void close() {
    try {
      plain.close();
    } catch (IOException failure) {
      LOG.debug("Could not close a socket", failure);
    }
  }
}
