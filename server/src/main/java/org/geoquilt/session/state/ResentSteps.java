package org.geoquilt.session.state;

import static java.util.stream.Collectors.toSet;
import static org.geoquilt.session.state.LabelledDrop.isLasting;
import static org.geoquilt.session.state.LabelledDrop.lasting;
import static org.geoquilt.session.state.LabelledDrop.tablesOf;
import static org.geoquilt.session.state.LabelledDrop.wroteTo;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.cluster.write.Removals;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadSignature;

/**
 * Guards the steps that have no key, around a load that is committed and so is not repeated. A
 * script that prepares for its load, and then removes what that has copied, would do both without
 * the copy. Any sign of that spares the tables, as a {@link LabelledDrop} does that is passed over.
 */
record ResentSteps(Catalog catalog, Settings settings) {
  /**
   * The loads that were not repeated.
   *
   * @param free the ids of the only tables that may still lose rows or values; absent if all may
   * @param filled the ids of their own tables, from which no DELETE may take their rows
   * @param since no row of theirs is older than the load of this id
   * @param uncleared the ids of the tables in which they would have made room
   */
  record Missed(
      String label, Optional<Set<Long>> free, Set<Long> filled, long since, Set<Long> uncleared) {
    static Missed sparingAll(String label) {
      return new Missed(label, Optional.of(Set.of()), Set.of(), 0, Set.of());
    }

    Missed and(Missed later) {
      return new Missed(
          later.label,
          Stream.concat(free.stream(), later.free.stream())
              .reduce((one, other) -> Sets.intersection(one, other).immutableCopy()),
          Sets.union(filled, later.filled).immutableCopy(),
          Math.min(since, later.since),
          Sets.union(uncleared, later.uncleared).immutableCopy());
    }

    private boolean spares(Table table) {
      return free.filter(ids -> !ids.contains(table.ancestry().first())).isPresent();
    }
  }

