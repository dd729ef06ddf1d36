package org.geoquilt.console;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.PreAuthConnections;

/**
 * The console's sockets. A request must arrive whole within a short time, and be answered within a
 * long one. Until its sender is known it is in a {@link PreAuthConnections}, from which an
 * interrupt evicts it.
 */
final class HttpListener implements AutoCloseable {
  /** Further ones are closed unread. One that is silent costs a file descriptor and no more. */
  private static final int MAX_SOCKETS = 10_000;

  private static final int MAX_STRANGERS = 500;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final Duration REQUEST_LIMIT = Duration.ofSeconds(20);
  private static final Duration ANSWER_LIMIT = Duration.ofHours(1);
  private static final ScopedValue<PreAuthConnections.PendingLogin> STAY =
      ScopedValue.newInstance();

  static {
    // The JDK's server takes these settings in no other way.
    Map.of(
            "jdk.httpserver.maxConnections",
            MAX_SOCKETS,
            "sun.net.httpserver.maxReqHeaderSize",
            MAX_HEADER_BYTES,
            "sun.net.httpserver.maxReqTime",
            REQUEST_LIMIT.toSeconds(),
            "sun.net.httpserver.maxRspTime",
            ANSWER_LIMIT.toSeconds(),
            "sun.net.httpserver.nodelay",
            true)
        .forEach((name, value) -> System.setProperty(name, value.toString()));
  }

  private final HttpServer server;
  private final PreAuthConnections preAuth = new PreAuthConnections(MAX_STRANGERS, REQUEST_LIMIT);

  HttpListener(InetSocketAddress address, Optional<Certificates.ServerTls> front)
      throws IOException {
    if (front.isPresent()) {
      HttpsServer secure = HttpsServer.create(address, MAX_STRANGERS);
      secure.setHttpsConfigurator(new HttpsConfigurator(front.get().context()));
      server = secure;
    } else {
      server = HttpServer.create(address, MAX_STRANGERS);
    }
  }

  void start(HttpHandler handler) {
    server.setExecutor(exchange -> Thread.startVirtualThread(() -> admit(exchange)));
    server.createContext("/", handler);
    RevivingThreads.startedBy(server::start);
  }

  /** The server does not tell where a request is from until it has read it. */
  private void admit(Runnable exchange) {
    try (PreAuthConnections.PendingLogin stay =
        preAuth.enter(this, Thread.currentThread()::interrupt)) {
      ScopedValue.where(STAY, stay).run(exchange);
    }
  }

  /** Call it before this thread does anything that an interrupt could harm. */
  static void leaveLobby() throws IOException {
    if (!STAY.get().leave()) {
      throw new IOException("the request was evicted");
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
