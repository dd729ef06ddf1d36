package org.geoquilt.session.state;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadSignature;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/**
 * A transaction's one label and its signature, and whether the transaction can still be more than a
 * retry: once a statement's failure has been excused, it can store nothing.
 */
public final class TransactionLabel {
  /** Failures of the connection, the session, its rights or the cluster. No table causes those. */
  private static final Pattern NEVER_EXCUSED = Pattern.compile("(08|25|28|57|58|XX)...|42501");

  /** Bad values, which the first attempt will have met too, and gone back from if it could. */
  private static final Pattern OF_VALUES = Pattern.compile("(22|23)...");

  /** Conflicts and lack of room, which may not be met again. */
  private static final Pattern PASSING = Pattern.compile("(40|53)...");

  private final GatewayServices services;
  private final Settings settings;
  private final LabelledDrop drop;
  private final ResentSteps steps;
  private final FailedWrites failedWrites = new FailedWrites();
  private final Map<String, Optional<LoadRecord>> replayed = new HashMap<>();
  private final List<String> drops = new ArrayList<>();
  private final Set<String> cleared = new HashSet<>();
  private final Set<String> altered = new HashSet<>();
  private final Set<String> updated = new HashSet<>();
  private final Set<String> rewritten = Sets.union(cleared, updated);
  private LoadSignature signature;
  private String name;
  private boolean changesRows;
  private boolean deletes;
  private SqlException excused;

  /** The load for whose sake a failure was excused; null if it was for that of a drop. */
  private LoadRecord earlier;

  private boolean recoverable;
  private boolean returnsStoredRows;

  TransactionLabel(GatewayServices services, Settings settings, String user) {
    this.services = services;
    this.settings = settings;
    drop = new LabelledDrop(services.catalog(), settings);
    steps = new ResentSteps(services.catalog(), settings);
    signature = LoadSignature.of(user);
  }

  /** Adds something that the client sent to what a retry must send too. */
  public void sign(UnaryOperator<LoadSignature> addition) {
    signature = addition.apply(signature);
  }

  LoadSignature signature() {
    return failedWrites.addTo(signature);
  }

  void noteRowsOf(List<String> tables) {
    changesRows = true;
    bind();
    signature = signature.plusTables(tables);
  }

  /** The client has sent a DROP of tables, views or their columns, whatever comes of it. */
  public void noteDrop(List<String> names) {
    drops.addAll(names);
  }

  /** Keeps the tables whose rows or values the statement may remove, whatever comes of it. */
  public void noteRewrites(Statement statement) {
    switch (statement) {
      case Statement.Truncate truncate -> cleared.addAll(truncate.tables());
      case Statement.Delete delete -> {
        cleared.add(delete.table());
        deletes = true;
      }
      case Statement.Update update -> updated.add(update.table());
      case Statement.AlterTable alter -> altered.add(alter.table());
      case null, default -> {}
    }
  }

  /** Whether it is a load: by its statements, or by those that failed being the label's own. */
  boolean isLoad() {
    return changesRows
        || (earlier != null && earlier.signature().filter(signature::hasScriptOf).isPresent());
  }

  /** The label, or null. From now on it stays, whatever becomes of the setting. */
  private String bind() {
    return bind(settings.loadLabel());
  }

  /** The same, and the setting is used up. */
  String take() {
    return bind(settings.takeLoadLabel());
  }

