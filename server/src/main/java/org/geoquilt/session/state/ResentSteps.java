package org.geoquilt.session.state;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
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
  /** Before a definition is carried out, with the label set. Refuses one that moves values. */
  void beforeDefinition(Load load, boolean drops) {
    String label = settings.loadLabel();
    if (label == null || drops || catalog.load(label).isEmpty()) {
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
    if (settings.hasPrepared(label)
        && catalog
            .load(label)
            .flatMap(LoadRecord::signature)
            .filter(signature::repeats)
            .isPresent()) {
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
