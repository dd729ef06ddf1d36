package org.geoquilt.cluster.controller;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.controller.Controller.Progress;
import org.geoquilt.cluster.replication.RemoteReplicas;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.cluster.write.load.LoadPreparation;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.sampling.Sample;

/** What a gateway can ask of the controller, whichever coordinator that is. Thread-safe. */
public final class ControlClient implements LoadPreparation {
  /** A load lighter than this, in points or as a part of all rows, lands on the layout as it is. */
  private static final double LEAST_WEIGHT = 100;

  private static final double LEAST_FRACTION = 0.03;

  /** The loads of a feed are not announced even to an empty cluster, whose tiles follow later. */
  private static final long LEAST_SMALL_LOAD_ROWS = 250;

  /**
   * A load waits this long for its layout, and a little more for each point of a worker's share.
   */
  private static final Duration PREPARE_LIMIT = Duration.ofSeconds(10);

  private static final Duration PREPARE_LIMIT_PER_POINT = Duration.ofNanos(2000);

  /** How long a rebalance goes on without a controller that takes it on. */
  private static final Duration ELECTION_LIMIT = Duration.ofSeconds(60);

  /** A part costs each replica a call and a sync, which fewer rows do not repay. */
  private static final long LEAST_ROWS_SENT_AHEAD = 750_000;

  /** A worker merges so many rows in about 10 ms. */
  private static final long MOST_ROWS_SENT_AHEAD_TO_A_WORKER = 1 << 15;

  /** A load that is this many times as large as its first part must not yet move the tiles. */
  private static final long PARTS_OF_A_LATE_LOAD = 8;

  private static final Duration HEAT_LIMIT = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int BLOCKED_ATTEMPTS = 3;

  private final Catalog catalog;
  private final RpcClient client;
  private final PeerRoutes routes;
  private final WorkerFanOut fanOut;
  private final LoadSettling settling;
  private final HistoryReserve historyReserve;

  public ControlClient(Catalog catalog, RpcClient client) {
    this.catalog = catalog;
    this.client = client;
    routes = new PeerRoutes(client, catalog.members()::workersUp);
    Replicas replicas = new RemoteReplicas(routes);
    fanOut = new WorkerFanOut(catalog.members(), replicas);
    settling = new LoadSettling(catalog, fanOut, replicas, System::nanoTime);
    historyReserve = new HistoryReserve(catalog, client);
  }

  public HistoryReserve historyReserve() {
    return historyReserve;
  }

  /**
   * Lets the tiles split and move before some rows are written. It does its best within a time
   * limit: a load can land on any layout, and the controller corrects the balance later.
   *
   * @param load the id of the load's lease
   * @param rows only those that were not announced before
   */
  @Override
  public void prepare(long load, double weight, Supplier<Sample> rows) {
    if (weight >= Math.max(LEAST_WEIGHT, LEAST_FRACTION * catalog.layout().rowWeight())
        && LayoutReservation.active(catalog).isEmpty()) {
      long share = (long) weight / Math.max(1, catalog.members().workers().size());
      Duration limit = PREPARE_LIMIT.plus(PREPARE_LIMIT_PER_POINT.multipliedBy(share));
      announce(new LoadAnnouncement(load, rows.get()), limit);
    }
  }

  @Override
  public boolean isWorthAnnouncing(long rows) {
    return rows >= Math.max(LEAST_SMALL_LOAD_ROWS, LEAST_FRACTION * catalog.layout().rowWeight());
  }

  /** See journal/late-loads.md. */
  @Override
  public boolean isWorthSendingAhead(long rows) {
    Layout layout = catalog.layout();
    long regions = layout.workers().size() / Placement.REPLICAS;
    return rows >= LEAST_ROWS_SENT_AHEAD
        && rows <= regions * MOST_ROWS_SENT_AHEAD_TO_A_WORKER
        && rows * PARTS_OF_A_LATE_LOAD < LEAST_FRACTION * layout.rowWeight()
        && LayoutReservation.active(catalog).isEmpty();
  }

  /**
   * Places the tiles for rows that other loads will bring, and makes that a {@link
   * LayoutReservation} for as long as this load is open. If the controller is busy for minutes, it
   * returns before they are placed.
   */
  public void reserve(long load, Sample rows) {
    Duration limit = Controller.PREPARE_WAIT.plus(PREPARE_LIMIT);
    if (announce(new LoadAnnouncement(load, rows), limit) == Progress.DECLINED) {
      throw noController();
    }
    LayoutReservation.make(catalog, load);
  }

  /** Called before a commit. Waits a moment if a move is about to cut over. */
  @Override
  public void yieldToCutover() {
    yieldToCutover(() -> {});
  }

  @Override
  public void yieldToCutover(Runnable onPause) {
    catalog.priority().respect(onPause);
  }

  @Override
  public Runnable claimPriority() {
    catalog.priority().claim();
    return catalog.priority()::release;
  }

  @Override
  public void awaitMerging(List<Part> added, Snapshot base, Duration loadTook) {
    afterCommit(() -> settling.awaitMerging(added, base, loadTook));
  }

  @Override
  public void awaitWarmUp(List<Table> appended) {
    afterCommit(() -> settling.awaitWarmUp(appended));
  }

  private static void afterCommit(Runnable wait) {
    try {
      wait.run();
    } catch (SqlException _) {
      // The load has committed, and its client must hear of nothing else.
    }
  }

  /** See {@link LoadSettling#awaitMerged(List, Runnable)}. */
  public void awaitMerged(List<Table> tables, Runnable checkpoint) {
    settling.awaitMerged(tables, checkpoint);
  }

