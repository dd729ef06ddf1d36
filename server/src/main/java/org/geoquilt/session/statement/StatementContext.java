package org.geoquilt.session.statement;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.access.NewObjects;
import org.geoquilt.session.activity.Backend;
import org.geoquilt.session.activity.SignalFunctions;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.SessionSequences;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.TemporaryTables;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.system.ConfigFunctions;
import org.geoquilt.session.system.SequenceFunctions;
import org.geoquilt.session.system.SessionFunctions;
import org.geoquilt.sql.planner.InlinedRefresh;
import org.geoquilt.sql.planner.NameEnvironment;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.SearchPath;
import org.geoquilt.sql.planner.SharedWithQueries;
import org.geoquilt.sql.planner.StatementRights;
import org.geoquilt.sql.planner.TableVersions;
import org.geoquilt.sql.planner.VirtualTable;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * What one statement sees. It pins at most one snapshot, and only when a table is named, so that
 * {@code SELECT 1} and the system tables still answer when the catalog does not.
 */
public final class StatementContext implements NameEnvironment, AutoCloseable {

  private final GatewayServices services;
  private final Settings settings;
  private final Transaction transaction;
  private final TemporaryTables temporaryTables;
  private final SignalFunctions signals;
  private final SessionSequences sequences;
  private final ConfigFunctions config;
  private final SessionMemory memory;
  private final StatementQueries queries;
  private final InitPlans initPlans;
  private final Instant started;
  private final String text;
  private final List<Expr.Constant> parameters;

  /** This is present for a change of rows, whose parts are planned one by one. */
  private final Optional<SharedWithQueries> sharedWith;

  private final InvalidShapeCount invalidShapes = new InvalidShapeCount();

  /** Whether what is being planned is the text of a view or a rule. */
  private final boolean defining;

  private final boolean exportsRows;
  private final boolean sendsRows;

  /** Whether a function of the session has been planned. */
  private boolean askedSession;

  private final StatementCatalog catalog;

  /** It is null unless the statement refreshes a materialised view. */
  private RefreshRights refresh;

  /**
   * The earlier version that geoquilt.as_of asks for, and whether names mean its tables just now.
   */
  private final TimeTravel timeTravel;

  private final CurrentRights currentRights;
  private StatementRights rights;

  public StatementContext(
      GatewayServices services,
      Settings settings,
      Cancellation cancellation,
      Transaction transaction,
      TemporaryTables temporaryTables,
      SignalFunctions signals,
      SessionSequences sequences,
      SessionMemory memory,
      Statement statement,
      String text,
      List<Expr.Constant> parameters,
      Consumer<Notice> notices) {
    this.services = services;
    this.settings = settings;
    this.transaction = transaction;
    this.temporaryTables = temporaryTables;
    this.signals = signals;
    this.sequences = sequences;
    this.config =
        new ConfigFunctions(
            settings,
            signals.callbacks(),
            statement instanceof Statement.Plannable plannable
                ? plannable.query().tokens()
                : List.of());
    this.memory = memory;
    initPlans = new InitPlans(memory);
    this.defining = statement instanceof Statement.Definition;
    Statement planned = statement instanceof Statement.Explain of ? of.statement() : statement;
    sendsRows = planned instanceof Statement.Query || planned instanceof Statement.Declare;
    // A backup has each row's id, by which a restore finds the order. Its shards may go by place.
    exportsRows =
        (statement instanceof Statement.CopyTo copy
                && (!copy.options().isBackup() || settings.get(Setting.RESULT_SHARD).isEmpty()))
            || (sendsRows && settings.keepsRowOrder());
    this.started = transaction.beginStatement();
    this.text = text;
    this.parameters = parameters;
    sharedWith =
        Optional.ofNullable(statement)
            .filter(Statement.Change.class::isInstance)
            .map(SharedWithQueries::of);
    sequences.beginStatement();
    catalog = new StatementCatalog(this, services, settings);
    queries =
        new StatementQueries(
            this, statement, services, settings, cancellation, signals, config, notices);
    timeTravel =
        new TimeTravel(
            settings, statement, this::latestDefinitions, transaction, services.catalog());
    transaction.beginStatement(statement);
    currentRights = new CurrentRights(transaction);
    rights = rightsOf(transaction.access().role());
    transaction.access().require(rights);
  }

