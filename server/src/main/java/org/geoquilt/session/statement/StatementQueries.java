package org.geoquilt.session.statement;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.gateway.TimeLimits;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.distribution.ResultShard;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.session.activity.ConfigHoisting;
import org.geoquilt.session.activity.SignalFunctions;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.StatementKinds;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.system.ConfigFunctions;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.StatementRights;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.tiling.Layout;

/** Starts the queries of one statement, and stops them if it is cancelled or loses a right. */
public final class StatementQueries {
  private static final Snapshot NO_TABLES = new Snapshot(0, List.of(), Layout.UNPLACED);

  private final StatementContext context;
  private final Transaction transaction;
  private final GatewayServices services;
  private final Settings settings;
  private final Cancellation cancellation;
  private final SignalFunctions signals;
  private final ConfigFunctions config;
  private final Consumer<Notice> notices;
  private final PlanningWatch planningWatch;

  /** Whether it only shows a plan, so that planning must run no query. */
  private final boolean explaining;

  /** Whether it declares a cursor, which has no effect until it is read. */
  private final boolean declaring;

  /** Whether it stores what it reads. */
  private final boolean copying;

  /** The table of an UPDATE, whose rows stay in it; otherwise null. */
  private final TableName updated;

  /** Whether the queries that ran while it was planned would give any session the same rows. */
  private boolean repeatable = true;

  private boolean hasToldOfAllPairs;

  StatementQueries(
      StatementContext context,
      Statement statement,
      GatewayServices services,
      Settings settings,
      Cancellation cancellation,
      SignalFunctions signals,
      ConfigFunctions config,
      Consumer<Notice> notices) {
    this.notices = notices;
    this.context = context;
    this.transaction = context.transaction();
    this.services = services;
    this.settings = settings;
    this.signals = signals;
    this.config = config;
    this.cancellation = cancellation;
    this.planningWatch = new PlanningWatch(transaction.access(), cancellation);
    this.declaring = statement instanceof Statement.Declare;
    this.explaining = statement instanceof Statement.Explain explain && !explain.analyze();
    this.copying = StatementKinds.storesQuery(statement);
    this.updated = StatementKinds.updatedTable(statement).orElse(null);
  }

  public QueryRequest request(Plan given) {
    return request(given, Optional.empty());
  }

