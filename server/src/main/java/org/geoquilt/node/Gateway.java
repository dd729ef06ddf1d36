package org.geoquilt.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.DoubleAdder;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.controller.DiskSurvey;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.health.CachedClusterDirectory;
import org.geoquilt.cluster.lock.GatewayLocks;
import org.geoquilt.cluster.replication.ChangeLogService;
import org.geoquilt.cluster.warmup.GatewayWarmUp;
import org.geoquilt.cluster.warmup.QueryReplay;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.cluster.write.RowCountRepair;
import org.geoquilt.console.Console;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.audit.AuditLog;
import org.geoquilt.metadata.lease.LeaseOwner;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.monitoring.GatewayMetrics;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.pgwire.PgServer;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.LoginThrottle;
import org.geoquilt.session.activity.Backends;
import org.geoquilt.session.dml.CommitQueries;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.TemporaryTableSweeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node that speaks to clients: it plans their queries and routes their loads. It has no state.
 */
public final class Gateway {
  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

  /** How long a right outlives its revocation, for work that asks the catalog nothing. */
  private static final Duration USERS_PAUSE = Duration.ofMillis(500);

  private static final Duration GRANTS_PAUSE = Duration.ofSeconds(1);

  /** With fewer rows than this, even cold code answers quickly. */
  private static final long MANY_ROWS = 250_000;

  private Gateway() {}

  /** Returns when it serves, which may be never if the catalog cannot be reached. */
  public static DressRehearsal.Demand start(
      Node node, InetSocketAddress clients, Optional<InetSocketAddress> console) {
    GatewayWarmUp.begin();
    return join(node, false, clients, console);
  }

  /** The same, beside a coordinator whose ZooKeeper server is the first of the node's list. */
  public static DressRehearsal.Demand startBeside(
      Node node, InetSocketAddress clients, Optional<InetSocketAddress> console) {
    GatewayWarmUp.begin();
    NodeOptions options = node.options();
    // Until then the others may have another history, which this machine must not remember.
    Coordinator.awaitVote(node, options.catalog().split(",", 2)[0]);
    return join(node, true, clients, console);
  }

  private static DressRehearsal.Demand join(
      Node node,
      boolean besideFirstServer,
      InetSocketAddress clients,
      Optional<InetSocketAddress> console) {
    NodeOptions options = node.options();
    ZooKeeperStore store =
        new ZooKeeperStore(
            options.catalog(),
            besideFirstServer,
            ZooKeeperStore.USUAL_TIMEOUT,
            options.certificates());
    store.reconnectPromptly();
    node.connect(store, _ -> {});
    store.useReadIndex(ReadIndex.start(node)::read);
    GatewayReadiness.start(node, store);
    Membership membership = new Membership(node);
    if (!besideFirstServer) {
      // No coordinator has vouched for this ZooKeeper, which may be a copy.
      CatalogChallenge.requireWorkersFollow(node);
    }
    node.leaveRoomForCatalog();
    node.server().serve(GatewayProcess.MONITOR, asked -> node.monitor().page(asked.path()));
    return serve(
            node,
            membership,
            clients,
            console,
            node.options().certificates().filter(own -> !own.plain()).map(Certificates::serverTls))
        .demand;
  }

  /** A gateway that serves: where its clients connect, and what they ask of it. */
  record Serving(int port, DressRehearsal.Demand demand) {}