  private StatementRights rightsOf(String role) {
    return new StatementRights(role, currentRights);
  }

  /**
   * Lets a statement that has waited for its table begin with the latest definitions and rights.
   */
  public void beginAtLatestSnapshot() {
    transaction.moveToLatestSnapshot();
    currentRights.forgetStates();
  }

  @Override
  public StatementRights rights() {
    return rights;
  }

  /** Plans a query of the system's own, which holds no text of a user's. */
  <T> T unrestricted(Supplier<T> work) {
    return with(StatementRights.unrestricted(), work);
  }

  private <T> T with(StatementRights other, Supplier<T> work) {
    StatementRights own = rights;
    rights = other;
    try {
      return work.get();
    } finally {
      rights = own;
    }
  }

  /** Returns its session as others see it. */
  public Backend backend() {
    return signals.backend();
  }

  public Transaction transaction() {
    return transaction;
  }

  @Override
  public Snapshot snapshot() {
    return past().map(PastSnapshot::definitions).orElseGet(this::latestDefinitions);
  }

  @Override
  public Optional<PastSnapshot> past() {
    return timeTravel.named();
  }

  @Override
  public Optional<TableVersions> versions() {
    return refresh == null ? Optional.of(timeTravel) : Optional.empty();
  }

  public TimeTravel timeTravel() {
    return timeTravel;
  }

  Snapshot latestDefinitions() {
    Snapshot definitions = transaction.definitions();
    temporaryTables.requireNotLost(definitions);
    return definitions;
  }

  @Override
  public SearchPath searchPath() {
    return SearchPath.of(
        settings.get(Setting.SEARCH_PATH),
        transaction.access().role(),
        temporaryTables.schemaName());
  }

  /** The session's sequences, ready for this statement's draws. */
  public SessionSequences sequences() {
    sequences.enter(
        transaction, refresh != null ? refresh::owner : transaction.access()::authority);
    return sequences;
  }

  @Override
  public SequencePosition positionOf(Sequence sequence) {
    return services.catalog().sequences().positions(List.of(sequence)).getFirst();
  }

  /** Returns what the client sent, which never holds a password. */
  public String text() {
    return text;
  }

  public InvalidShapeCount invalidShapes() {
    return invalidShapes;
  }

  public SessionMemory memory() {
    return memory;
  }

  /** The schema in which a relation of this name is made. The load makes it if it is temporary. */
  public Schema creationSchema(TableName name, boolean temporary) {
    Optional<Schema> lasting =
        temporary && !name.isQualified() ? Optional.empty() : names().creationSchema(name);
    if (temporary && lasting.isPresent()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    lasting.ifPresent(schema -> rights.require(Privilege.CREATE, schema));
    return lasting.orElseGet(
        () -> temporaryTables.schemaFor(transaction.load("CREATE"), transaction.access().name()));
  }

  /** The identity for a table or a view that the session's role is about to make. */
  public RelationIdentity newIdentity(Schema schema, String name) {
    return newIdentity(ObjectClass.TABLE, schema, name);
  }

  public RelationIdentity newIdentity(ObjectClass objects, Schema schema, String name) {
    NewObjects made = new NewObjects(rights.authority(), snapshot().namespace());
    String owner = made.ownerIn(schema);
    return new RelationIdentity(
        transaction.load("CREATE").ddl().newOid(),
        schema.oid(),
        name,
        owner,
        made.protection(objects, owner, Optional.of(schema)));
  }

  /** A table or a view. */
  public Table table(TableName name) {
    return names().requireTable(name);
  }

  /** A table, and not a view. */
  public Table writable(TableName name) {
    Table table = table(name);
    if (table.view().isPresent()) {
      throw SqlException.unsupported("changing the view \"" + name + "\"");
    }
    return table;
  }

  /** Says that the statement adds rows to the table or removes some, and returns the table. */
  public Table noteRowsOf(Table table) {
    // The copy of the built-in reference systems is not the client's load, and takes no label.
    if (!AddedSystems.hides(table.name())) {
      transaction.noteRowsOf(snapshot().namespace().schemaOf(table), table.name());
    }
    return table;
  }

  @Override
  public Optional<VirtualTable> virtualTable(String schema, String name) {
    if (refresh != null) {
      refresh.checkCanRead(schema + "." + name);
    }
    return catalog.virtualTable(schema, name);
  }

  @Override
  public Optional<Expr> call(String function, List<Expr> arguments) {
    if (defining) {
      requireNoEffect(function);
    }
    if (refresh != null) {
      refresh.checkCanCall(function, arguments);
    }
    Optional<Expr> ofSession =
        config
            .call(function, arguments)
            .or(
                () ->
                    new SessionFunctions(settings, transaction, started, names(), currentUser())
                        .call(function, arguments));
    askedSession |= ofSession.isPresent();
    return ofSession
        .or(() -> signals.call(function, arguments))
        .or(() -> AddedSystems.call(function, arguments, this))
        .or(
            () ->
                new SequenceFunctions(catalog::database, names(), sequences.handle())
                    .call(function, arguments))
        .or(() -> catalog.database().call(function, arguments));
  }

  @Override
  public boolean isIdempotent(Expr.Call call) {
    return config.isIdempotent(call);
  }

  @Override
  public boolean exportsRows() {
    return exportsRows;
  }

  @Override
  public boolean sendsRows() {
    return sendsRows;
  }

  @Override
  public boolean hasConformingStrings() {
    return settings.hasConformingStrings();
  }

  @Override
  public void noteType(Type type) {
    config.noteType(type);
  }

  @Override
  public void requireNoEffect(String function) {
    if (function.equals("set_config") || SignalFunctions.isOne(function)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          function + " cannot be called in a definition",
          "It would act in the session, and with the rights, of whoever uses the view or table.",
          null);
    }
  }

