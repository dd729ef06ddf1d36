package org.geoquilt.cluster.controller;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.geoquilt.cluster.health.WorkReport;
import org.geoquilt.cluster.replication.RemoteReplicas;
import org.geoquilt.cluster.replication.StaggeredMerges;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.Relay;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.runtime.FailStop;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sample;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leader election: a coordinator's bid to be the controller. While it is elected it runs a {@link
 * Reconciler}, which also serves the gateways' requests, and beside that a {@link Repairer}, a
 * {@link LogTrimmer} and the trimming of the catalog. {@link Candidacy} says when it gives way.
 */
public final class Controller implements AutoCloseable {
  /** How a request stands. */
  enum Progress {
    WORKING,
    DONE,
    /** Some tiles could not be moved safely. */
    BLOCKED,
    /** Not taken on, or cut short. Ask whoever is the controller now. */
    DECLINED
  }

  record Answer(Progress progress) {}

  /** Asks for one rebalance, however often it is sent. */
  record Ticket(long number) {}

  static final RpcMethod.Unary<LoadAnnouncement, Answer> PREPARE =
      new RpcMethod.Unary<>("control/Prepare", LoadAnnouncement.class, Answer.class);
  static final RpcMethod.Unary<Ticket, Answer> REBALANCE =
      new RpcMethod.Unary<>("control/Rebalance", Ticket.class, Answer.class);

  /** A rebalance that takes longer is answered with {@link Progress#WORKING}. */
  static final Duration REBALANCE_WAIT = PeerRoutes.RELAY_DELAY.dividedBy(2);

  /** The same for a load. It can land on any layout, so it does not wait out a long move. */
  static final Duration PREPARE_WAIT = Duration.ofMinutes(2);

  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(5);

  /** Out of reach of the workers for this long, or for the grace period, a controller resigns. */
  private static final Duration CUT_OFF_LIMIT = Duration.ofSeconds(20);

  private static final int MOST_REQUESTS = 256;
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  /** To prepare for a load or, with no announcement, to rebalance. */
  private record Request(
      Optional<LoadAnnouncement> announcement, CompletableFuture<Progress> outcome) {}

  private interface Job {
    void run() throws InterruptedException;
  }

  private final String name;
  private final Catalog catalog;
  private final WorkerFanOut fanOut;
  private final FailureDetector detector;
  private final Candidacy candidacy;
  private final BiFunction<String, WeightSurvey.Request, Sample> surveys;
  private final ControlSettings settings;
  private final HotRegions hotRegions = new HotRegions(System::nanoTime);
  private final ReadCopyDemand readCopyDemand = new ReadCopyDemand(System::nanoTime);
  private final BlockingQueue<Request> requests = new ArrayBlockingQueue<>(MOST_REQUESTS);
  private final Cache<Ticket, CompletableFuture<Progress>> rebalances =
      CacheBuilder.newBuilder().maximumSize(MOST_REQUESTS).build();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean leading;
  private volatile boolean closed;

  private Controller(String name, Catalog catalog, PeerRoutes routes, ControlSettings settings) {
    this.name = name;
    this.catalog = catalog;
    this.settings = settings;
    fanOut = new WorkerFanOut(catalog.members(), new RemoteReplicas(routes));
    detector =
        new FailureDetector(catalog.members(), fanOut, settings.gracePeriod(), System::nanoTime);
    candidacy =
        new Candidacy(Comparators.min(CUT_OFF_LIMIT, settings.gracePeriod()), System::nanoTime);
    surveys =
        (worker, request) ->
            routes.call(worker, WeightSurvey.METHOD, request, WorkerFanOut.WORK_LIMIT);
  }

