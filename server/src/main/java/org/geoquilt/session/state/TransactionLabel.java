package org.geoquilt.session.state;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.label.LabelLookup;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.sql.tree.TableName;

/**
 * An idempotency key: the load label of one transaction. Under a label that has committed, every
 * write fails with 23G01, or with 42710 if another user has committed it. A transaction that
 * changes rows commits the label; one that only changes definitions leaves it to the next. Nothing
 * here looks at what a retry sends.
 */
final class TransactionLabel {
  /** Failures of the connection, the login or the cluster, which no earlier attempt has caused. */
  private static final Pattern UNRELATED = Pattern.compile("(08|28|57|58|XX)...|23G01");

  private final Catalog catalog;
  private final Settings settings;
  private final AccessControl access;

  /** The user who has logged in owns the label, whatever role the session has set. */
  private final String user;

  /** The names of the tables whose rows the transaction changes, in the order of first use. */
  private final Set<TableName> targets = new LinkedHashSet<>();

  /** The tables that CREATE TABLE AS has left empty only because of the rows that it read. */
  private final List<TableName> emptyCopies = new ArrayList<>();

  /** The label at the first change of rows. It stays, whatever becomes of the setting. */
  private String bound;

  /** The last label that was found uncommitted, so that it is not looked up for each statement. */
  private String checked;

  /** The lookup that found it so. */
  private LabelLookup lookup;

  TransactionLabel(Catalog catalog, Settings settings, AccessControl access) {
    this.catalog = catalog;
    this.settings = settings;
    this.access = access;
    user = access.name();
  }

  /** Returns the label, or null. It fails if the transaction has been given a second one. */
  String name() {
    String set = settings.loadLabel();
    if (bound != null && set != null && !bound.equals(set)) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION,
          "a transaction is one load, and this one already has the label \"" + bound + "\"",
          "Nothing was changed. Commit each load before the next one's label is set.",
          null);
    }
    return bound == null ? set : bound;
  }

  /** Fails with 23G01 if the label has committed, and with 55000 if a load under it has failed. */
  void checkCanWrite() {
    checkCanWrite(Optional.empty());
  }

  /** Does the same. If it has to ask the catalog, this thread does other work meanwhile. */
  void checkCanWrite(Optional<Runnable> meanwhile) {
    String label = name();
    Optional<String> failed = settings.failedLoadLabel();
    if (label != null && !label.equals(checked) && failed.orElse(label).equals(label)) {
      LabelLookup found = lookUp(label, meanwhile);
      found.committed(label).ifPresent(this::checkMayOwn);
      found.checkNotCommitted(label, user);
      lookup = found;
      checked = label;
    }
    if (failed.isPresent()) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "writes are refused, because of an error or a rollback under the load label \"%s\""
              .formatted(failed.get()),
          "Nothing was changed. SET geoquilt.load_label to send the load again, or RESET it.",
          null);
    }
    checked = label;
  }

  private LabelLookup lookUp(String label, Optional<Runnable> meanwhile) {
    try (WriteStep.Span _ = WriteStep.LABEL.begin()) {
      Supplier<LabelLookup> lookUp = () -> catalog.loadRecords().lookUpWithoutPin(label, user);
      if (meanwhile.isEmpty()) {
        return lookUp.get();
      }
      var found = CompletableFuture.supplyAsync(lookUp, Thread::startVirtualThread);
      meanwhile.get().run();
      return found.join();
    } catch (CompletionException failure) {
      Throwables.throwIfUnchecked(failure.getCause());
      throw failure;
    }
  }

  /**
   * Fails with 42710 if the load has no user, and this one was no loader when it was recorded. Such
   * loads are older than any transaction, so a commit need not ask again.
   */
  private void checkMayOwn(LoadRecord load) {
    if (load.user() == null
        && !access.roles().at(load.version()).authorityOf(user).holds(Role.LOADER)) {
      throw load.takenByUnknownUser();
    }
  }

  void noteRowsOf(List<TableName> tables) {
    if (bound == null && name() != null) {
      checkCanWrite();
      lookup.checkRoom(name(), user);
    }
    bound = name();
    targets.addAll(tables);
  }

  void noteEmptyCopy(TableName table) {
    emptyCopies.add(table);
  }

  /**
   * Decides at the commit whether the empty copies are a load. They are if the transaction drops or
   * renames a table, since a rebuild must not run twice just because no row stayed.
   */
  void settleEmptyCopies(Load load) {
    if (emptyCopies.isEmpty()) {
      return;
    }
    Namespace before = load.base().namespace();
    if (load.definitions().namespace().changesSince(before).stream()
        .anyMatch(change -> freesAName(change, before))) {
      noteRowsOf(emptyCopies);
    }
  }

  private static boolean freesAName(Namespace.Change change, Namespace before) {
    return change.before() instanceof Table old
        && old.storesRows()
        && !before.isTemporary(old)
        && !(change.after() instanceof Table now
            && now.schema() == old.schema()
            && now.name().equals(old.name()));
  }

  /** Whether the transaction is a load, and so commits the label. */
  boolean changesRows() {
    return !targets.isEmpty();
  }

  /** Returns what forgets all later changes of rows. */
  Runnable savepoint() {
    String boundThen = bound;
    int count = targets.size();
    int copies = emptyCopies.size();
    return () -> {
      emptyCopies.subList(copies, emptyCopies.size()).clear();
      bound = boundThen;
      targets.retainAll(Sets.newHashSet(Iterables.limit(targets, count)));
    };
  }

  /**
   * Returns what the commit asks of the catalog, given the oid of the table that a name now means.
   */
  LoadRequest request(Function<TableName, Optional<Long>> oids) {
    List<Long> changed =
        name() == null
            ? List.of()
            : targets.stream().flatMap(target -> oids.apply(target).stream()).distinct().toList();
    return new LoadRequest(
        name(), changesRows(), user, settings.loadDigest(), changed, 0, List.of());
  }

  /**
   * Returns the error to report. A retry that races its first attempt passes {@link
   * #checkCanWrite}, and may then fail on that attempt's effects: a key is taken, a table exists or
   * is gone. The label has committed by then, so the client is told that instead.
   */
  SqlException explain(SqlException failure) {
    String label = bound == null ? settings.loadLabel() : bound;
    if (label == null
        || (bound == null && !label.equals(checked))
        || failure.state() == SqlState.ACTIVE_TRANSACTION
        || settings.failedLoadLabel().isPresent()
        || UNRELATED.matcher(failure.state().code()).matches()) {
      return failure;
    }
    try {
      return catalog
          .load(label)
          .filter(load -> load.belongsTo(user))
          .map(load -> load.refusalFor(user))
          .orElse(failure);
    } catch (SqlException unreachable) {
      return unreachable;
    }
  }
}
