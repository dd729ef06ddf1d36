package org.geoquilt.session.statement;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.ReferencedTables;
import org.geoquilt.plan.Scan;
import org.geoquilt.session.access.RequiredRoles;
import org.geoquilt.session.state.AsOf;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.sql.planner.TableVersions;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * One statement's use of history. Under {@code geoquilt.as_of} a query's names mean the tables of
 * that version, and so do those in the query of CREATE TABLE AS. Every other write is refused,
 * since it would act on other rows than the session sees.
 */
public final class TimeTravel implements TableVersions {
  private final String setting;
  private final Supplier<Snapshot> present;
  private final Transaction transaction;
  private final Catalog catalog;
  private boolean namesMeanThePast;

  private final Map<Long, PastSnapshot> versions = new HashMap<>();

  /** The sets of changed rows that the statement's plans may scan, by their ids. */
  private final BiMap<Long, Table> changes = HashBiMap.create();

  private final Map<Long, Long> counts = new HashMap<>();

  /** Null until the statement has needed it. */
  private PastSnapshot past;

  TimeTravel(
      Settings settings,
      Statement statement,
      Supplier<Snapshot> present,
      Transaction transaction,
      Catalog catalog) {
    this.transaction = transaction;
    this.setting = settings.get(Setting.AS_OF);
    this.present = present;
    this.catalog = catalog;
    if (!setting.isEmpty()) {
      Optional<Role> needed = RequiredRoles.neededFor(statement, "");
      namesMeanThePast = needed.equals(Optional.of(Role.READER));
      boolean writes =
          needed.equals(Optional.of(Role.LOADER)) || statement instanceof Statement.Restoration;
      if (writes && !createsTableAs(statement)) {
        throw new SqlException(
            SqlState.READ_ONLY_TRANSACTION,
            "cannot change tables while " + Setting.AS_OF + " is set",
            "RESET " + Setting.AS_OF + " first. CREATE TABLE AS can copy rows from the past.",
            null);
      }
    }
  }

  private static boolean createsTableAs(Statement statement) {
    return (statement instanceof Statement.CreateTableAs create && create.withData())
        || (statement instanceof Statement.Temporary temporary
            && createsTableAs(temporary.creation()));
  }

  /** Returns the version whose tables names mean just now, unless that is the present. */
  Optional<PastSnapshot> named() {
    if (namesMeanThePast && past == null) {
      past = at(setting);
    }
    return Optional.ofNullable(past).filter(_ -> namesMeanThePast);
  }

  /** Lets the statement's plans scan the tables at a point in history, and returns them. */
  public PastSnapshot read(String point) {
    past = at(point);
    if (past.version() > present.get().version()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "that time is later than the transaction's snapshot",
          "Try again in a new transaction.",
          null);
    }
    return past;
  }

  @Override
  public PastSnapshot at(String point) {
    AsOf named = AsOf.parse(point);
    long version = named.resolve(present.get(), catalog);
    // The time of now() precedes the transaction's first snapshot.
    if (named instanceof AsOf.Time(Instant time)
        && !time.isBefore(transaction.started().truncatedTo(ChronoUnit.MICROS))) {
      transaction.guards().noteLatest(version);
    }
    return at(version);
  }

  private PastSnapshot at(long version) {
    Snapshot own = withOwnChangesRecorded(present.get());
    PastSnapshot tables = new PastSnapshot(AsOf.presentFor(version, own, catalog), version);
    versions.put(version, tables);
    return tables;
  }

  @Override
  public PastSnapshot current() {
    return named().orElseGet(() -> at(present.get().version()));
  }

  @Override
  public boolean hasRestoreBetween(long since, long until) {
    return catalog.leaps().hasRestoreBetween(since, until);
  }

  @Override
  public long register(Table rows) {
    return changes
        .inverse()
        .computeIfAbsent(
            rows, _ -> PastSnapshot.idOfState(rows.log().storage(), changes.size() + 1));
  }

  @Override
  public Optional<Table> registered(long id) {
    return Optional.ofNullable(changes.get(id)).map(table -> table.withId(id));
  }

  /** History has only what has committed, and the transaction's own changes must be undone too. */
  private Snapshot withOwnChangesRecorded(Snapshot own) {
    // A pin of its own would cost two writes to the catalog.
    try (SnapshotPin base =
        transaction
            .pin()
            .filter(held -> held.snapshot().version() == own.version())
            .map(SnapshotPin::share)
            .or(() -> catalog.pin(own.version()))
            .orElseThrow(() -> PastSnapshot.expired("version " + own.version(), own))) {
      return own.withHistory(
          own.history().including(own.version() + 1, base.snapshot().namespace(), own.namespace()));
    }
  }

  /** Plans the statement's query, with the names that the setting asks for. */
  <T> T planning(Supplier<T> work) {
    boolean before = namesMeanThePast;
    namesMeanThePast = !setting.isEmpty();
    try {
      return work.get();
    } finally {
      namesMeanThePast = before;
    }
  }

  /** Adds the tables of the past that a plan reads to the snapshot on which it runs. */
  Snapshot withTablesOf(Plan plan, Snapshot snapshot) {
    if (versions.isEmpty()) {
      return snapshot;
    }
    Set<Long> ids = ReferencedTables.of(plan);
    return PastSnapshot.addUnnamed(
        past == null ? snapshot : past.addTables(snapshot, ids),
        ids.stream().flatMap(id -> registered(id).stream()).toList());
  }

  /**
   * Counts the changed rows that a plan joins. The catalog knows only their table's count, by which
   * the optimiser would move or index the wrong side.
   */
  Snapshot withChangesCounted(Plan plan, Snapshot snapshot, Function<Plan, BatchSource> runner) {
    Set<Long> ids = changes.isEmpty() ? Set.of() : ReferencedTables.of(plan);
    Snapshot counted = snapshot;
    for (long id : ids.size() > 1 ? ids : Set.<Long>of()) {
      Table table = snapshot.table(id).orElseThrow();
      if (table.log().delta().isPresent()) {
        long count = counts.computeIfAbsent(id, _ -> count(table, runner));
        counted = counted.withTable(table.withCommitted(table.committed().withCount(count)));
      }
    }
    return counted;
  }

  private static long count(Table table, Function<Plan, BatchSource> runner) {
    Plan rows = new Scan(table.id(), Scan.CONCEALED, List.of(), List.of(), Expr.TRUE);
    Plan count = new Aggregate(rows, List.of(), List.of(PlanBuilder.call("count", Type.BIGINT)));
    long total = 0;
    try (BatchSource result = runner.apply(count).withoutEmptyBatches()) {
      for (Batch batch = result.next(); batch != null; batch = result.next()) {
        total += (Long) batch.column(0).get(0);
      }
    }
    return total;
  }

  /**
   * Returns a relation's name as it is today or, if it has been dropped, as the statement knows it.
   */
  String fullName(long oid) {
    Namespace namespace =
        Stream.concat(
                Stream.of(present.get()), versions.values().stream().map(PastSnapshot::definitions))
            .map(Snapshot::namespace)
            .filter(each -> each.relation(oid).isPresent())
            .findFirst()
            .orElseThrow();
    Relation relation = namespace.relation(oid).orElseThrow();
    return new TableName(namespace.schemaOf(relation).name(), relation.name()).toString();
  }
}
