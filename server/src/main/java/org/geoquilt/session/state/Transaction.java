package org.geoquilt.session.state;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.LoadSignature;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.access.UserChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A transaction under snapshot isolation. It holds nothing while it only reads, and from its first
 * write a pinned snapshot and a load. Under REPEATABLE READ the snapshot is pinned at its first
 * read.
 */
public final class Transaction implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);
  private static final int SPARE_SNAPSHOTS = 10;
  private static final Pattern SNAPSHOT_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,17})");

  private final GatewayServices services;
  private final Settings settings;
  private final AccessControl access;
  private final TransactionLabel ownLabel;
  private Instant started = Instant.now();

  private SnapshotPin pin;
  private Load load;
  private UserChanges userChanges;
  private boolean changesRows;
  private boolean returnsStoredRows;
  private LoadSignature signature;

  public Transaction(GatewayServices services, Settings settings, AccessControl access) {
    this.access = access;
    this.services = services;
    this.settings = settings;
    ownLabel = new TransactionLabel(services, settings);
    signature = LoadSignature.of(access.name());
  }

  public AccessControl access() {
    return access;
  }

  public Instant started() {
    return started;
  }

  /** Whether its statements read {@link #definitions} and {@link #contents}, and not the latest. */
  public boolean hasOwnSnapshot() {
    return pin != null || settings.get(Setting.ISOLATION).equalsIgnoreCase("repeatable read");
  }

  /**
   * A name by which other transactions, at any gateway, can share its snapshot while it is open.
   */
  public String exportSnapshot() {
    return pinned().version() + "-" + ChronoUnit.MICROS.between(Instant.EPOCH, started);
  }

  /** Takes over an exported snapshot, and with it the time that {@code now()} gives. */
  public void importSnapshot(String name) {
    if (pin != null) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, "SET TRANSACTION SNAPSHOT must be called before any query");
    } else if (!hasOwnSnapshot()) {
      throw SqlException.unsupported("importing a snapshot at any level but REPEATABLE READ");
    }
    access.confirm();
    Matcher parts = SNAPSHOT_NAME.matcher(name);
    pin =
        Optional.of(parts)
            .filter(Matcher::matches)
            .flatMap(_ -> services.catalog().pin(Long.parseLong(parts.group(1))))
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "invalid snapshot identifier: \"" + name + "\""));
    started = Instant.EPOCH.plus(Long.parseLong(parts.group(2)), ChronoUnit.MICROS);
  }

  /** Its tables, for looking up names: rows that it has written may be missing. */
  public Snapshot definitions() {
    Snapshot base = pinned();
    return load == null ? base : new Snapshot(base.version(), load.tables(), base.layout());
  }

  /** Its tables with all its own changes, which this sends to the workers. */
  public Snapshot contents() {
    return load == null ? pinned() : load.snapshot();
  }

  /** The load, for a statement that creates or drops tables. */
  public Load load(String command) {
    requireWritable(command);
    requireOneKind(userChanges);
    if (load == null) {
      load = services.loader().begin(pinned(), settings.loadLabel());
    }
    return load;
  }

  /** For a statement that changes users. */
  public UserChanges userChanges() {
    requireWritable("a change of users");
    requireOneKind(load);
    if (userChanges == null) {
      userChanges = new UserChanges(services.catalog().users(), access);
    }
    return userChanges;
  }

  /** Tables and users are committed apart, so a transaction could be left with half its changes. */
  private static void requireOneKind(Object otherKind) {
    if (otherKind != null) {
      throw SqlException.unsupported("changing tables and users in one transaction");
    }
  }

  /** For a command that commits by itself, and so could not be rolled back with the rest. */
  public void requireUnused(String command, boolean inBlock) {
    requireWritable(command);
    requireAlone(command, inBlock);
  }

  public void requireAlone(String command, boolean inBlock) {
    if (inBlock || load != null || userChanges != null) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, command + " cannot run inside a transaction block");
    }
  }

  private void requireWritable(String command) {
    if (Setting.isOn(settings.get(Setting.READ_ONLY))) {
      throw new SqlException(
          SqlState.READ_ONLY_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  /** The load, for a statement that adds rows to these tables or removes some. */
  public Load loadOfRows(String command, String... tables) {
    Load begun = load(command);
    changesRows = true;
    ownLabel.bind();
    signature = signature.plusTables(List.of(tables));
    return begun;
  }

  /**
   * For a statement that shows the client its rows as they will be stored. A retry stores nothing,
   * so it fails: here, or at its commit if the first attempt commits in between.
   */
  public void promiseStoredRows() {
    returnsStoredRows = true;
    String label = ownLabel.bind();
    if (label != null && services.catalog().load(label).isPresent()) {
      throw alreadyCommitted(label);
    }
  }

  private static SqlException alreadyCommitted(String label) {
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "load \"" + label + "\" is already committed, so RETURNING cannot give its rows",
        "Nothing was changed. Read the rows from the table. To be sure that the load was this one,"
            + " send it again under the label without RETURNING.",
        null);
  }

  /**
   * Throws a write's failure, unless the label has been committed, so that this may be a retry that
   * fails on its first attempt's effects. Then it goes on without its changes, and stores nothing.
   */
  public void excuse(SqlException failure) {
    ownLabel.excuse(failure);
    try (Load _ = load) {
      load = null;
    }
  }

  /** Whether {@link #excuse} would pass over the failure. */
  public boolean mayBeRetry(SqlException failure) {
    return ownLabel.possibleCause(failure).isPresent();
  }

  /** The failure, or one that says that the label's load may have caused it. */
  public SqlException explain(SqlException failure) {
    return ownLabel
        .possibleCause(failure)
        .map(earlier -> TransactionLabel.explain(failure, earlier))
        .orElse(failure);
  }

  public boolean hasWritten() {
    return load != null || ownLabel.hasExcused();
  }

  /** Adds something that the client sent to what a retry must send too. */
  public void sign(UnaryOperator<LoadSignature> addition) {
    signature = addition.apply(signature);
  }

  /**
   * If this takes the snapshot, nothing has seen it yet, so one that must conflict is exchanged.
   * The last resort for rows that were compacted together with newer ones is to delete each.
   */
  public void truncate(
      List<String> tables, ToLongFunction<String> ids, Consumer<String> deleteAll) {
    for (int spare = pin == null ? SPARE_SNAPSHOTS : 0; ; spare--) {
      Load begun = loadOfRows("TRUNCATE TABLE", tables.toArray(String[]::new));
      boolean clear = true;
      for (String table : tables) {
        long id = ids.applyAsLong(table);
        if (spare == 0 && begun.isMixedWithNewerRows(id)) {
          deleteAll.accept(table);
        } else {
          clear &= begun.truncate(id);
        }
      }
      if (clear || spare == 0) {
        return;
      }
      close();
    }
  }

  /** Whether it is a load in the sense of {@code geoquilt.load_label}. */
  public boolean changesRows() {
    return changesRows || ownLabel.isRepeatedBy(signature);
  }

  /** Uses the label up, if this is a load. Null if it is not, or has none. */
  public String takeLabel() {
    return changesRows() ? ownLabel.take() : null;
  }

  /** Empty if there was nothing to commit. The label may be null. */
  public Optional<Load.Outcome> commit(String label, Load.KeySearch keys) {
    if (ownLabel.hasExcused()) {
      return Optional.of(repeat(label));
    }
    if (userChanges != null) {
      userChanges.commit();
    }
    if (load == null) {
      return Optional.empty();
    }
    access.require(Optional.of(Role.LOADER));
    access.confirm();
    return Optional.of(commitLoad(label, keys));
  }

  private Load.Outcome repeat(String label) {
    requireOneKind(userChanges);
    Load.Outcome outcome = ownLabel.repeat(signature, changesRows());
    if (returnsStoredRows) {
      throw alreadyCommitted(label);
    }
    return outcome;
  }

  private Load.Outcome commitLoad(String label, Load.KeySearch keys) {
    String name = "load " + load.id() + (label == null ? "" : " " + Quoting.forLog(label));
    try {
      Load.Outcome outcome = load.commit(label, signature, keys);
      if (outcome.repeated() && returnsStoredRows) {
        throw alreadyCommitted(label);
      } else if (outcome.repeated()) {
        LOG.info("{} was not repeated: it is version {}", name, outcome.version());
      } else {
        LOG.info("{} is version {}, with {} rows", name, outcome.version(), outcome.rows());
        services.activity().loaded(outcome.rows());
      }
      return outcome;
    } catch (SqlException e) {
      LOG.warn("{} failed with {}: {}", name, e.state().code(), Quoting.forLog(e.getMessage()));
      throw e;
    }
  }

  private Snapshot pinned() {
    if (pin == null) {
      pin = access.pin();
    }
    return pin.snapshot();
  }

  /** Aborts whatever has not been committed. */
  @Override
  public void close() {
    try (SnapshotPin _ = pin;
        Load _ = load) {
      pin = null;
      load = null;
    }
  }
}
