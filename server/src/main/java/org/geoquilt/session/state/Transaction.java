package org.geoquilt.session.state;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.lock.TransactionLocks;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.access.UserChanges;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A transaction: the snapshots that it reads, and from its first write a load. Under READ COMMITTED
 * each statement pins the latest snapshot, on top of which the load then puts its changes; while it
 * only reads, it holds nothing between statements. Under REPEATABLE READ the first snapshot stays.
 *
 * <p>Readers take no table lock, and any lock can be lost. So it fails with 40001 rather than
 * remove rows that it has not seen.
 */
public final class Transaction implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);

  /** The most that one keeps, if anybody may make it. */
  private static final long USER_CHANGE_BYTES = 1500;

  private final GatewayServices services;
  private final Settings settings;
  private final AccessControl access;
  private final SessionMemory memory;
  private final LoadQueries queries;
  private final TransactionLabel label;
  private final TransactionAudit audit;
  private final TransactionLocks locks;
  private Instant started = Instant.now();
  private boolean hadStatement;

  private final TransactionSnapshots snapshots;

  private final TableGuards guards;
  private final TransactionCommit commit;

  private final TransactionRights rights = new TransactionRights();
  private int statements;

  /** Whether the statement at hand may be part of a sample, in a block without savepoints. */
  private boolean maySample;

  private boolean recoverable;

  /** The conflict that has cost it its earlier writes, or null. It can then only go on sampling. */
  private SqlException deferredConflict;

  private final SoleCommand soleCommand = new SoleCommand(this);
  private boolean committed;
  private Load load;
  private RoleBindings roles;
  private UserChanges userChanges;

  public Transaction(
      GatewayServices services,
      Settings settings,
      AccessControl access,
      SessionMemory memory,
      LoadQueries queries,
      int session) {
    this.queries = queries;
    this.access = access;
    this.memory = memory;
    this.services = services;
    this.settings = settings;
    audit = new TransactionAudit(access);
    locks = services.locks().begin(session);
    label = new TransactionLabel(services.catalog(), settings, access);
    snapshots = new TransactionSnapshots(access::pin, this::readFrom);
    guards = new TableGuards(this, snapshots);
    commit = new TransactionCommit(services, access, rights, label, audit);
    settings.beginTransaction();
  }

  public AccessControl access() {
    return access;
  }

  public TransactionAudit audit() {
    return audit;
  }

  public TransactionRights rights() {
    return rights;
  }

  /** The time of a statement that begins now. The first has that of the transaction. */
  public Instant beginStatement() {
    Instant now = hadStatement ? Instant.now() : started;
    hadStatement = true;
    return now;
  }

  public Instant started() {
    return started;
  }

  /** Before a statement is run or described. */
  public void beginStatement(Statement statement) {
    soleCommand.admit(statement);
    begunLoad().ifPresent(Load::beginStatement);
    boolean isFirstWrite = !hasOwnSnapshot() && StatementKinds.changesRows(statement);
    if (!isRepeatable()) {
      snapshots.outdate();
    }
    if (StatementKinds.writes(statement)) {
      // A feed's load needs its label and its snapshot, and asks for both in one round trip.
      label.checkCanWrite(isFirstWrite ? Optional.of(snapshots::current) : Optional.empty());
    }
    maySample = StatementKinds.maySample(statement) && !recoverable;
    if (deferredConflict != null && !maySample && !StatementKinds.endsTransaction(statement)) {
      throw deferredConflict;
    }
  }

  /** The statement is run, and not just described. */
  public void run(Statement statement, boolean inBlock) {
    statements++;

    if (StatementKinds.takesSnapshot(statement)) {
      settings.settleModes();
      // A truncation takes its own, which it may have to exchange.
      if (inBlock && isRepeatable() && !(statement instanceof Statement.Truncate)) {
        snapshots.current();
      }
    }
  }

  public void endStatement() {
    if (!hasOwnSnapshot()) {
      snapshots.release();
    }
  }

  /** Looks up names. Under REPEATABLE READ, the first query may still take a later snapshot. */
  public void withoutKeepingSnapshot(Runnable lookups) {
    boolean hadSnapshot = pin().isPresent();
    lookups.run();
    if (!hadSnapshot) {
      snapshots.release();
    }
  }

  private void readFrom(Snapshot snapshot) {
    settings.settleModes();
    guards.noteLatest(snapshot.version());
    if (load != null) {
      try {
        load.rebase(snapshot, queries);
      } catch (SqlException failure) {
        if (!maySample || failure.state() != SqlState.SERIALIZATION_FAILURE) {
          throw failure;
        }
        deferredConflict = failure;
        discardLoad();
        beginLoad(snapshot);
      }
    }
  }

  /** Whether it keeps its first snapshot. Otherwise each statement reads the latest. */
  public boolean isRepeatable() {
    return settings.get(Setting.ISOLATION).equalsIgnoreCase("repeatable read");
  }

  /** Whether its statements may be run again on a later snapshot, unknown to its client. */
  public boolean mayRunAgain() {
    return !isRepeatable() && label.name() == null;
  }

  /** Whether its statements may read anything but the latest committed version. */
  public boolean hasOwnSnapshot() {
    return load != null || isRepeatable();
  }

  /** The pin of what the statement at hand reads. Nothing if no table has been needed. */
  public Optional<SnapshotPin> pin() {
    return snapshots.pinned();
  }

  public SnapshotSharing sharing() {
    return new SnapshotSharing(this, services.catalog(), snapshots);
  }

  void setStarted(Instant time) {
    started = time;
  }

  /** The committed version that the statement at hand reads, without the transaction's changes. */
  public Snapshot base() {
    return load == null ? snapshots.current() : load.base();
  }

  /** Its tables, for looking up names: rows that it has written may be missing. */
  public Snapshot definitions() {
    Snapshot base = snapshots.current();
    return load == null ? base : load.definitions();
  }

  /** Its tables with all its own changes, which this sends to the workers. */
  public Snapshot contents() {
    Snapshot base = snapshots.current();
    return load == null ? base : load.snapshotWithUniqueKeys(queries, recoverable);
  }

  /** The load, for a statement that creates or drops tables. */
  public Load load(String command) {
    requireWritable(command);
    return join(command);
  }

  /**
   * Returns the load for a change of rows. Even a read-only transaction may write temporary ones.
   */
  public Load loadForRows(String command, BooleanSupplier isTemporary) {
    label.checkCanWrite();
    return settings.isReadOnly() && isTemporary.getAsBoolean() ? join(command) : load(command);
  }

  private Load join(String command) {
    requireOneKind(userChanges);
    audit.begin(command);
    Snapshot base = snapshots.current();
    if (load == null) {
      beginLoad(base);
    }
    useLatestRoles();
    return load;
  }

  private void beginLoad(Snapshot base) {
    roles = new RoleBindings(services.catalog().users());
    load = services.loader().begin(base, settings.loadLabel());
    load.chargeTo(memory.openLoad());
    load.checkInCommit(roles::check);
  }

  /** Returns the roles that are known now, which the load's names mean from now on. */
  public RoleGraph useLatestRoles() {
    return roles.advance(snapshots.current().namespace(), () -> load.definitions().namespace());
  }

  /** Counts something that it holds until its end against its user, or throws 53200. */
  public void keep(long bytes) {
    memory.keep(this, bytes);
  }

  /** Returns the command's tag. */
  public String changeUsers(Statement.UserManagement change, Consumer<String> warnings) {
    requireWritable("a change of users");
    requireOneKind(load);
    if (userChanges == null) {
      userChanges = new UserChanges(services.catalog().users(), access);
    }
    keep(USER_CHANGE_BYTES);
    return userChanges.add(change, warnings);
  }

  /** Tables and users are committed apart, so a transaction could be left with half its changes. */
  private static void requireOneKind(Object otherKind) {
    if (otherKind != null) {
      throw SqlException.unsupported("changing tables and users in one transaction");
    }
  }

  public SoleCommand soleCommand() {
    return soleCommand;
  }

  public boolean isReadOnly() {
    return settings.isReadOnly();
  }

  public void requireWritable(String command) {
    label.checkCanWrite();
    if (settings.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  /**
   * Says that the load adds rows to this table, or removes some. Those of a temporary table do not
   * outlast the session, so they must not commit the label.
   */
  public void noteRowsOf(Schema schema, String table) {
    if (!schema.isTemporary()) {
      TableName name = new TableName(schema.name(), table);
      label.noteRowsOf(List.of(name));
      audit.noteRowsOf(name);
    }
  }

  /** Says that CREATE TABLE AS has found no row for a permanent table. */
  public void noteEmptyCopy(TableName table) {
    label.noteEmptyCopy(table);
  }

  public TransactionLocks locks() {
    return locks;
  }

  /** Returns how long a statement may wait for a lock. Zero means that there is no limit. */
  public Duration lockTimeout() {
    return settings.duration(Setting.LOCK_TIMEOUT);
  }

  public LoadQueries loadQueries() {
    return queries;
  }

  /** Lets a READ COMMITTED statement that has waited for others see what they have committed. */
  public void moveToLatestSnapshot() {
    snapshots.outdate();
    snapshots.current();
  }

  /** Fails with 23505 if the definition at hand has left a duplicate key. */
  public void checkKeys() {
    begunLoad()
        .flatMap(begun -> begun.findDuplicate(queries))
        .ifPresent(
            duplicate -> {
              throw duplicate.violation();
            });
  }

  /** Returns the error to report for a failed statement; see {@link TransactionLabel#explain}. */
  public SqlException explain(SqlException failure) {
    return label.explain(rights.censor(failure));
  }

  private void discardLoad() {
    try (Load _ = load) {
      load = null;
    }
  }

  public boolean hasWritten() {
    return load != null;
  }

  public TableGuards guards() {
    return guards;
  }

  /** Says whether the client can go back to a savepoint after an error. */
  public void setRecoverable(boolean hasSavepoint) {
    recoverable = hasSavepoint;
    settings.setHasSavepoint(hasSavepoint);
  }

  /** Returns what undoes all that follows. */
  public Runnable savepoint() {
    List<Runnable> steps = List.of(savepointKeepingLocks(), locks.savepoint());
    return () -> steps.forEach(Runnable::run);
  }

  /** A statement that restarts keeps its locks, and so its place before other waiters. */
  public Runnable savepointKeepingLocks() {
    Load loadThen = load;
    UserChanges usersThen = userChanges;
    Runnable ofSoleCommand = soleCommand.savepoint();
    Runnable ofLoad = load == null ? () -> {} : load.savepoint();
    Runnable ofUsers = userChanges == null ? () -> {} : userChanges.savepoint();
    Runnable ofLabel = label.savepoint();
    Runnable ofAudit = audit.savepoint();
    Runnable ofGuards = guards.savepoint();
    return () -> {
      if (Objects.equals(load, loadThen)) {
        ofLoad.run();
      } else {
        // The load began after the savepoint.
        discardLoad();
      }
      userChanges = usersThen;
      ofSoleCommand.run();
      ofUsers.run();
      ofLabel.run();
      ofAudit.run();
      ofGuards.run();
    };
  }

  /** Whether its commit has anything to do. */
  public boolean hasChanges() {
    return changesTablesOrUsers() || soleCommand.commit().isPresent();
  }

  boolean changesTablesOrUsers() {
    return load != null || userChanges != null;
  }

  /** Whether it is a load in the sense of {@code geoquilt.load_label}. */
  public boolean changesRows() {
    return label.changesRows();
  }

  /** Commits its changes, if it has any. A load that succeeds clears the session's label. */
  public void commit() {
    try {
      if (deferredConflict != null) {
        throw deferredConflict;
      }
      if (hasChanges()) {
        commitChanges();
      }
    } catch (SqlException failure) {
      throw explain(failure);
    }
    committed = true;
    if (changesRows() && label.name() != null) {
      settings.clearLoadLabel();
    }
  }

  private void commitChanges() {
    if (userChanges != null) {
      commit.ofUsers(userChanges);
    } else if (soleCommand.commit().isPresent()) {
      commit.ofCommand(soleCommand.commit().get());
    } else {
      // A lone DROP takes effect at its commit, so any load before that is simply an earlier one.
      if (statements > 1) {
        guards.guardCommit(load);
      }
      label.settleEmptyCopies(load);
      commit.ofLoad(load, queries, locks);
    }
  }

  /** Aborts whatever has not been committed. After a commit it does not fail. */
  @Override
  public void close() {
    memory.release(this);
    try (locks;
        snapshots;
        Load _ = load) {
      load = null;
    } catch (RuntimeException failure) {
      if (!committed) {
        throw failure;
      }
      LOG.warn("a load that has committed could not be cleaned up", failure);
    }
  }

  /** Its load, if it has begun to write. */
  Optional<Load> begunLoad() {
    return Optional.ofNullable(load);
  }
}