  /** Starts the services of a node that has connected to its catalog, and then joins. */
  static Serving serve(
      Node node,
      Membership membership,
      InetSocketAddress clients,
      Optional<InetSocketAddress> console,
      Optional<Certificates.ServerTls> tls) {
    long incarnation = ThreadLocalRandom.current().nextLong();
    Catalog catalog = node.catalog();
    node.retryUntil(
        () -> {
          catalog.users().refresh();
          return true;
        });
    node.repeat("follow the users", USERS_PAUSE, catalog.users()::refresh);
    node.repeatRarely("follow the grants", GRANTS_PAUSE, catalog.versionListeners()::poll);
    catalog.audit().spoolTo(node.volume());
    node.repeatRarely("store audit records", AuditLog.FLUSH_PAUSE, catalog.audit()::flush);
    QueryDriver driver =
        new QueryDriver(
            node.name(),
            node.client(),
            CachedClusterDirectory.forGateway(catalog),
            MemoryBudget.ofNode(node.volume().resolve("spill")),
            catalog::pin);
    driver.serveOn(node.server());
    ChangeLogService.serve(node.server(), catalog);
    DiskSurvey.serve(node.server(), node.volume());
    ControlClient control = new ControlClient(catalog, node.client());
    LoadFactory loads =
        new LoadFactory(catalog, node.client(), control, node.volume().resolve("scratch"));
    GatewayLocks locks = new GatewayLocks(node.name(), catalog, node.client());
    locks
        .election()
        .monitor()
        .distrustSilenceWhile(node.isolation()::hearsNoWorker, node.isolation()::wasLatelyCutOff);
    locks.serveOn(node.server());
    loads.serveOn(node.server(), node.name(), locks.election());
    node.repeat("renew row locks", GatewayLocks.TICK, locks::renew);
    node.repeat("keep row locks", GatewayLocks.TICK, locks::maintainKeeper);
    node.repeat("announce table locks", GatewayLocks.TICK, locks::maintainFastPaths);
    GatewayMetrics metrics = new GatewayMetrics(node.metrics());
    DoubleAdder workMillis = new DoubleAdder();
    driver.reportTo(
        query -> {
          metrics.queryEnded(query);
          workMillis.add(query.gatewayCpuMillis());
        });
    Backends backends = new Backends(node.name(), node.client(), driver::otherGateways);
    backends.serveOn(node.server());
    var sweeper = new TemporaryTableSweeper(catalog, loads, node.name(), incarnation);
    node.repeatRarely(
        "drop abandoned temporary tables", TemporaryTableSweeper.PAUSE, sweeper::sweep);
    repairRowCounts(node, loads, driver);
    GatewayServices services =
        new GatewayServices(
            catalog,
            driver,
            loads,
            locks,
            control,
            metrics,
            backends,
            new LoginThrottle(),
            sweeper);
    GatewayWarmUp.await();
    new QueryReplay(catalog, driver).runIfBusy();
    int port = serveClients(node, clients, tls, services);
    console.ifPresent(address -> serveConsole(node, address, tls, services));
    membership.join(Member.Role.GATEWAY, incarnation);
    catalog.ownLoadsAs(new LeaseOwner(node.name(), incarnation));
    return new Serving(
        port,
        new DressRehearsal.Demand(
            () -> Duration.ofMillis(workMillis.longValue()),
            () -> catalog.latest().tables().stream().mapToLong(Table::rows).sum() >= MANY_ROWS));
  }

  private static void repairRowCounts(Node node, LoadFactory loads, QueryDriver driver) {
    var client = new QueryRequest.Client(new Principal(""), 0, "upgrade");
    var repair =
        new RowCountRepair(
            node.catalog(), loads, new CommitQueries(driver, new Cancellation(), client));
    if (node.retryUntilPresent(() -> Optional.of(repair.isNeeded()))) {
      node.repeatRarely("correct the counts of rows", RowCountRepair.PAUSE, repair::run);
    }
  }

  private static int serveClients(
      Node node,
      InetSocketAddress clients,
      Optional<Certificates.ServerTls> tls,
      GatewayServices services) {
    try {
      PgServer server =
          node.own(PgServer.start(clients, tls, services, node.isolation()::whyClientsMustLeave));
      node.finishesBy(server::finish);
      node.metrics().gauge("clients", "Connections that have logged in.", server::clients);
      return server.port();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot listen for clients on " + clients, failure);
    }
  }

  /** A gateway is of use without its console, so a port that is taken does not stop it. */
  private static void serveConsole(
      Node node,
      InetSocketAddress address,
      Optional<Certificates.ServerTls> tls,
      GatewayServices services) {
    try {
      Console console =
          node.own(Console.start(address, node.options().advertised().getHost(), tls, services));
      node.finishesBy(console::finish);
    } catch (IOException failure) {
      LOG.warn("No console: cannot listen on {}; choose another --console-port", address, failure);
    }
  }
}
