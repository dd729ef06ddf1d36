package org.geoquilt.console;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Pin;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.SqlException;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.Role;
import org.geoquilt.security.Secrets;
import org.geoquilt.session.Access;
import org.geoquilt.session.Failures;
import org.geoquilt.session.OwnThread;
import org.geoquilt.session.Services;
import org.geoquilt.session.SystemTables;
import org.geoquilt.sql.VirtualTable;

/** Serves the page and its requests. */
public final class Console implements AutoCloseable {

  private record Overview(List<Layer> tables, List<Example> examples) {}

  private record Listing(List<Event.Heading> columns, List<List<Object>> rows) {}

  private final Listener listener;
  private final Guard guard;
  private final Services services;
  private final Visits visits;
  private final Logins logins;

  private Console(Listener listener, Guard guard, Services services) {
    this.listener = listener;
    this.guard = guard;
    this.services = services;
    this.visits = new Visits(services);
    this.logins = new Logins(services.catalog());
  }

  /**
   * Binds the address, and serves until it is closed.
   *
   * @param hostName what browsers may call this machine, besides localhost and any IP address
   */
  public static Console start(
      InetSocketAddress address,
      String hostName,
      Optional<Certificates.Front> front,
      Services services)
      throws IOException {
    Console console =
        new Console(new Listener(address, front), new Guard(hostName, front.isPresent()), services);
    console.listener.start(console::handle);
    return console;
  }

  /** If it throws, the server cuts the connection, so that half an answer never looks whole. */
  private void handle(HttpExchange exchange) throws IOException {
    Request request = new Request(exchange);
    Optional<String> objection = guard.objection(request.path(), exchange.getRequestHeaders());
    if (objection.isPresent()) {
      request.refuse(HttpURLConnection.HTTP_FORBIDDEN, objection.get());
    } else {
      try {
        route(request);
      } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
        request.fail(Failures.explain(failure, services.activity()));
      }
    }
    exchange.close();
  }

  private void route(Request request) throws IOException {
    if (!request.path().startsWith("/api/")) {
      Assets.serve(request);
      return;
    }
    Listener.leaveLobby();
    if (request.path().equals("/api/login")) {
      request.answer(logins.logIn(request.authorization()));
    } else {
      admit(request, new Access(services.catalog(), logins.identify(request.authorization())));
    }
  }

  /** Each request is a visit, so that a user can have only so many, however slowly they go. */
  private void admit(Request request, Access access) throws IOException {
    if (request.path().equals("/api/cancel")) {
      request.answer(visits.cancel(access, request.parameter("id")));
      return;
    }
    try (Visit visit = visits.open(access, request.find("id").orElseGet(Secrets::random))) {
      OwnThread.run("console", () -> serve(request, access, visit));
    }
  }

  private void serve(Request request, Access access, Visit visit) throws IOException {
    switch (request.method() + " " + request.path()) {
      case "GET /api/tables" -> request.answer(overview(access));
      case "GET /api/system" -> request.answer(systemTable(request, access));
      case "GET /api/tile" -> tile(request, access, visit);
      case "POST /api/run" -> run(request, visit);
      case "POST /api/plan" -> request.answer(visit.plan(request.text()));
      case "POST /api/download" -> Download.send(visit, request);

      default -> Assets.serve(request);
    }
  }

  private Overview overview(Access access) {
    access.require(Optional.of(Role.READER));
    try (Pin pin = access.pin()) {
      List<Layer> tables =
          pin.snapshot().tables().stream().filter(Table::storesRows).map(Layer::of).toList();
      return new Overview(tables, Example.over(tables));
    }
  }

  /** Not through SQL: a page that polls would push everybody's queries out of the log. */
  private Listing systemTable(Request request, Access access) {
    access.require(Optional.of(Role.READER));
    String name = request.parameter("table");
    VirtualTable table =
        new SystemTables(services, access)
            .views().stream()
                .filter(view -> view.name().equals(name))
                .findFirst()
                .orElseThrow(() -> SqlException.noSuchTable("system." + name))
                .table();
    Cells cells = new Cells(table.columns());
    return new Listing(cells.headings(), cells.of(table.rows().get()));
  }

  private void tile(Request request, Access access, Visit visit) throws IOException {
    access.require(Optional.of(Role.READER));
    String name = request.parameter("table");
    MapTile tile = new MapTile(request.number("z"), request.number("x"), request.number("y"));
    Layer layer;
    try (Pin pin = access.pin()) {
      layer = Layer.of(pin.snapshot().requireTable(name));
    }
    request.answer(VectorTile.MEDIA_TYPE, new Drawing(visit, layer, tile).draw());
  }

  private static void run(Request request, Visit visit) throws IOException {
    String sql = request.text();
    new Run(visit, request.stream("application/x-ndjson")).execute(sql);
  }

  /** Stops listening, and cancels what the browsers have started. */
  @Override
  public void close() {
    listener.close();
    visits.cancelAll();
  }
}