  /**
   * Before a definition is carried out, and so is no recorded step. Under a committed label,
   * refuses one that drops or moves values.
   */
  void beforeDefinition(Load load, boolean drops, List<Table> dropped) {
    String label = settings.loadLabel();
    Optional<LoadRecord> committed = label == null ? Optional.empty() : catalog.load(label);
    if (committed.isEmpty()) {
      return;
    } else if (drops) {
      for (Table table : dropped) {
        if (isLasting(table) && (table.rows() > 0 || wroteTo(committed.get(), table))) {
          throw spare(label, table);
        }
      }
      return;
    }
    Optional<Table> moved = altered(load, table -> List.of(table.name(), columnsOf(table)));
    if (moved.isPresent()) {
      settings.noteSpared(moved.get().name());
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "load \"%s\" is already committed and is not repeated, so \"%s\" is not altered for it"
              .formatted(label, moved.get().name()),
          "Nothing was changed. To alter it all the same, RESET geoquilt.load_label.",
          null);
    }
  }

  /**
   * For a load that was passed over. What follows counts on its effects, which are there only if
   * its tables are as it left them. Even then it has not copied what other tables hold by now.
   *
   * @param read the names by which it may have read or rewritten tables
   * @param copies whether it is known to store rows of a table, which may be temporary
   * @param movesRows whether its rows are older than itself, as those of an append are
   */
  void noteRetry(
      String label, Set<String> written, Set<String> read, boolean copies, boolean movesRows) {
    Snapshot latest = catalog.latest();
    Optional<LoadRecord> load = catalog.load(label);
    List<Table> own =
        load.filter(LoadRecord::isTraced)
            .map(traced -> tablesOf(traced, latest))
            .orElseGet(() -> lasting(written, latest));
    if (load.filter(found -> isIntact(found, own, latest)).isEmpty()) {
      settings.noteMissed(Missed.sparingAll(label));
      return;
    }
    boolean reads = copies || read.stream().anyMatch(name -> latest.table(name).isPresent());
    Set<Long> targets = idsOf(own.stream().filter(table -> !read.contains(table.name())));
    settings.noteMissed(
        new Missed(
            label,
            Optional.of(targets).filter(_ -> reads),
            idsOf(own.stream()),
            movesRows ? 0 : load.get().id(),
            Set.of()));
  }

  /**
   * For a load that was passed over. The rows that it would remove may be the script's later ones.
   */
  void noteUncleared(String label, Load load) {
    noteUncleared(label, lasting(load.removals().shrunk(), catalog.latest()).stream());
  }

  /**
   * The same, if a failure has discarded what it would do. It may have made room in the tables that
   * it clears or has made: in one that has more rows than it left there, and in any if its tables
   * have changed since and together have more than it stored.
   */
  void noteUncleared(LoadRecord load, Set<String> named, Set<String> cleared) {
    Snapshot latest = catalog.latest();
    List<Table> tables = lasting(Sets.union(named, cleared), latest);
    boolean exceed =
        load.tablesState() != LoadRecord.stateOf(load.tableIds(), latest)
            && tables.stream().mapToLong(Table::rows).sum() > load.rows();
    noteUncleared(
        load.label(),
        tables.stream()
            .filter(
                table ->
                    table.rows() > (exceed ? 0 : load.rowsLeftIn(table).orElse(Long.MAX_VALUE)))
            .filter(
                table -> cleared.contains(table.name()) || table.ancestry().first() > load.id()));
  }

  /** A table that was cleared, and then altered out of that name, may be any that was altered. */
  Set<String> withAliases(Set<String> cleared, Set<String> altered) {
    Snapshot latest = catalog.latest();
    return Sets.intersection(cleared, altered).stream()
            .anyMatch(name -> latest.table(name).isEmpty())
        ? Sets.union(cleared, altered)
        : cleared;
  }

  private void noteUncleared(String label, Stream<Table> tables) {
    settings.noteMissed(
        new Missed(label, Optional.empty(), Set.of(), Long.MAX_VALUE, idsOf(tables)));
  }

  /** Before a load without a label writes to these tables, which may have its rows already. */
  void noteWriteTo(Collection<String> names) {
    Set<Long> uncleared = settings.missedLoad().map(Missed::uncleared).orElse(Set.of());
    for (Table table : uncleared.isEmpty() ? List.<Table>of() : lasting(names, catalog.latest())) {
      if (uncleared.contains(table.ancestry().first())) {
        settings.noteSpared(table.name());
      }
    }
  }

  /** Where an earlier release has not recorded their state, they must never have lost a row. */
  private static boolean isIntact(LoadRecord load, List<Table> own, Snapshot latest) {
    if (own.stream().mapToLong(Table::rows).sum() < load.rows()) {
      return false;
    } else if (load.tablesState() != 0) {
      return load.tablesState() == LoadRecord.stateOf(load.tableIds(), latest);
    }
    return own.stream()
        .allMatch(
            table ->
                table.deletions() == 0
                    && (table.id() < load.id() || load.tableIds().contains(table.id())));
  }

  private static Set<Long> idsOf(Stream<Table> tables) {
    return tables.map(table -> table.ancestry().first()).collect(toSet());
  }

  /** Before a transaction without a label removes rows or values of these tables. */
  void beforeRemoval(Iterable<Table> tables) {
    Optional<Missed> missed = settings.missedLoad();
    for (Table table : tables) {
      if (isLasting(table)
          && table.rows() > 0
          && missed.filter(it -> it.spares(table)).isPresent()) {
        throw spare(missed.get().label, table);
      }
    }
  }

  /**
   * Before a load without a label. A DELETE that makes room for new rows may tell them by a time or
   * a number that the script has taken in this run, so it may take none of a load that it missed.
   *
   * @param rewritten the names of the tables that its statements may rewrite, whatever came of them
   */
  void beforeLoad(Load load, Collection<String> rewritten, boolean deletes, Load.Counter counter) {
    Optional<Missed> missed = settings.missedLoad();
    if (missed.isEmpty()) {
      return;
    }
    Removals removals = load.removals();
    beforeRemoval(Iterables.concat(removals.tables(), lasting(rewritten, catalog.latest())));
    for (Table table : deletes ? removals.tables() : List.<Table>of()) {
      if (isLasting(table)
          && missed.get().filled.contains(table.ancestry().first())
          && removals.picksRowsSince(missed.get().since, table, counter)) {
        throw spare(missed.get().label, table);
      }
    }
  }

  /** With one step refused, the script's later ones are not safe either. */
  private SqlException spare(String label, Table table) {
    settings.noteSpared(table.name());
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "load \"%s\" is already committed and is not repeated, so no rows or values of \"%s\" are removed for it"
            .formatted(label, table.name()),
        "Nothing was changed. To remove them all the same, RESET geoquilt.load_label.",
        null);
  }

  /** For any definition, even one that fails because an earlier run has left its table. */
  void noteDefinition() {
    if (settings.scriptProgress().isEmpty()) {
      settings.notePreparation(settings.loadLabel());
    }
  }

  /**
   * Before a load ends: a table whose columns show that the script has run past it, if it is a
   * retry. Either its changes to them could be made again, or one that it names is gone.
   *
   * @param load null if a failure has discarded it
   * @param unexplained the failure that was excused, unless the load's own drops may have caused it
   */
  Optional<String> overtaken(Load load, SqlException unexplained, Collection<String> tables) {
    if (unexplained != null && unexplained.state() == SqlState.UNDEFINED_COLUMN) {
      return tables.stream().findFirst();
    }
    return load == null ? Optional.empty() : altered(load, ResentSteps::columnsOf).map(Table::name);
  }

  /** For a load that was refused as another's. With the same words, it is a script's second run. */
  void noteRefusal(String label, LoadSignature signature) {
    if (catalog.load(label).flatMap(LoadRecord::signature).filter(signature::repeats).isEmpty()) {
      return;
    }
    settings.noteMissed(Missed.sparingAll(label));
    if (settings.hasPrepared(label)) {
      signature.script().orElseThrow().tables().stream()
          .findFirst()
          .ifPresent(settings::noteSpared);
    }
  }

  private static Optional<Table> altered(Load load, Function<Table, ?> aspect) {
    return load.altered(aspect).stream()
        .filter(table -> table.rows() > 0 && !table.name().startsWith(Table.TEMPORARY))
        .findFirst();
  }

  private static Set<String> columnsOf(Table table) {
    return table.columns().stream().map(Column::name).collect(toSet());
  }
}
