package org.geoquilt.cluster.write;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * What a load does to one table, apart from when it is done.
 *
 * @param table with the rows that the load had seen when it emptied or dropped it, and otherwise as
 *     its snapshot has it; or as the load created it
 * @param defined that table, with the name, columns and rules that the load gives it
 * @param added its new parts, tombstones included, since it was last truncated
 */
record TableEdit(Table table, Table defined, Kind kind, List<Part> added) {
  enum Kind {
    CREATE,
    KEEP,
    TRUNCATE,
    DROP,
    /** Dropped, unless others have written to it since: nobody would have seen those rows go. */
    REPLACE
  }

  TableEdit {
    added = List.copyOf(added);
  }

  TableEdit(Table table, Kind kind, List<Part> added) {
    this(table, table, kind, added);
  }

  boolean removes() {
    return kind == Kind.DROP || kind == Kind.REPLACE;
  }

  long addedRows() {
    return added.stream().filter(part -> !part.tombstones()).mapToLong(Part::rows).sum();
  }

  /** This creation, of a table that takes the place of the one with that oid. */
  TableEdit succeeding(long oid) {
    return new TableEdit(
        table.withIdentity(table.identity().withOid(oid)),
        defined.withIdentity(defined.identity().withOid(oid)),
        kind,
        added);
  }

  TableEdit redefined(Table other) {
    return new TableEdit(table, table.definedAs(other), kind, added);
  }

  TableEdit adding(Part part) {
    return new TableEdit(
        table, defined, kind, Stream.concat(added.stream(), Stream.of(part)).toList());
  }

  /**
   * This edit, by a load that has seen a later state of the table and found no conflict with it.
   */
  TableEdit havingSeen(Table later) {
    int deletions = Math.toIntExact(later.deletions() - table.deletions());
    return new TableEdit(
        table.withCommitted(later.committed()).counting(deletions, 0), defined, kind, added);
  }

  TableEdit truncated() {
    return new TableEdit(
        table, defined, kind == Kind.CREATE ? Kind.CREATE : Kind.TRUNCATE, List.of());
  }

  /**
   * The table after this edit, nothing if it is dropped, or an error if another load is in the way.
   */
  Optional<Table> applyTo(Snapshot snapshot) {
    if (kind == Kind.CREATE) {
      return Optional.of(defined.withPending(added));
    }
    Table current = snapshot.table(table.id()).orElseThrow(() -> conflict("dropped"));
    // A comment or a plain index is in the way only of what would write over it.
    boolean redefines =
        kind == Kind.REPLACE
            || !defined.isDefinedAs(table)
            || !defined.comments().equals(table.comments());
    if (!current.isDefinedAs(table)
        || (redefines && !current.annotations().equals(table.annotations()))) {
      throw conflict("altered");
    }
    // A GRANT is in the way only of another one, and of a replacement that would not have it.
    boolean changesRights = !defined.identity().hasRightsOf(table.identity());
    if ((changesRights || removes()) && !current.identity().hasRightsOf(table.identity())) {
      throw conflict("altered");
    }
    if (kind == Kind.REPLACE && !current.hasRowsOf(table)) {
      throw conflict("wrote to");
    }
    if (removes()) {
      return Optional.empty();
    }
    // Tombstones name row ids, which merges keep; only another deletion can spoil them.
    boolean deletes = kind == Kind.TRUNCATE || added.stream().anyMatch(Part::tombstones);
    if (kind == Kind.TRUNCATE
        ? current.deletions() != table.deletions()
        : RowConflicts.arePossible(this, current)) {
      throw conflict("deleted from");
    }
    // A truncation spares the rows that others have appended since the load's snapshot.
    Table kept = kind == Kind.KEEP ? current : current.since(table);
    Table next = kept.definedAs(redefines ? defined : withOwnIndexes(current));
    return Optional.of(
        next.withIdentity(
                next.identity().withRightsOf((changesRights ? defined : current).identity()))
            .withPending(Stream.concat(current.pending().stream(), added.stream()).toList())
            .counting(deletes ? 1 : 0, 0));
  }

  /**
   * Two loads may each add or drop plain indexes of one table, as long as those are not the same.
   */
  private Table withOwnIndexes(Table current) {
    if (defined.rules().equals(table.rules())) {
      return current;
    }
    Set<TableRule> before = new LinkedHashSet<>(table.rules());
    Set<TableRule> after = new LinkedHashSet<>(defined.rules());
    List<TableRule> rules = new ArrayList<>(current.rules());
    for (TableRule dropped : Sets.difference(before, after)) {
      if (!rules.remove(dropped)) {
        throw conflict("altered");
      }
    }
    rules.addAll(Sets.difference(after, before));
    return current.withRules(rules);
  }

  private SqlException conflict(String what) {
    return conflict(what, table);
  }

  static SqlException conflict(String what, CatalogObject object) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: another transaction " + what + " \"" + object.name() + "\"",
        "Nothing was changed. Run the transaction again.",
        null);
  }
}