  /** As in PostgreSQL, a materialised view is refreshed as its owner. */
  private String currentUser() {
    return refresh != null ? rights.role() : transaction.access().role();
  }

  /** Returns the authority by which the catalogs decide what to hide. */
  Authority catalogAuthority() {
    return refresh != null ? refresh.sharedAuthority() : rights.authority();
  }

  /** A view that fails for this session's parameters, user or clock may well work for another. */
  boolean mayWork(Table view) {
    askedSession = false;
    try {
      Planner.requireWorking(view, this);
      return true;
    } catch (SqlException e) {
      if (!e.blamesStatement()) {
        throw e;
      }
      return e.state() == SqlState.UNDEFINED_OBJECT
          || (askedSession && e.state() != SqlState.INSUFFICIENT_PRIVILEGE);
    }
  }

  public PlannedQuery plan(Statement.Plannable statement) {
    SharedWithQueries shared = sharedWith.orElseGet(() -> SharedWithQueries.of(statement));
    return timeTravel.planning(() -> Planner.plan(statement, this, parameters, shared));
  }

  /** Plans the copy of an altered table's rows; see {@link StatementRights#rewriting}. */
  public PlannedQuery planRewrite(Table table, Statement.Insert copying) {
    return rights.rewriting(table, () -> plan(copying));
  }

  /** Anybody may have written the view, so it must not store what only this user may see. */
  public PlannedQuery planRefresh(Table view) {
    StatementRights ofOwner = rightsOf(view.owningRole());
    List<Relation> texts = with(ofOwner, new InlinedRefresh(view, this)::texts);
    refresh =
        new RefreshRights(view, ofOwner, texts, new RefreshParameters(texts, rights, settings));
    PlannedQuery rows = with(ofOwner, () -> Planner.planView(view, this));
    rights.adopt(ofOwner);
    return rows;
  }

  public StatementQueries queries() {
    return queries;
  }

  @Override
  public BatchSource run(Plan plan) {
    if (rights.isRewriting()) {
      throw SqlException.unsupported("a subquery in ALTER TABLE");
    }
    return queries.run(plan);
  }

  @Override
  public <T> T withMemory(String purpose, Function<MemoryReservation, T> work) {
    return queries.withMemory(purpose, work);
  }

  public String setting(String name) {
    return settings.get(name);
  }

  public InitPlans initPlans() {
    return initPlans;
  }

  @Override
  public void close() {
    queries.endStatement();
    initPlans.close();
    if (transaction.hasChanges()) {
      transaction.rights().add(rights);
      // A definition such as CREATE TABLE LIKE needs the right to read, but takes no rows by that.
      transaction
          .pin()
          .filter(_ -> !defining)
          .ifPresent(
              pin ->
                  transaction
                      .audit()
                      .noteReads(rights.takeAuditedReads(), pin.snapshot().namespace()));
    }
    transaction.endStatement();
  }
}
