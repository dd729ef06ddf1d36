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
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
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
  /** A load that was not repeated. The tables that it only adds to are not its sources. */
  record Missed(String label, Set<String> targets) {
    Missed and(Missed later) {
      return new Missed(later.label, Sets.intersection(targets, later.targets).immutableCopy());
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
   * For a load that was passed over, and may have read these tables. What follows may count on its
   * effects. Those are there only if it took nothing from stored rows, and its own have not gone.
   */
  void noteRetry(String label, Set<String> written, Set<String> read) {
    Snapshot latest = catalog.latest();
    Optional<LoadRecord> load = catalog.load(label).filter(LoadRecord::isTraced);
    if (load.isPresent()
        && (read.stream().anyMatch(name -> latest.table(name).isPresent())
            || tablesOf(load.get(), latest).stream().mapToLong(Table::rows).sum()
                < load.get().rows())) {
      settings.noteMissed(new Missed(label, Sets.difference(written, read).immutableCopy()));
    }
  }

  /** Before a transaction without a label drops some tables or columns, and rewrites others. */
  void beforeRemoval(List<Table> dropped, Collection<String> rewritten) {
    Optional<Missed> missed = settings.missedLoad();
    if (missed.isPresent()) {
      for (Table table : Iterables.concat(dropped, lasting(rewritten, catalog.latest()))) {
        if (isLasting(table) && table.rows() > 0 && !missed.get().targets.contains(table.name())) {
          throw spare(missed.get().label, table);
        }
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
    settings.noteMissed(new Missed(label, Set.of()));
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
