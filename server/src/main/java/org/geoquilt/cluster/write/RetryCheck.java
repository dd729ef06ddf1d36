package org.geoquilt.cluster.write;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.catalog.Ancestry;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadRequest;
import org.geoquilt.metadata.LoadScript;
import org.geoquilt.metadata.LoadSignature;
import org.geoquilt.security.Accounts;

/**
 * Idempotency keys: fails with 42710 unless a load is a retry of the one that has committed its
 * label. It must send the same, and to the same tables, as their {@link Ancestry} tells. A table
 * that a labelled load replaces in one step counts as emptied and filled, and so is still the same,
 * as long as it has any rows.
 *
 * <p>Earlier releases recorded less. Under their labels a load is refused if the tables show that
 * it is another; ids help, since they grow with time. {@link StoredEffects} then looks at the rows.
 *
 * @param latest a snapshot that has the earlier load
 */
record RetryCheck(LoadRecord earlier, Snapshot latest, Accounts accounts) {
  RetryCheck(LoadRecord earlier, Catalog catalog) {
    this(earlier, catalog.latest(), catalog.users().known());
  }

  /** How a load asks to be remembered. */
  static LoadRequest request(WriteSet writes, String label, LoadSignature signature) {
    Stream<Table> edited =
        writes.edits().stream().filter(edit -> !edit.removes()).map(TableEdit::defined);
    Stream<Table> named =
        named(signature).stream()
            .flatMap(name -> writes.base().table(name).stream())
            .filter(table -> !writes.edit(table.id()).removes());
    List<Table> tables = Stream.concat(edited, named).toList();
    // Temporary tables count only where they are all that the load leaves behind.
    boolean onlyTemporary =
        Stream.concat(tables.stream(), writes.edits().stream().map(TableEdit::table))
            .noneMatch(RetryCheck::lasts);
    LoadRequest request =
        new LoadRequest(
            label,
            signature,
            tables.stream()
                .filter(table -> onlyTemporary || lasts(table))
                .map(RetryCheck::first)
                .collect(toSet()),
            writes.edits().stream().mapToLong(TableEdit::addedRows).sum());
    return label == null ? request : request.leaving(writes.applyToBase());
  }

  /** For a load whose statements have all been run. */
  void requireLoad(LoadRequest request, Collection<TableEdit> edits) {
    request.requireRetryOf(earlier);
    requireUserExisted(request.signature().user());
    requireUndropped(
        edits.stream()
            .map(TableEdit::defined)
            .filter(table -> !lasts(table) && request.tableIds().contains(first(table)))
            .allMatch(this::isRecorded));
    if (earlier.isTraced()) {
      requireSameTables(request.signature());
    } else {
      edits.stream().filter(edit -> lasts(edit.defined())).forEach(this::requireDone);
      requireRowsIn(named(request.signature()));
    }
  }

  /** For a load of which some statements failed. The earlier one must have a signature. */
  void requireStatements(LoadSignature signature) {
    new LoadRequest(earlier.label(), signature, Set.of(), 0).requireRetryOf(earlier);
    if (earlier.isTraced()) {
      requireSameTables(signature);
    } else if (!allTablesAreLeft()) {
      signature.tables().forEach(this::requireFilled);
    }
  }

  /** The earlier one has dropped its sources, so rows in tables of their names are other rows. */
  void requireAppend(LoadRequest request, List<Table> sources, List<String> targets) {
    if (earlier.signature().isPresent()) {
      request.requireRetryOf(earlier);
    }
    requireUserExisted(request.signature().user());
    for (Table source : sources) {
      if (source.rows() > 0 && !earlier.tableIds().contains(source.id())) {
        throw earlier.labelIsTaken("without the rows that are now in \"" + source.name() + "\"");
      }
    }
    if (earlier.rows() > 0) {
      targets.forEach(this::requireFilled);
    }
  }

