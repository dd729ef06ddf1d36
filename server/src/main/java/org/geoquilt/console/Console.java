package org.geoquilt.console;

import com.google.common.primitives.Longs;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.security.Certificates;
import org.geoquilt.session.ClientErrors;
import org.geoquilt.session.PlatformThread;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.system.SystemTables;
import org.geoquilt.sql.planner.VirtualTable;

/** Serves the page and its requests. */
public final class Console implements AutoCloseable {

  private record Overview(List<MapLayer> tables, List<ExampleQuery> examples) {}

  private record Listing(List<RunEvent.Heading> columns, List<List<Object>> rows) {}

  private final HttpListener listener;
  private final OriginGuard guard;
  private final GatewayServices services;
  private final ConsoleSessions sessions;
  private final HttpAuthenticator logins;
  private final RecentRuns runs = new RecentRuns();
  private final LateFailures lateFailures = new LateFailures();

  private Console(HttpListener listener, OriginGuard guard, GatewayServices services) {
    this.listener = listener;
    this.guard = guard;
    this.services = services;
    this.sessions = new ConsoleSessions(services);
    this.logins = new HttpAuthenticator(services.catalog(), services.logins());
  }

  /**
   * Binds the address, and serves until it is closed.
   *
   * @param hostName what browsers may call this machine, besides localhost and any IP address
   */
  public static Console start(
      InetSocketAddress address,
      String hostName,
      Optional<Certificates.ServerTls> front,
      GatewayServices services)
      throws IOException {
    Console console =
        new Console(
            new HttpListener(address, front),
            new OriginGuard(hostName, front.isPresent()),
            services);
    console.listener.start(console::handle);
    return console;
  }

  /** If it throws, the server cuts the connection, so that half an answer never looks whole. */
  private void handle(HttpExchange exchange) throws IOException {
    ConsoleRequest request = new ConsoleRequest(exchange);
    Optional<String> objection = guard.objection(request.path(), exchange.getRequestHeaders());
    if (objection.isPresent()) {
      request.refuse(HttpURLConnection.HTTP_FORBIDDEN, objection.get());
    } else {
      try {
        route(request);
      } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
        request.fail(ClientErrors.explain(failure, services.activity()));
      }
    }
    exchange.close();
  }

  private void route(ConsoleRequest request) throws IOException {
    if (!request.path().startsWith("/api/")) {
      Assets.serve(request);
      return;
    }
    HttpListener.leaveLobby();
    if (request.path().equals("/api/login")) {
      request.answer(logins.logIn(request.authorization(), request.peer().getAddress()));
    } else if (request.path().equals("/api/logout")) {
      request.answer(logOut(request.authorization()));
    } else {
      admit(
          request,
          new AccessControl(
              services.catalog(),
              logins.identify(request.authorization(), request.peer().getAddress())));
    }
  }

  private boolean logOut(String token) {
    boolean wasGood = logins.logOut(token);
    if (wasGood) {
      sessions.cancelAllOf(token);
    }
    return wasGood;
  }

  /** Each request is a session, so that a user can have only so many, however slowly they go. */
  private void admit(ConsoleRequest request, AccessControl access) throws IOException {
    if (request.path().equals("/api/cancel")) {
      request.answer(sessions.cancel(access, request.parameter("id")));
      return;
    } else if (request.path().equals("/api/failure")) {
      request.answer(lateFailures.take(access.name(), request.parameter("id")));
      return;
    }
    request.find("once").ifPresent(nonce -> runs.requireNew(access.name(), nonce));
    try (ConsoleSession session = sessions.open(access, request)) {
      PlatformThread.run("console", () -> serve(request, access, session));
    }
  }

  private void serve(ConsoleRequest request, AccessControl access, ConsoleSession session)
      throws IOException {
    switch (request.method() + " " + request.path()) {
      case "GET /api/tables" -> request.answer(overview(access, session));
      case "GET /api/system" -> request.answer(systemTable(request, access, session));
      case "GET /api/tile" -> tile(request, access, session);
      case "POST /api/stop" -> request.answer(stop(request, access));
      case "POST /api/run" -> run(request, session.admitted(request));
      case "POST /api/plan" -> request.answer(session.admitted(request).plan(request.text()));
      case "POST /api/download" -> download(request, access, session.admitted(request));
      default -> Assets.serve(request);
    }
  }

  private void download(ConsoleRequest request, AccessControl access, ConsoleSession session)
      throws IOException {
    try {
      Download.send(session, request);
    } catch (SqlException error) {
      request.find("id").ifPresent(id -> lateFailures.note(access.name(), id, error));
      throw error;
    }
  }

  private boolean stop(ConsoleRequest request, AccessControl access) {
    Long id = Longs.tryParse(request.parameter("query"));
    if (id == null) {
      throw ConsoleRequest.invalid("the parameter query must be an integer");
    }
    access.refresh();
    return services.driver().stop(id, access.name(), access.holds(Role.ADMINISTRATOR));
  }

  private Overview overview(AccessControl access, ConsoleSession session) {
    try (SnapshotPin pin = access.pin()) {
      Namespace namespace = pin.snapshot().namespace();
      List<MapLayer> tables =
          namespace.tables().stream()
              .filter(table -> !namespace.isTemporary(table))
              .filter(table -> MapLayer.isShown(table, namespace, access.authority()))
              .map(
                  table ->
                      MapLayer.of(
                          table, pin.snapshot(), access.authority(), session.reprojection()))
              .toList();
      List<ExampleQuery> examples = new ArrayList<>(ExampleQuery.over(tables));
      if (access.holds(Role.READER)) {
        examples.add(ExampleQuery.WORKERS);
      }
      return new Overview(tables, examples);
    }
  }

  /** Not through SQL: a page that polls would push everybody's queries out of the log. */
  private Listing systemTable(
      ConsoleRequest request, AccessControl access, ConsoleSession session) {
    access.refresh();
    access.require(Optional.of(Role.READER));
    String name = request.parameter("table");
    VirtualTable table =
        new SystemTables(services, access, access::authority)
            .views().stream()
                .filter(view -> view.name().equals(name))
                .findFirst()
                .orElseThrow(() -> SqlException.noSuchTable("system." + name))
                .table();
    JsonRows cells = new JsonRows(table.columns(), session.reprojection());
    return new Listing(cells.headings(), cells.of(table.rows().get()));
  }

  private void tile(ConsoleRequest request, AccessControl access, ConsoleSession session)
      throws IOException {
    String name = request.parameter("table");
    MapTile tile = new MapTile(request.number("z"), request.number("x"), request.number("y"));
    MapLayer layer;
    try (SnapshotPin pin = access.pin()) {
      layer = MapLayer.named(name, pin.snapshot(), access.authority(), session.reprojection());
    }
    request.answer(VectorTile.MEDIA_TYPE, new TileRenderer(session, layer, tile).draw());
  }

  private static void run(ConsoleRequest request, ConsoleSession session) throws IOException {
    String sql = request.text();
    new QueryRun(session, request.stream("application/x-ndjson")).execute(sql);
  }

  /** Refuses new work, and waits so long at most for what the browsers have started. */
  public void finish(Duration limit) {
    sessions.finish(limit);
  }

  /** Stops listening, and cancels what the browsers have started. */
  @Override
  public void close() {
    listener.close();
    sessions.cancelAll();
  }
}