  private String bind(String set) {
    if (name != null && set != null && !name.equals(set)) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION,
          "a transaction is one load, and this one already has the label \"" + name + "\"",
          "Nothing was changed. Commit each load before the next one's label is set.",
          null);
    }
    name = name == null ? set : name;
    return name;
  }

  /**
   * For a statement that shows the client its rows as they will be stored. A retry stores nothing,
   * so it fails: here, or at its commit if the first attempt commits in between.
   */
  public void promiseStoredRows() {
    returnsStoredRows = true;
    String label = bind();
    if (label != null && services.catalog().load(label).isPresent()) {
      throw alreadyCommitted(label);
    }
  }

  /** For a transaction that has turned out to be a retry. */
  void requireNoRowsPromised() {
    if (returnsStoredRows) {
      throw alreadyCommitted(name);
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

  void setRecoverable(boolean hasSavepoint) {
    recoverable = hasSavepoint;
  }

  /** Returns what forgets later statements, and a label unless a failure was excused by it. */
  Runnable savepoint() {
    String bound = name;
    LoadSignature signed = signature;
    int dropped = drops.size();
    boolean returnedRows = returnsStoredRows;
    return () -> {
      name = hasExcused() ? name : bound;
      signature = signed;
      drops.subList(dropped, drops.size()).clear();
      returnsStoredRows = returnedRows;
    };
  }

  private String current() {
    return name == null ? settings.loadLabel() : name;
  }

  private static boolean is(Pattern states, SqlException failure) {
    return states.matcher(failure.state().code()).matches();
  }

  /** Whether {@link #excuse} would pass over the failure. */
  public boolean mayBeRetry(SqlException failure) {
    return possibleCause(failure).isPresent();
  }

  /** The failure, or one that says that the label's load may have caused it. */
  public SqlException explain(SqlException failure) {
    return possibleCause(failure).map(found -> explain(failure, found)).orElse(failure);
  }

  /** The load that has committed the label, if its effects could have caused this failure. */
  private Optional<LoadRecord> possibleCause(SqlException failure) {
    return recoverable && is(OF_VALUES, failure) ? Optional.empty() : committedBefore(failure);
  }

  private Optional<LoadRecord> committedBefore(SqlException failure) {
    // A conflict passes, and only a script can be compared without running the statements.
    boolean conflict = failure.state() == SqlState.SERIALIZATION_FAILURE;
    return is(NEVER_EXCUSED, failure)
        ? Optional.empty()
        : services.catalog().load(current()).filter(found -> !conflict || found.isTraced());
  }

  /** For a write that has succeeded. It fails all the same, if it did in the first attempt. */
  public void noteSuccess(Statement write) {
    if (recoverable) {
      replayFailureAt(position(write));
    }
  }

  /** The same for one that has been described. */
  public void noteDescription(Statement.Plannable write) {
    if (recoverable) {
      replayFailureAt(positionOfDescription(write));
    }
  }

  /** For a write that could not be described. It throws if the first attempt's could not either. */
  public void noteNoDescription(Statement.Plannable write, SqlException failure) {
    if (recoverable && !is(NEVER_EXCUSED, failure) && !is(OF_VALUES, failure)) {
      Optional<LoadRecord> found = committedBefore(failure);
      if (found.isPresent()) {
        requireFailureIsNew(failure, found.get(), positionOfDescription(write));
      } else if (!is(PASSING, failure)) {
        failedWrites.note(positionOfDescription(write), failure);
      }
    }
  }

  /** The same for a COPY whose lines have all been read, and have this sum of hashes. */
  public void noteLines(List<String> words, long sum) {
    if (recoverable) {
      replayFailureAt(positionOfLines(words, sum));
    }
  }

  /** Whether a COPY that has failed so must read its other lines, for {@link #noteBadLines}. */
  public boolean recordsLinesOf(SqlException failure) {
    return recoverable && current() != null && is(OF_VALUES, failure);
  }

  /** Throws the failure, unless the first attempt's COPY took the same lines. */
  public void noteBadLines(SqlException failure, List<String> words, long sum) {
    requireRowsWereGood(failure, positionOfLines(words, sum));
  }

  private long positionOfLines(List<String> words, long sum) {
    return signature.script().orElseThrow().plusLines(words, sum).position(words);
  }

  private void replayFailureAt(long position) {
    failedWrites.forget(position);
    Optional<SqlException> replay =
        replayed
            .computeIfAbsent(current(), services.catalog()::load)
            .flatMap(found -> FailedWrites.replay(found, position));
    if (replay.isPresent()) {
      throw replay.get();
    }
  }

  private long positionOfDescription(Statement.Plannable write) {
    String table =
        switch (write) {
          case Statement.Insert insert -> insert.table();
          case Statement.Update update -> update.table();
          case Statement.Delete delete -> delete.table();
          default -> "";
        };
    List<String> words = List.of(table, Token.written(write.query().tokens()));
    return signature.script().orElseThrow().position(words);
  }

  /** A COPY is signed only after its lines, and a statement without effect not at all. */
  private long position(Statement write) {
    List<String> words =
        switch (write) {
          case Statement.CopyFrom copy -> List.of(copy.table());
          case Statement.NoOp idle -> List.of(idle.tag(), String.join(",", idle.tables()));
          default -> List.of();
        };
    return signature.script().orElseThrow().position(words);
  }

  /**
   * Throws the failure, unless the commit can tell whether this is a retry.
   *
   * @param write null if the lines of a COPY, or a query, have failed
   */
  void excuse(SqlException failure, Statement write) {
    if (is(NEVER_EXCUSED, failure)) {
      throw failure;
    }
    if (recoverable
        && is(OF_VALUES, failure)
        && write != null
        && StatementKinds.appendsValuesTo(write).isPresent()) {
      requireRowsWereGood(failure, position(write));
    }
    Optional<LoadRecord> found = committedBefore(failure);
    if (found.isPresent() && recoverable && write != null) {
      requireFailureIsNew(failure, found.get(), position(write));
    }
    if (found.isPresent()) {
      bind();
      earlier = earlier == null ? found.get() : earlier;
    } else if (changesRows || !drop.mayBeRetry(recoverable)) {
      if (recoverable && write != null && !is(PASSING, failure)) {
        failedWrites.note(position(write), failure);
      }
      throw failure;
    }
    excused = excused == null ? failure : excused;
  }

  /** Throws the failure, unless the first attempt got past these rows. */
  private void requireRowsWereGood(SqlException failure, long position) {
    Optional<LoadRecord> found = committedBefore(failure);
    if (found.filter(first -> FailedWrites.hadGoodRows(first, position)).isEmpty()) {
      failedWrites.noteBadRow(position, failure);
      throw found
          .flatMap(first -> FailedWrites.replay(first, position))
          .filter(first -> first.state() != failure.state())
          .orElse(failure);
    }
  }

  private static void requireFailureIsNew(SqlException failure, LoadRecord found, long position) {
    Optional<SqlException> first = FailedWrites.replay(found, position);
    if (first.isPresent()) {
      throw first.get().state() == failure.state() ? failure : first.get();
    } else if (FailedWrites.lacksSomeLike(failure, found)) {
      throw failure;
    }
  }

  boolean hasExcused() {
    return excused != null;
  }

  /** Ends a transaction that {@link #hasExcused}: as a retry, or with an error. */
  private Load.Outcome repeat() {
    if (earlier == null || !isLoad()) {
      throw excused;
    } else if (earlier.signature().isEmpty()) {
      throw explain(excused, earlier);
    }
    services.loader().requireRetry(earlier, signature);
    return new Load.Outcome(earlier.version(), earlier.rows(), true);
  }

  /**
   * Ends a transaction that is no load: as the retry of a {@link LabelledDrop}, or by committing it
   * under the key that it needs, which may be null.
   *
   * @param load null if a failure has discarded it
   */
  Load.Outcome endDefinitions(Load load, Function<String, Load.Outcome> commit) {
    List<Table> dropped = load == null || drops.isEmpty() ? List.of() : load.dropped();
    boolean lasts = load != null && load.changesLastingTables();
    if (settings.loadLabel() == null) {
      drop.requireNoneSpared(tables(), dropped, false);
      steps.beforeRemoval(dropped);
    } else if (drops.isEmpty()) {
      steps.noteDefinition();
    }
    return drop.end(
        new LabelledDrop.Step(signature, drops, dropped, lasts, excused),
        key -> {
          steps.beforeDefinition(load, !drops.isEmpty(), dropped);
          return commit.apply(key);
        });
  }

  /** Before a load without a label ends. */
  void guard(Load load, Load.Counter counter) {
    steps.noteWriteTo(tables());
    drop.requireNoneSpared(tables(), load.dropped(), true);
    steps.beforeLoad(load, rewritten, deletes, counter);
  }

  /** Ends a load, whose label may be null: as a retry, or by committing it. */
  Load.Outcome endLoad(
      Load load,
      String label,
      Set<String> sources,
      boolean copies,
      Function<String, Load.Outcome> commit) {
    Optional<String> overtaken =
        label == null
            ? Optional.empty()
            : steps.overtaken(load, drops.isEmpty() ? excused : null, tables());
    try {
      Load.Outcome outcome = hasExcused() ? repeat() : commit.apply(label);
      if (outcome.repeated()) {
        drop.noteRetry(label, tables());
        steps.noteRetry(label, tables(), Sets.union(sources, rewritten), copies, false);
        if (hasExcused()) {
          steps.noteUncleared(
              earlier,
              tables(),
              Sets.union(steps.withAliases(cleared, altered), Set.copyOf(drops)));
        } else {
          steps.noteUncleared(label, load);
        }
        overtaken.ifPresent(settings::noteSpared);
      }
      return outcome;
    } catch (SqlException failure) {
      if (label != null && failure.state() == SqlState.DUPLICATE_OBJECT) {
        steps.noteRefusal(label, signature);
      }
      throw failure;
    }
  }

  private Set<String> tables() {
    return signature.script().orElseThrow().tables();
  }

  private static SqlException explain(SqlException failure, LoadRecord earlier) {
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "load \"%s\" is already committed, and its statements cannot be run again: %s"
            .formatted(earlier.label(), failure.getMessage()),
        "Nothing was changed. If this is a retry, its first attempt is stored.",
        failure);
  }
}
