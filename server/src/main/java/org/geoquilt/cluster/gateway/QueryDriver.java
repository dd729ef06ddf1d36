package org.geoquilt.cluster.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.cluster.health.WorkerStatus;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Plan;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.runtime.HeapGuard;

/** The gateway's entry point for queries: starts, explains and lists them. Thread-safe. */
public final class QueryDriver {
  /** A node that takes longer is left out of a system table. */
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(2);

  /** Ids count up from a random multiple of this, so that gateways need not agree on them. */
  private static final long ID_BLOCK = 1_000_000_000;

  private final Dispatcher dispatcher;
  private final MemoryBudget memory;
  private final Admission admission = new Admission(Admission.MOST_RUNNING);
  private final CpuShares cpuShares =
      new CpuShares(Runtime.getRuntime().availableProcessors(), HeapGuard::isFilling);
  private final UniqueColumns uniqueColumns;
  private final QueryLog log = new QueryLog();
  private final Map<Integer, Consumer<Query>> sessionListeners = new ConcurrentHashMap<>();
  private volatile Consumer<QueryStatus> whenEnded = log::ended;
  private final AtomicLong lastId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1, 9_000_000) * ID_BLOCK);

  /**
   * A driver for the gateway of this name, whose queries share the budget. The pins are for its own
   * queries.
   */
  public QueryDriver(
      String name,
      RpcClient rpc,
      ClusterDirectory directory,
      MemoryBudget memory,
      Supplier<SnapshotPin> pins) {
    this.uniqueColumns = new UniqueColumns(pins, this::start);
    this.dispatcher = new Dispatcher(name, rpc, directory, () -> WorkerLoad.NONE);
    this.memory = memory;
  }

  /** Lets the other gateways list this one's queries, and workers fetch their shared plans. */
  public void serveOn(RpcServer server) {
    dispatcher.serveOn(server);
    Dispatcher.answerForQueries(server, log::isRunning);
    server.serve(QueryLog.READ, _ -> log.read());
    server.serve(QueryLog.STOP, log::stop);
  }

  /** The gateway's processors, which all work for a user must take turns at. */
  public CpuShares cpuShares() {
    return cpuShares;
  }

  /** Tells the observer, too, of each query that ends. */
  public void reportTo(Consumer<QueryStatus> observer) {
    whenEnded = whenEnded.andThen(observer);
  }

  /** Tells the listener of each query that one session starts. Returns the listener's removal. */
  public Runnable listen(int pid, Consumer<Query> listener) {
    sessionListeners.put(pid, listener);
    return () -> sessionListeners.remove(pid);
  }

  /** Plans the joins, divides the work between the workers and this gateway, and runs it lazily. */
  public Query start(QueryRequest request) {
    return startAmended(request, UnaryOperator.identity());
  }

  /** The same, with a last change to the distributed plan. */
  public Query startAmended(QueryRequest request, UnaryOperator<Plan> change) {
    UniqueColumns.Use proofs = uniqueColumns.forQuery(request);
    return start(request, () -> change.apply(proofs.plan()), whenEnded.andThen(proofs::ended));
  }

  /** Runs a distributed plan on the request's snapshot, in place of the request's own. */
  public Query start(QueryRequest request, Supplier<Plan> plan) {
    return start(request, plan, whenEnded);
  }

  private Query start(QueryRequest request, Supplier<Plan> plan, Consumer<QueryStatus> observer) {
    long id = log.idForQuery(request.client().pid(), lastId::incrementAndGet);
    GatewayScope scope =
        new GatewayScope(
            dispatcher,
            admission,
            id,
            request.client().principal(),
            request.snapshot(),
            budgetOf(request.client().principal()));
    RunningQuery query = new RunningQuery(id, request, scope.metered(plan), scope, observer);
    log.started(id, request.client().pid(), query);
    sessionListeners.getOrDefault(request.client().pid(), _ -> {}).accept(query);
    return query;
  }

  /** Lists a write. Until it ends, its session's new queries have no rows of their own. */
  public RunningWrite startWrite(QueryRequest.Client client, String sql, RunningWrite.Owner owner) {
    RunningWrite write = new RunningWrite(log, lastId.incrementAndGet(), client, sql, owner);
    log.started(write);
    return write;
  }

  /** Returns a new budget for one query of this user at this gateway. */
  public MemoryBudget budgetOf(Principal principal) {
    return principal.budgetOn(memory);
  }

  /** A distributed plan for the request, which relies on no column being unique. */
  public static Plan plan(QueryRequest request) {
    return Optimizer.plan(request.plan(), request.snapshot(), request.exchangeLimits());
  }

  /** The lines of EXPLAIN: the join order, what runs where and what moves. */
  public List<String> explain(QueryRequest request, Disclosure shown) {
    return shown.explain(uniqueColumns.forQuery(request).plan(), request.snapshot());
  }

  /** The lines of EXPLAIN ANALYZE: reads the query to its end, and closes it. */
  public List<String> analyze(Query query, Disclosure shown) {
    try (query) {
      if (shown == Disclosure.EVERYTHING) {
        query.profile();
      }
      long rows = 0;
      for (Batch batch = query.next(); batch != null; batch = query.next()) {
        rows += batch.size();
      }
      List<String> lines = new ArrayList<>(query.explain(shown));
      QueryStatus status = query.status();
      lines.add("Rows: " + rows);
      if (shown == Disclosure.EVERYTHING) {
        lines.addAll(costs(status));
      }
      lines.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", status.elapsedMillis()));
      return lines;
    }
  }

  /** The running queries and the last 1,000 of all reachable gateways, oldest first. */
  public List<QueryStatus> queries() {
    List<QueryLog.Page> pages = new ArrayList<>(askAll(otherGateways(), QueryLog.READ).values());
    pages.add(log.read());
    return QueryLog.merge(pages);
  }

  /** What each reachable worker says of itself now, by name. */
  public Map<String, WorkerStatus> workerStatuses() {
    return askAll(dispatcher.directory().liveWorkers(), WorkerStatus.ASK);
  }

  /** Stops a query at any gateway, be it an idle cursor's, and says whether it was running. */
  public boolean stop(long id, String user, boolean administrator) {
    QueryLog.Stop request = new QueryLog.Stop(id, user, administrator);
    return log.stop(request).found()
        || dispatcher
            .rpc()
            .callAll(otherGateways(), QueryLog.STOP, request, ANSWER_LIMIT)
            .values()
            .stream()
            .anyMatch(QueryLog.Stopped::found);
  }

  /** The gateways that are up, but for this one. */
  public Set<String> otherGateways() {
    Set<String> others = new HashSet<>(dispatcher.directory().liveGateways());
    others.remove(dispatcher.node());
    return others;
  }

  /** A system table must be readable when nodes are down, which is when it is needed. */
  private <A> Map<String, A> askAll(Set<String> nodes, RpcMethod.Unary<EmptyMessage, A> method) {
    return dispatcher.rpc().callAll(nodes, method, new EmptyMessage(), ANSWER_LIMIT);
  }

  private static List<String> costs(QueryStatus status) {
    return List.of(
        String.format(
            Locale.ROOT,
            "Workers: %d, CPU %.1f ms, busiest %.1f ms",
            status.workers(),
            status.cpuMillis(),
            status.busiestWorkerCpuMillis()),
        "Exchanged: %d bytes, tasks: %d, retries: %d"
            .formatted(status.exchangedBytes(), status.tasks(), status.retries()));
  }
}