  /** Starts to stand for election as the member with this name, which serves on this server. */
  public static Controller start(
      String name, Catalog catalog, RpcServer server, PeerRoutes routes, ControlSettings settings) {
    Controller controller = new Controller(name, catalog, routes, settings);
    server.serve(PREPARE, load -> await(controller.submit(Optional.of(load)), PREPARE_WAIT));
    server.serve(REBALANCE, controller::rebalance);
    LogTrimmer logs =
        new LogTrimmer(catalog, controller.fanOut, controller::inBackground, System::nanoTime);
    controller.repeat("controller", controller::campaign);
    Repairer repairer =
        new Repairer(catalog, controller.fanOut, controller::inBackground, System::nanoTime);
    controller.repeat("repairer", () -> controller.ifLeading(repairer::step));
    HistoryExpiry history =
        new HistoryExpiry(
            catalog,
            new HistoryNotes(catalog)::retention,
            InstantSource.system(),
            System::nanoTime);
    DiskShortage disks = new DiskShortage(() -> controller.surveyDisks(routes));
    PollInterval expiring = new PollInterval(System::nanoTime);
    controller.repeat(
        "log trimmer",
        () ->
            controller.ifLeading(
                () -> {
                  if (expiring.isDue(0)) {
                    history.step(logs.takeShortage() && disks.confirm(catalog.latest().layout()));
                  }
                  logs.step();
                }));
    PollInterval trimming = new PollInterval(System::nanoTime);
    AbandonedLoads abandoned =
        new AbandonedLoads(catalog, settings.gracePeriod(), System::nanoTime);
    controller.repeat(
        "trimmer", () -> controller.ifLeading(() -> trim(catalog, abandoned, trimming)));
    server.serve(WorkerHeat.ASK, _ -> controller.hotRegions.heat());
    PollInterval measuring = new PollInterval(System::nanoTime);
    controller.repeat(
        "work survey", () -> controller.ifLeading(() -> controller.surveyWork(routes, measuring)));
    return controller;
  }

  private void surveyWork(PeerRoutes routes, PollInterval interval) {
    List<String> workers =
        catalog.members().workers().stream().filter(fanOut::isPresent).map(Member::name).toList();
    // A report is cheap, and an overload must be noticed soon.
    if (interval.isDue(workers.size() / 4)) {
      Set<String> traced =
          workers.stream()
              .filter(hotRegions.wantsTraces() ? _ -> true : readCopyDemand::wantsTraces)
              .collect(Collectors.toSet());
      boolean traces = !traced.isEmpty() && Balancer.followsWork(catalog);
      Map<String, Boolean> merging =
          fanOut.each(
              hotRegions.saturatedWorkers(),
              WorkerFanOut.ANSWER_LIMIT,
              worker -> StaggeredMerges.isMerging(routes, worker));
      hotRegions.noteMerging(Maps.filterValues(merging, Boolean::booleanValue).keySet());
      Layout layout = catalog.layout();
      Map<String, WorkReport> reports =
          fanOut.each(
              workers,
              WorkerFanOut.ANSWER_LIMIT,
              worker ->
                  routes.call(
                      worker,
                      WorkReport.ASK,
                      new WorkReport.Request(traces && traced.contains(worker)),
                      WorkerFanOut.ANSWER_LIMIT));
      hotRegions.hear(layout, reports);
      readCopyDemand.hear(layout, reports);
    }
  }

  /** Has a worker pass on calls from and to the controller, for those who have no link. */
  public static void relay(RpcServer server, RpcClient client) {
    Relay.offer(server, client, WeightSurvey.METHOD);
    Relay.offer(server, client, DiskSurvey.METHOD);
    Relay.offer(server, client, SizeSurvey.METHOD);
    Relay.offer(server, client, WorkReport.ASK);
    Relay.offer(server, client, REBALANCE);
  }

  private Map<String, DiskSurvey.Use> surveyDisks(PeerRoutes routes) {
    return fanOut.each(
        catalog.members().all().stream()
            .filter(member -> member.isAlive() && member.role() != Member.Role.COORDINATOR)
            .map(Member::name)
            .toList(),
        WorkerFanOut.ANSWER_LIMIT,
        node ->
            routes.call(node, DiskSurvey.METHOD, new EmptyMessage(), WorkerFanOut.ANSWER_LIMIT));
  }

  /** It asks no worker, so it waits for nothing else and is as frequent in any cluster. */
  private static void trim(Catalog catalog, AbandonedLoads abandoned, PollInterval interval) {
    if (interval.isDue(0)) {
      abandoned.step();
      catalog.trim();
    }
  }

  public boolean isLeading() {
    return leading;
  }

  private void repeat(String threadName, Job job) {
    Runnable loop =
        () -> {
          while (!closed) {
            attempt(() -> Thread.sleep(TICK));
            attempt(job);
          }
        };
    threads.add(FailStop.startService(threadName, loop));
  }

