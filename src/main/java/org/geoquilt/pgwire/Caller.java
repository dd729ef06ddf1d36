package org.geoquilt.pgwire;

import com.google.common.util.concurrent.RateLimiter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.Lobby;
import org.geoquilt.session.Access;
import org.geoquilt.session.OwnThread;
import org.geoquilt.session.Services;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket, from its first byte through TLS and the login to its {@link Conversation}. */
final class Caller implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Caller.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);

  /** For an evicted client to be told why. */
  private static final Duration LAST_WORDS_LIMIT = Duration.ofSeconds(1);

  /** A hostile client must not be able to fill the disk with them. */
  private static final RateLimiter LOGGED_REFUSALS = RateLimiter.create(1);

  private final Socket plain;
  private final Optional<Certificates.Front> front;
  private final Services services;
  private final Sessions sessions;
  private Socket socket;
  private DataInputStream input;
  private Outbox outbox;
  private volatile boolean evicted;

  Caller(Socket plain, Optional<Certificates.Front> front, Services services, Sessions sessions) {
    this.plain = plain;
    this.front = front;
    this.services = services;
    this.sessions = sessions;
  }

  void serve(Lobby.Stay stay) throws IOException {
    plain.setTcpNoDelay(true);
    keepAlive();
    use(plain);
    try {
      switch (startup()) {
        case Startup.Open open -> converse(logIn(open, stay), open.parameters());
        case Startup.Cancel cancel -> sessions.cancel(cancel.key());
        case Startup.Encrypt _ -> throw new ProtocolException("encryption was asked for too often");
      }
    } catch (ProtocolException violation) {
      outbox.fatal(new SqlException(SqlState.PROTOCOL_VIOLATION, violation.getMessage()));
    } catch (SqlException refusal) {
      outbox.fatal(refusal);
    } catch (IOException broken) {
      if (!evicted) {
        throw broken;
      }
      outbox.fatal(tooSlow(stay));
    }
  }

  /** Nothing is read ahead, so no byte sent in the clear can pass for one that came through TLS. */
  private void use(Socket next) throws IOException {
    socket = next;
    input = new DataInputStream(next.getInputStream());
    outbox = new Outbox(next.getOutputStream(), this::close);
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
  private Startup startup() throws IOException {
    Startup startup = Startup.read(input, outbox);
    for (int asked = 0;
        asked < 2 && !isEncrypted() && startup instanceof Startup.Encrypt(boolean byTls);
        asked++) {
      boolean agreed = byTls && front.isPresent();
      plain.getOutputStream().write(agreed ? 'S' : 'N');
      if (agreed) {
        use(front.get().context().getSocketFactory().createSocket(plain, null, true));
      }
      startup = Startup.read(input, outbox);
    }
    return startup;
  }

  private boolean isEncrypted() {
    return socket instanceof SSLSocket;
  }

  private Access logIn(Startup.Open open, Lobby.Stay stay) throws IOException {
    if (front.isPresent() && !isEncrypted()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION,
          "this cluster accepts only TLS connections",
          "Connect with sslmode=verify-full, and the cluster's ca.crt as sslrootcert.",
          null);
    }
    String user = open.parameters().getOrDefault("user", "");
    try {
      Access access =
          Login.perform(
              services.catalog(),
              user,
              front.map(Certificates.Front::hash).orElse(""),
              input,
              outbox,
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

  private void converse(Access access, Map<String, String> parameters) throws IOException {
    try (Conversation conversation =
        new Conversation(services, access, parameters, socket.getInputStream(), outbox)) {
      CancelKey key = sessions.add(access, conversation);
      try {
        outbox.welcome(key);
        OwnThread.run("pgwire", conversation::run);
      } finally {
        sessions.remove(key);
      }
    }
  }

  private static SqlException tooSlow(Lobby.Stay stay) {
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
      var _ =
          ForkJoinPool.commonPool()
              .schedule(this::close, LAST_WORDS_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (IOException _) {
      close();
    }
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
