package org.geoquilt.session.state;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadScript;
import org.geoquilt.metadata.LoadSignature;

/**
 * The idempotency key of a transaction that drops tables or columns and is no load. It cannot be
 * the session's label, which a script that goes on to create and fill the table needs for its rows.
 * So the first such transaction after the label is set has a key that is derived from it:
 *
 * <pre>
 * LABEL [drop]               that transaction
 * LABEL [after drop]         the next definition: the drop only made room for a load
 * LABEL [after drop HASH]    each further one before the load, by its statements
 * </pre>
 *
 * <p>A script that is sent again passes over all steps that have a key, and so goes on where it was
 * cut off. Only while its load is not committed may it start again, by dropping empty tables.
 */
record LabelledDrop(Catalog catalog, Settings settings) {
  private static final String DROP = " [drop]";
  private static final String AFTER = " [after drop]";

  /**
   * A transaction that is no load.
   *
   * @param drops the tables that its statements drop, or drop columns of, whatever came of that
   * @param dropped those that it would take away for that
   * @param lasts whether it would change any table but temporary ones
   * @param failure the first that was excused, or null
   */
  record Step(
      LoadSignature signature,
      List<String> drops,
      List<Table> dropped,
      boolean lasts,
      SqlException failure) {
    private LoadScript script() {
      return signature.script().orElseThrow();
    }

    private List<String> names() {
      return Stream.concat(script().tables().stream(), drops.stream()).toList();
    }

    private boolean takesRows() {
      return dropped.stream().anyMatch(table -> table.rows() > 0 && isLasting(table));
    }

    private boolean isRecordedAs(LoadRecord found) {
      return found.signature().filter(signature::repeats).isPresent();
    }
  }

  /** Whether a transaction that drops these tables is named by the label. */
  private boolean covers(List<Table> dropped) {
    return settings.loadLabel() != null
        && settings.scriptProgress().isEmpty()
        && dropped.stream().allMatch(LabelledDrop::isLasting);
  }

  /**
   * Whether a definition that fails may be the retry of a script's step. A client with a savepoint
   * may expect the failure of a later one.
   */
  boolean mayBeRetry(boolean hasSavepoint) {
    return settings
        .scriptProgress()
        .map(progress -> progress.followsAnother() && !hasSavepoint)
        .orElseGet(() -> covers(List.of()) && record(DROP).isPresent());
  }

  /** Passes over the step, or commits it under the key that it needs, which may be null. */
  Load.Outcome end(Step step, Function<String, Load.Outcome> commit) {
    Optional<ScriptProgress> progress = settings.scriptProgress();
    if (progress.isPresent()) {
      return endLater(step, progress.get(), commit);
    } else if (!step.drops.isEmpty() && covers(step.dropped)) {
      return endFirst(step, commit);
    } else if (step.failure != null) {
      throw step.failure;
    }
    return commit.apply(null);
  }

  private Load.Outcome endFirst(Step step, Function<String, Load.Outcome> commit) {
    Optional<LoadRecord> found = record(DROP);
    Optional<LoadRecord> first =
        found.filter(step::isRecordedAs).filter(_ -> step.failure != null || !startsAgain(step));
    ScriptProgress progress = new ScriptProgress(found.isPresent(), first.isPresent());
    Load.Outcome outcome = end(step, first, found.isEmpty() ? key(DROP) : null, progress, commit);
    settings.noteLabelledDrop(progress);
    return outcome;
  }

  private Load.Outcome endLater(
      Step step, ScriptProgress progress, Function<String, Load.Outcome> commit) {
    String suffix = suffixOf(step, progress);
    Optional<LoadRecord> found = record(suffix);
    Optional<LoadRecord> first =
        found.filter(step::isRecordedAs).filter(_ -> stillHolds(step, progress));
    if (first.isPresent() && record("").isPresent()) {
      noteVanished(step.script().tables());
    }
    Load.Outcome outcome = end(step, first, found.isEmpty() ? key(suffix) : null, progress, commit);
    progress.use(suffix);
    return outcome;
  }

  private Load.Outcome end(
      Step step,
      Optional<LoadRecord> first,
      String key,
      ScriptProgress progress,
      Function<String, Load.Outcome> commit) {
    if (first.isPresent()) {
      noteSpared(step.drops);
      return new Load.Outcome(first.get().version(), 0, true);
    } else if (step.failure != null) {
      throw step.failure;
    }
    Load.Outcome outcome = commit.apply(key);
    progress.renew(step.names());
    return outcome;
  }

