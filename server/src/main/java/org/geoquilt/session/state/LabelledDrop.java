package org.geoquilt.session.state;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadScript;
import org.geoquilt.metadata.LoadSignature;

/**
 * The idempotency key of a transaction that drops tables and is no load. It cannot be the session's
 * label, which a script that goes on to create and fill the table needs for its rows. So the first
 * such transaction after the label is set has a key that is derived from it:
 *
 * <pre>
 * LABEL [drop]               that transaction
 * LABEL [after drop]         the next definition: the drop only made room for a load
 * LABEL [after drop HASH]    each further one before the load, by its statements
 * </pre>
 */
record LabelledDrop(Catalog catalog, Settings settings) {
  private static final String DROP = " [drop]";
  private static final String AFTER = " [after drop]";

  /** Whether a transaction that drops these tables is named by the label. */
  boolean covers(List<Table> dropped) {
    return settings.loadLabel() != null
        && !settings.isAfterLabelledDrop()
        && dropped.stream().noneMatch(table -> table.name().startsWith(Table.TEMPORARY));
  }

  /** The one that has committed the key, of which the next drop may be a retry. */
  Optional<LoadRecord> earlier() {
    return covers(List.of()) ? record(DROP) : Optional.empty();
  }

  /** The drop, or else the later definition, that was committed with the same statements. */
  Optional<LoadRecord> repeatedBy(LoadSignature signature, boolean isCovered) {
    return suffixes(signature, isCovered).stream()
        .flatMap(suffix -> record(suffix).stream())
        .filter(found -> found.signature().filter(signature::repeats).isPresent())
        .findFirst();
  }

  private List<String> suffixes(LoadSignature signature, boolean isCovered) {
    if (isCovered) {
      return List.of(DROP);
    }
    LoadScript script = signature.script().orElseThrow();
    return settings.isAfterLabelledDrop()
        ? List.of(AFTER, " [after drop %x]".formatted(script.creations() + script.statements()))
        : List.of();
  }

  /**
   * Whether it is a script's fresh start, and no retry: the load that it made room for has not been
   * committed, and no rows would go.
   */
  boolean startsAgain(LoadSignature signature, List<Table> dropped) {
    boolean creates = !signature.script().map(LoadScript::tables).orElseThrow().isEmpty();
    return dropped.stream().allMatch(table -> table.rows() == 0)
        && record("").isEmpty()
        && (creates || record(AFTER).isPresent());
  }

  /**
   * For a later drop. In a script that is sent again it may take away the rows of the committed
   * load, whose retry does not bring them back.
   */
  Optional<Table> tableOfLoad(List<Table> dropped) {
    Optional<LoadRecord> load = settings.isAfterLabelledDrop() ? record("") : Optional.empty();
    return load.flatMap(
        found ->
            dropped.stream()
                .filter(table -> found.tableIds().contains(table.ancestry().first()))
                .findFirst());
  }

  /**
   * Whether a later definition drops or names a table that an earlier run of the script has left,
   * and so may not be applied twice. Ids grow with time.
   */
  boolean altersKept(LoadSignature signature, List<String> drops) {
    if (!settings.isAfterLabelledDrop()) {
      return false;
    }
    Optional<LoadRecord> load = record("");
    List<String> names =
        Stream.concat(signature.script().orElseThrow().tables().stream(), drops.stream())
            .filter(name -> !name.startsWith(Table.TEMPORARY))
            .toList();
    return firstIds(names, catalog.latest())
        .anyMatch(
            id ->
                settings.sparedTables().contains(id)
                    || load.filter(own -> id < own.id() || own.tableIds().contains(id)).isPresent());
  }

  private static Stream<Long> firstIds(Collection<String> names, Snapshot snapshot) {
    return names.stream()
        .flatMap(name -> snapshot.table(name).stream())
        .map(table -> table.ancestry().first());
  }

  SqlException refusalToDrop(Table table) {
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "load \"%s\" is already committed, and this would drop its table \"%s\""
            .formatted(settings.loadLabel(), table.name()),
        "Nothing was changed. To drop the table all the same, RESET geoquilt.load_label.",
        null);
  }

  /**
   * For a drop of these tables that was passed over. The script goes on as if they were new, so it
   * would apply its loads without a label twice; unless a table has just what the labelled one
   * left.
   */
  void noteSpared(List<String> names) {
    Optional<LoadRecord> load = record("");
    Snapshot latest = catalog.latest();
    names.stream()
        .flatMap(name -> latest.table(name).stream())
        .filter(table -> table.rows() > 0 && load.filter(own -> isAllOf(own, table)).isEmpty())
        .forEach(table -> settings.sparedTables().add(table.ancestry().first()));
  }

  private static boolean isAllOf(LoadRecord load, Table table) {
    return load.tableIds().equals(Set.of(table.id()))
        && table.deletions() == 0
        && table.rows() == load.rows();
  }

  /** For a load without a label. */
  void requireNoneSpared(List<String> names, Supplier<Snapshot> definitions) {
    for (String name : settings.sparedTables().isEmpty() ? List.<String>of() : names) {
      if (firstIds(List.of(name), definitions.get()).anyMatch(settings.sparedTables()::contains)) {
        throw new SqlException(
            SqlState.NOT_IN_PREREQUISITE_STATE,
            "the drop of \"%s\" was already committed and not repeated, so this load, which has no label, may be in it already"
                .formatted(name),
            "Nothing was changed. To write to the table all the same, RESET geoquilt.load_label.",
            null);
      }
    }
  }

  /** For a drop that is covered, or any other definition. Null if there is nothing to record. */
  String freeKey(LoadSignature signature, boolean isCovered) {
    if (repeatedBy(signature, isCovered).isPresent()) {
      return null;
    }
    return suffixes(signature, isCovered).stream()
        .filter(suffix -> record(suffix).isEmpty())
        .map(suffix -> settings.loadLabel() + suffix)
        .findFirst()
        .orElse(null);
  }

  private Optional<LoadRecord> record(String suffix) {
    return catalog.load(settings.loadLabel() + suffix);
  }
}