  /**
   * Places the tiles on the workers that are up, and returns when they are there.
   *
   * @param checkpoint called every few seconds; it throws to stop waiting, but the move goes on
   */
  public void rebalance(Runnable checkpoint) {
    for (int attempt = 0; attempt < BLOCKED_ATTEMPTS; attempt++) {
      if (rebalanceOnce(checkpoint) == Progress.DONE) {
        catalog.pin().close();
        return;
      }
    }
    throw new SqlException(
        SqlState.UNAVAILABLE,
        "some tiles could not be moved, because their rows cannot be copied to two new replicas",
        "Restart the workers that system.workers shows as down, or free their disks, and try again.",
        null);
  }

  private Progress rebalanceOnce(Runnable checkpoint) {
    Controller.Ticket ticket = newTicket();
    Duration limit = Controller.REBALANCE_WAIT.plus(WorkerFanOut.ANSWER_LIMIT);
    long lastHeard = System.nanoTime();
    while (System.nanoTime() - lastHeard < ELECTION_LIMIT.toNanos()) {
      checkpoint.run();
      Controller.Ticket current = ticket;
      Progress progress =
          ask(controller -> routes.ask(controller, Controller.REBALANCE, current, limit));
      switch (progress) {
        case DONE, BLOCKED -> {
          return progress;
        }
        case WORKING -> lastHeard = System.nanoTime();
        case DECLINED -> {
          ticket = newTicket();
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      }
    }
    throw noController();
  }

  private static SqlException noController() {
    return new SqlException(
        SqlState.UNAVAILABLE,
        "no controller is answering",
        "Look at system.coordinators, and at their logs.",
        null);
  }

  private static Controller.Ticket newTicket() {
    return new Controller.Ticket(ThreadLocalRandom.current().nextLong());
  }

  /** Only by the direct link, since an announcement must not arrive twice. */
  private Progress announce(LoadAnnouncement load, Duration limit) {
    return ask(controller -> client.call(controller, Controller.PREPARE, load, limit));
  }

  private Progress ask(Function<String, Controller.Answer> call) {
    try {
      return catalog
          .controller()
          .map(call)
          .map(Controller.Answer::progress)
          .orElse(Progress.DECLINED);
    } catch (RpcException _) {
      return Progress.DECLINED;
    }
  }

  /** Moves every tile off a worker, for good or until {@link #undrain}. */
  public void drain(String worker, Runnable checkpoint) {
    List<Member> others =
        workersBesides(worker).stream().filter(other -> other.up() && !other.draining()).toList();
    if (others.size() < Placement.REPLICAS) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "draining %s would leave %d workers for %d replicas"
              .formatted(worker, others.size(), Placement.REPLICAS),
          "Start another worker first.",
          null);
    }
    catalog.members().setDraining(worker, true);
    rebalance(checkpoint);
    if (catalog.refreshLayout().workers().contains(worker)) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          worker + " still holds tiles, because too few other workers are up",
          "It will be drained when they return.",
          null);
    }
  }

  /** Lets a drained worker hold tiles again, and returns when it does. */
  public void undrain(String worker, Runnable checkpoint) {
    catalog.members().setDraining(worker, false);
    rebalance(checkpoint);
  }

  /** Limits what each worker fetches in the moves that start from now on. */
  public void throttle(long bytesPerSecond) {
    CopyRate.throttle(catalog, bytesPerSecond);
  }

  /** Allows or forbids moves by measured work. The work is measured either way. */
  public void followWork(boolean allowed) {
    catalog.putNote(Balancer.FOLLOWS_WORK, allowed ? 1 : 0);
  }

  private List<Member> workersBesides(String name) {
    // The report of a worker that has just started may still be on its way.
    catalog.members().invalidate();
    List<Member> workers = catalog.members().workers();
    List<Member> others = workers.stream().filter(worker -> !worker.name().equals(name)).toList();
    if (others.size() == workers.size()) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "worker \"" + name + "\" does not exist");
    }
    return others;
  }

  /** The coordinators as they are now; see {@link CoordinatorHealth}. */
  public List<Member> coordinators() {
    return CoordinatorHealth.ask(catalog, client);
  }

  /** Returns the bytes that one copy of each table takes on the workers' disks. */
  public List<Long> sizes(List<Table> tables) {
    if (tables.stream().allMatch(table -> table.rows() == 0 && table.deletions() == 0)) {
      return Collections.nCopies(tables.size(), 0L);
    }
    Layout layout = catalog.layout();
    SizeSurvey.Request request = new SizeSurvey.Request(tables.stream().map(Table::log).toList());
    Map<String, SizeSurvey.Sizes> answers =
        fanOut.each(
            layout.workers(),
            WorkerFanOut.ANSWER_LIMIT,
            worker -> routes.call(worker, SizeSurvey.METHOD, request, WorkerFanOut.ANSWER_LIMIT));
    return Longs.asList(SizeSurvey.ofOneCopy(tables.size(), answers, layout));
  }

  /** Returns the work that the controller has measured, or nothing if it does not answer. */
  public WorkerHeat heat() {
    try {
      return catalog
          .controller()
          .map(
              controller -> client.call(controller, WorkerHeat.ASK, new EmptyMessage(), HEAT_LIMIT))
          .orElse(WorkerHeat.UNKNOWN);
    } catch (RpcException _) {
      return WorkerHeat.UNKNOWN;
    }
  }

  /** What the workers hold now. Take it after the snapshot that it is to be compared with. */
  public ReplicaReports replicaReports() {
    return fanOut.reports();
  }
}