  /** Of a later step: the one that it was recorded under, or else a free one. */
  private String suffixOf(Step step, ScriptProgress progress) {
    long hash = step.script().creations() + step.script().statements();
    Stream<String> byWords = Stream.iterate(hash, at -> at + 1).map(" [after drop %x]"::formatted);
    return Stream.concat(Stream.of(AFTER), byWords)
        .filter(suffix -> !progress.hasUsed(suffix))
        .filter(suffix -> record(suffix).map(step::isRecordedAs).orElse(true))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Whether it is a script's fresh start, and no retry: the load that it made room for has not been
   * committed, and no rows would go.
   */
  private boolean startsAgain(Step step) {
    boolean creates = !step.script().tables().isEmpty();
    return !step.takesRows() && record("").isEmpty() && (creates || record(AFTER).isPresent());
  }

  /** Whether what a later step did in an earlier run stands, so that it must not be done again. */
  private boolean stillHolds(Step step, ScriptProgress progress) {
    boolean failed = step.failure != null;
    if (!failed && !step.lasts) {
      return false;
    } else if (progress.isReplay() || record("").isPresent() || step.takesRows()) {
      return true;
    } else if (progress.hasRenewedAny(step.names())) {
      return false;
    }
    return failed || (step.drops.isEmpty() && !lasting(step.names(), catalog.latest()).isEmpty());
  }

  /**
   * For a drop of these tables that was passed over. The script goes on as if they were new, so it
   * would apply its steps without a label twice; unless a table has just what the labelled load
   * left.
   */
  private void noteSpared(List<String> names) {
    Optional<LoadRecord> load = record("");
    Snapshot latest = catalog.latest();
    for (Table table : lasting(names, latest)) {
      boolean isOfLoad = load.filter(own -> wroteTo(own, table)).isPresent();
      if (isOfLoad ? !isUnchanged(load.get(), latest) : table.rows() > 0) {
        settings.noteSpared(table.name());
      }
    }
  }

  /** For a definition that was passed over: a later step may have moved what it left. */
  private void noteVanished(Set<String> names) {
    Snapshot latest = catalog.latest();
    names.stream()
        .filter(name -> !name.startsWith(Table.TEMPORARY) && latest.table(name).isEmpty())
        .forEach(settings::noteSpared);
  }

  /**
   * For a load that was passed over, and whose statements name these tables. If its rows have
   * another name by now, the script may go on to drop that to make room for them.
   */
  void noteRetry(String label, Set<String> names) {
    Snapshot latest = catalog.latest();
    if (names.stream().anyMatch(name -> latest.table(name).isEmpty())) {
      catalog.load(label).stream()
          .flatMap(load -> tablesOf(load, latest).stream())
          .filter(table -> isLasting(table) && table.rows() > 0 && !names.contains(table.name()))
          .forEach(table -> settings.noteSpared(table.name()));
    }
  }

  private static boolean isUnchanged(LoadRecord load, Snapshot latest) {
    List<Table> tables = tablesOf(load, latest);
    return tables.stream()
            .allMatch(own -> load.tableIds().contains(own.id()) && own.deletions() == 0)
        && tables.stream().mapToLong(Table::rows).sum() == load.rows();
  }

  static List<Table> tablesOf(LoadRecord load, Snapshot snapshot) {
    return snapshot.tables().stream().filter(table -> wroteTo(load, table)).toList();
  }

  static boolean wroteTo(LoadRecord load, Table table) {
    return load.tableIds().contains(table.ancestry().first());
  }

  /**
   * For a transaction without a label, which names or drops these tables. After a table was spared,
   * only definitions of new or empty ones are safe: to carry out some of the script's other steps
   * and refuse the rest could lose rows.
   */
  void requireNoneSpared(Collection<String> names, List<Table> dropped, boolean isLoad) {
    Optional<String> spared = settings.sparedTable();
    if (spared.isPresent()
        && Stream.concat(lasting(names, catalog.latest()).stream(), dropped.stream())
            .anyMatch(table -> isLasting(table) && (isLoad || table.rows() > 0))) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "a labelled step was already committed and not repeated, and \"%s\" may have changed since, so this one, which has no label, may have been done already"
              .formatted(spared.get()),
          "Nothing was changed. To go on all the same, RESET geoquilt.load_label.",
          null);
    }
  }

  static List<Table> lasting(Collection<String> names, Snapshot snapshot) {
    return names.stream()
        .flatMap(name -> snapshot.table(name).stream())
        .filter(LabelledDrop::isLasting)
        .toList();
  }

  static boolean isLasting(Table table) {
    return !table.name().startsWith(Table.TEMPORARY);
  }

  private String key(String suffix) {
    return settings.loadLabel() + suffix;
  }

  private Optional<LoadRecord> record(String suffix) {
    return catalog.load(key(suffix));
  }
}