  /** Whatever fails is looked at afresh on the next turn. */
  private void attempt(Job job) {
    try {
      if (!closed) {
        job.run();
      }
    } catch (SqlException e) {
      LOG.warn("the controller will try again: {}", e.getMessage());
    } catch (InterruptedException | RuntimeException | VirtualMachineError e) {
      if (!closed) {
        LOG.warn("the controller will try again", e);
      }
    }
  }

  private void inBackground(Runnable work) {
    Thread.ofVirtual().start(() -> attempt(work::run));
  }

  private void ifLeading(Runnable step) {
    if (leading) {
      step.run();
    }
  }

  private void campaign() {
    detector.poll();
    if (candidacy.stands(catalog.controller().filter(other -> !other.equals(name)).isEmpty())) {
      catalog.tryLead(name).ifPresent(this::lead);
    }
  }

  private void lead(Lease lease) {
    LOG.info("{} is the controller", name);
    try (Lease term = lease) {
      // No load is prepared before history has begun.
      new HistoryExpiry(
              catalog,
              new HistoryNotes(catalog)::retention,
              InstantSource.system(),
              System::nanoTime)
          .step(false);
      fanOut.forgetSilence();
      detector.poll();
      leading = true;
      Reconciler reconciler =
          new Reconciler(
              catalog,
              term,
              fanOut,
              surveys,
              detector,
              settings.minTiles(),
              this::inBackground,
              System::nanoTime);
      while (!closed && term.isHeld()) {
        attempt(reconciler::step);
        attempt(() -> reconciler.follow(readCopyDemand));
        attempt(() -> reconciler.follow(hotRegions));
        if (candidacy.resigns(catalog.members().all(), fanOut::isPresent)) {
          LOG.warn("{} resigns as the controller, since it cannot reach the workers", name);
          return;
        }
        attempt(() -> serve(reconciler));
      }
    } finally {
      leading = false;
      waiting().forEach(request -> request.outcome.complete(Progress.DECLINED));
    }
  }

  /** Waits a tick for requests. Those that have piled up share one change of the layout. */
  private void serve(Reconciler reconciler) throws InterruptedException {
    Request first = requests.poll(TICK.toNanos(), TimeUnit.NANOSECONDS);
    if (first == null) {
      return;
    }
    List<Request> batch = waiting();
    batch.addFirst(first);
    try {
      List<LoadAnnouncement> loads =
          batch.stream().flatMap(request -> request.announcement.stream()).toList();
      if (!loads.isEmpty()) {
        reconciler.prepare(loads);
        batch.stream()
            .filter(request -> request.announcement.isPresent())
            .forEach(request -> request.outcome.complete(Progress.DONE));
      }
      if (loads.size() < batch.size()) {
        Progress progress = reconciler.rebalance() ? Progress.DONE : Progress.BLOCKED;
        batch.forEach(request -> request.outcome.complete(progress));
      }
    } finally {
      batch.forEach(request -> request.outcome.complete(Progress.DECLINED));
    }
  }

  private List<Request> waiting() {
    List<Request> waiting = new ArrayList<>();
    requests.drainTo(waiting);
    return waiting;
  }

  private CompletableFuture<Progress> submit(Optional<LoadAnnouncement> announcement) {
    Request request = new Request(announcement, new CompletableFuture<>());
    // The term may end between the offer and the test, but then it declines what is waiting.
    if (!requests.offer(request) || (!leading && requests.remove(request))) {
      request.outcome.complete(Progress.DECLINED);
    }
    return request.outcome;
  }

  private Answer rebalance(Ticket ticket) {
    return await(
        rebalances.asMap().computeIfAbsent(ticket, _ -> submit(Optional.empty())), REBALANCE_WAIT);
  }

  private static Answer await(CompletableFuture<Progress> outcome, Duration limit) {
    return new Answer(
        outcome
            .copy()
            .completeOnTimeout(Progress.WORKING, limit.toNanos(), TimeUnit.NANOSECONDS)
            .join());
  }

  /** Gives up the term, if it has it, leaving any move half done. */
  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, STOP_LIMIT));
  }
}