  private void requireUserExisted(String name) {
    if (earlier.signature().isEmpty()
        && accounts.find(name).filter(user -> !user.inherited()).isPresent()) {
      throw earlier.labelIsTaken("before the user \"" + name + "\" was created");
    }
  }

  private void requireSameTables(LoadSignature signature) {
    requireUndropped(
        allTablesAreLeft()
            && named(signature).stream()
                .flatMap(name -> latest.table(name).stream())
                .allMatch(this::isRecorded));
  }

  private boolean allTablesAreLeft() {
    return latest.tables().stream()
        .filter(table -> !isReplacedAndEmpty(table))
        .map(RetryCheck::first)
        .collect(toSet())
        .containsAll(earlier.tableIds());
  }

  /** Fails if a load without a script cannot have made this edit. */
  private void requireDone(TableEdit edit) {
    boolean older = edit.table().id() < earlier.id();
    boolean neverEmptied = edit.kind() == TableEdit.Kind.TRUNCATE && edit.table().deletions() == 0;
    if ((older && (edit.removes() || neverEmptied)) || retypesOtherwise(edit)) {
      throw earlier.labelIsTaken("with other statements");
    } else if (edit.addedRows() > 0) {
      requireFilled(edit.defined().name());
    } else if (!edit.removes()) {
      requireUndropped(latest.table(edit.defined().name()).isPresent());
    }
  }

  /**
   * Whether it makes a copy of other types than the one that a load of nothing but definitions has
   * left. The types of a query's rows prove nothing, since they may depend on the release.
   */
  private boolean retypesOtherwise(TableEdit edit) {
    return edit.kind() == TableEdit.Kind.CREATE
        && earlier.signature().filter(signature -> signature.digest() == 0).isPresent()
        && latest
            .table(edit.defined().name())
            .filter(left -> earlier.tableIds().contains(left.id()))
            .filter(left -> !types(left).equals(types(edit.defined())))
            .isPresent();
  }

  private static List<Type> types(Table table) {
    return table.columns().stream().map(Column::type).toList();
  }

  /** A load's first part has the load's own id, until it is merged. */
  private void requireRowsIn(Set<String> names) {
    for (Table table : latest.tables()) {
      if (lasts(table)
          && !names.contains(table.name())
          && table.parts().stream().anyMatch(part -> part.id() == earlier.id())) {
        throw earlier.labelIsTaken("for other tables (" + table.name() + ")");
      }
    }
  }

  private void requireFilled(String name) {
    Optional<Table> table = latest.table(name);
    requireUndropped(
        table
            .filter(found -> !isReplacedAndEmpty(found))
            .filter(found -> isRecorded(found) || mayHaveBeenFilled(found))
            .isPresent());
  }

  /** Whoever sends the load now may well mean to fill it again. */
  private boolean isReplacedAndEmpty(Table table) {
    return table.rows() == 0 && table.ancestry().replacedAfter() >= earlier.version();
  }

  /** Where the record cannot tell, a table that has or had rows may be a copy of the right one. */
  private boolean mayHaveBeenFilled(Table table) {
    boolean newer = first(table) > earlier.id();
    if (earlier.isTraced() || (newer && table.ancestry().complete())) {
      return false;
    }
    boolean mayBeEmptied = table.deletions() > 0 || table.id() != first(table);
    return table.rows() > 0 || (mayBeEmptied && (!newer || earlier.signature().isEmpty()));
  }

  private void requireUndropped(boolean holds) {
    if (!holds) {
      throw earlier.labelIsTaken("for another table, or for one that has been dropped since");
    }
  }

  private boolean isRecorded(Table table) {
    return earlier.tableIds().contains(first(table));
  }

  private static Set<String> named(LoadSignature signature) {
    return signature.script().map(LoadScript::tables).orElseThrow();
  }

  static long first(Table table) {
    return table.ancestry().first();
  }

  static boolean lasts(Table table) {
    return !table.name().startsWith(Table.TEMPORARY);
  }
}