  /** The same, optionally on what the transaction saw before this statement wrote anything. */
  public QueryRequest request(Plan given, Optional<Snapshot> earlier) {
    if (context.rights().appliesPolicies() && settings.refusesRowSecurity()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "query would be affected by row-level security policy");
    }
    for (long oid : context.rights().takeAuditedReads()) {
      String name = context.timeTravel().fullName(oid);
      services
          .catalog()
          .audit()
          .note(transaction.access().event(AuditEvent.Kind.READ, "SELECT", name, ""));
    }
    Plan plan =
        config.wereCalled() ? new ConfigHoisting(this::run, !declaring).apply(given) : given;
    if (Determinism.sequenceCalls(plan).findAny().isPresent()) {
      plan = explaining ? plan : context.sequences().prepare(plan);
    }
    Snapshot snapshot = NO_TABLES;
    if (scans(plan) || (!transaction.hasOwnSnapshot() && transaction.pin().isPresent())) {
      snapshot = withHistoryOf(plan, earlier.orElseGet(transaction::contents));
    }
    if (copying || transaction.hasWritten()) {
      noteCopies(plan, snapshot);
    }
    signals.callbacks().requireExact(plan);
    return requestOn(snapshot, explaining || declaring ? plan : narrowed(plan, snapshot));
  }

  private Snapshot withHistoryOf(Plan plan, Snapshot present) {
    TimeTravel history = context.timeTravel();
    Snapshot all = history.withTablesOf(plan, present);
    return history.withChangesCounted(
        plan, all, count -> watched(services.driver().start(requestOn(all, count))));
  }

  private Plan narrowed(Plan plan, Snapshot snapshot) {
    return new LeadingRows(probe -> watched(services.driver().start(requestOn(snapshot, probe))))
        .narrow(plan);
  }

  private QueryRequest requestOn(Snapshot snapshot, Plan plan) {
    return new QueryRequest(
        plan,
        snapshot,
        new QueryRequest.Client(
            transaction.access().principal(),
            signals.pid(),
            settings.get(Setting.APPLICATION_NAME)),
        context.text(),
        ExchangeLimits.ofRows(Long.parseLong(settings.get(Setting.GATHER_ROWS))),
        timeLimits(),
        settings.routingOptions());
  }

  private TimeLimits timeLimits() {
    Duration turn = settings.duration(Setting.QUEUE_TIMEOUT);
    return new TimeLimits(
        cancellation.timeLeft().filter(_ -> !declaring).orElse(TimeLimits.FOREVER),
        turn.isZero() ? TimeLimits.FOREVER : turn);
  }

  private void noteCopies(Plan plan, Snapshot snapshot) {
    if (plan instanceof Scan scan
        && copying
        && (updated == null || scan.table() != context.table(updated).id())) {
      snapshot.table(scan.table()).ifPresent(transaction.guards()::noteCopyOf);
    } else if (plan instanceof Scan scan) {
      transaction.guards().noteReadOf(scan.table());
    }
    plan.inputs().forEach(input -> noteCopies(input, snapshot));
  }

  private static boolean scans(Plan plan) {
    return plan instanceof Scan || plan.inputs().stream().anyMatch(StatementQueries::scans);
  }

  BatchSource run(Plan plan) {
    cancellation.check();
    if (explaining) {
      return BatchSource.of(List.of());
    } else if (declaring) {
      signals.callbacks().requireNone(plan);
    }
    repeatable &= Determinism.isRepeatable(plan);
    planningWatch.add(context.rights());
    return watched(services.driver().start(request(plan)));
  }

  /** The queries that outlive the statement go on watching its rights themselves. */
  void endStatement() {
    planningWatch.close();
  }

  /** The work has a budget like that of a query, and is stopped if another user needs it. */
  <T> T withMemory(String purpose, Function<MemoryReservation, T> work) {
    MemoryBudget budget = services.driver().budgetOf(transaction.access().principal());
    Runnable unregister = budget.whenPreempted(cancellation::cancel);
    try (MemoryReservation memory = budget.reserve(purpose)) {
      return work.apply(memory);
    } finally {
      unregister.run();
    }
  }

  /** Runs a query for what planning needs to know, whoever asks and whatever the statement is. */
  BatchSource lookUp(Statement.Query query) {
    QueryRequest.Client client =
        new QueryRequest.Client(
            transaction.access().principal(),
            signals.pid(),
            settings.get(Setting.APPLICATION_NAME));
    Plan plan = context.unrestricted(() -> Planner.plan(query, context, List.of())).plan();
    return watched(
        services
            .driver()
            .start(
                new QueryRequest(
                    plan,
                    context.timeTravel().withTablesOf(plan, transaction.contents()),
                    client,
                    context.text(),
                    ExchangeLimits.USUAL)));
  }

  /** The rows of a distributed plan, which must be closed before this context is. */
  public BatchSource run(QueryRequest request, Plan distributed) {
    cancellation.check();
    return watched(services.driver().start(request, () -> distributed));
  }

  private Query watched(Query query) {
    return new PinnedQuery(query, null, null, listen(query), null, () -> {});
  }

  /** The estimate counts hidden rows too, so a statement under a policy gets no such notice. */
  private void tellIfComparesAllPairs(Query query) {
    if (!hasToldOfAllPairs
        && !context.rights().appliesPolicies()
        && !context.rights().conceals()
        && query.comparesAllPairs()) {
      hasToldOfAllPairs = true;
      notices.accept(
          Notice.of(
              "this query compares every pair of rows of two large tables; to search them instead,"
                  + " join them by an equality, ST_Intersects or ST_DWithin"));
    }
  }

  private Runnable listen(Query query) {
    tellIfComparesAllPairs(query);
    return untilRevoked(
        query, cancellation.listen(query::cancel, transaction.access().timeLimit()));
  }

  /** Stops the query if a REVOKE takes a right from it. Returns what stops listening. */
  private Runnable untilRevoked(Query query, Runnable stopListening) {
    Runnable stopWatching = transaction.access().watch(context.rights(), query::cancel);
    return () -> {
      stopListening.run();
      stopWatching.run();
    };
  }

  /**
   * The plan's rows for the client, or the shard of them that it has asked for. They keep their
   * snapshot pinned, and so may outlive this context.
   */
  public Query start(Plan plan) {
    return start(plan, new ResultForm.Rows());
  }

  /** The same, in any form. */
  public Query start(Plan plan, ResultForm form) {
    Query query = startShard(plan, form);
    return new PinnedQuery(query, sharedPin(), context.memory(), listen(query), null, lease());
  }

  /** Starts the query of a cursor WITH HOLD. */
  public Query startHeld(Plan plan) {
    // PostgreSQL would make the calls at the commit, and not when their rows are fetched.
    signals.callbacks().requireNone(plan);
    if (Determinism.sequenceCalls(plan).anyMatch(SequenceCalls::changeSequence)) {
      throw SqlException.unsupported("nextval or setval in a cursor WITH HOLD");
    }
    return startCursor(plan);
  }

  /** Starts the query of a cursor, which only the statements that read it can cancel. */
  public Query startCursor(Plan plan) {
    Query query = startShard(plan, new ResultForm.Rows());
    Runnable stopListening =
        cancellation.listenWhileDeclared(query::cancel, transaction.access().timeLimit());
    return new PinnedQuery(
        query,
        sharedPin(),
        context.memory(),
        untilRevoked(query, stopListening),
        cancellation,
        lease());
  }

  private Runnable lease() {
    StatementRights rights = context.rights();
    return () -> transaction.access().checkCanSendRows(rights);
  }

  private SnapshotPin sharedPin() {
    return transaction.pin().map(SnapshotPin::share).orElse(null);
  }

  private Query startShard(Plan plan, ResultForm form) {
    QueryRequest request = request(plan);
    String named = settings.get(Setting.RESULT_SHARD);
    Optional<ResultShard> shard =
        named.isEmpty() ? Optional.empty() : Optional.of(ResultShard.parse(named));
    Query query =
        inRuns(request, shard.orElse(new ResultShard(1, 1)), form)
            .or(() -> shard.map(own -> startByPlace(request, own, form)))
            .orElseGet(() -> services.driver().startAmended(request, form::apply));
    try {
      context.memory().keepPlan(query, plan);
    } catch (SqlException refused) {
      query.close();
      throw refused;
    }
    return query;
  }

  /**
   * Returns the lines of EXPLAIN for the plan that {@link #start} would run, or cut a shard from.
   */
  public List<String> explain(Plan plan, Disclosure shown) {
    QueryRequest request = request(plan);
    return settings.get(Setting.RESULT_SHARD).isEmpty()
        ? services.driver().explain(request, shown)
        : shown.explain(planOfAllShards(request), request.snapshot());
  }

  /** It depends neither on the session's limits, nor on what this gateway has learnt. */
  private static Plan planOfAllShards(QueryRequest request) {
    return Optimizer.plan(request.plan(), request.snapshot());
  }

  /** The shard in which a concealed row comes would tell where it lies. */
  private boolean isDivisible() {
    return !context.rights().conceals() && repeatable;
  }

  /** The runs follow from the sizes of the tables, so their number would count concealed rows. */
  private Optional<Query> inRuns(QueryRequest request, ResultShard shard, ResultForm form) {
    return !context.rights().conceals()
            && (shard.count() == 1 || repeatable)
            && Determinism.isRepeatable(request.plan())
        ? OrderRuns.start(services.driver(), request, shard, form, this::watched)
        : Optional.empty();
  }

  private Query startByPlace(QueryRequest request, ResultShard shard, ResultForm form) {
    return services.driver().start(request, () -> form.apply(sharded(request, shard)));
  }

  private Plan sharded(QueryRequest request, ResultShard shard) {
    Plan plan = planOfAllShards(request);
    return isDivisible()
        ? shard.of(plan, Determinism.isRepeatable(request.plan()), request.snapshot().layout())
        : shard.undivided(plan);
  }
}
