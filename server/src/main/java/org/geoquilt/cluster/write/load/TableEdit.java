package org.geoquilt.cluster.write.load;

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
 * @param redefines whether the load replaces the definition, even if by an equal one. It then
 *     conflicts with every other change of that definition. Otherwise {@code defined} differs only
 *     in plain indexes, which are objects of their own
 */
public record TableEdit(
    Table table, Table defined, Kind kind, List<Part> added, boolean redefines) {
  enum Kind {
    CREATE,
    KEEP,
    TRUNCATE,
    DROP,
    /** Dropped, unless others have written to it since: nobody would have seen those rows go. */
    REPLACE
  }

  public TableEdit {
    added = List.copyOf(added);
  }

  TableEdit(Table table, Kind kind, List<Part> added) {
    this(table, table, kind, added, false);
  }

  boolean removes() {
    return kind == Kind.DROP || kind == Kind.REPLACE;
  }

  long addedRows() {
    return added.stream().filter(part -> !part.tombstones()).mapToLong(Part::rows).sum();
  }

  /**
   * This creation, of a table that takes the place of the one with that oid. Until {@link #applyTo}
   * knows the version, any other than 0 marks it as a copy.
   */
  TableEdit succeeding(long oid) {
    return new TableEdit(
        table.withIdentity(table.identity().withOid(oid)).asCopyAt(1),
        defined.withIdentity(defined.identity().withOid(oid)).asCopyAt(1),
        kind,
        added,
        redefines);
  }

  TableEdit redefined(Table other) {
    return new TableEdit(table, table.definedAs(other), kind, added, true);
  }

  /** This edit with the rules of a table that differs only in its plain indexes. */
  TableEdit reindexed(Table other) {
    return new TableEdit(table, defined.withRules(other.rules()), kind, added, redefines);
  }

  public TableEdit adding(Part part) {
    return new TableEdit(
        table, defined, kind, Stream.concat(added.stream(), Stream.of(part)).toList(), redefines);
  }

  /** This edit, by a load that has seen the table's later rows and found no conflict with them. */
  public TableEdit havingSeen(Table later) {
    int deletions = Math.toIntExact(later.deletions() - table.deletions());
    Table seen = table.withCommitted(later.committed()).counting(deletions, 0).definedAs(table);
    return new TableEdit(seen, defined, kind, added, redefines);
  }

  TableEdit truncated() {
    return new TableEdit(
        table, defined, kind == Kind.CREATE ? Kind.CREATE : Kind.TRUNCATE, List.of(), redefines);
  }

  /**
   * The table after this edit, nothing if it is dropped, or an error if another load is in the way.
   */
  Optional<Table> applyTo(Snapshot snapshot) {
    if (kind == Kind.CREATE) {
      Table made = defined.copiedAt() == 0 ? defined : defined.asCopyAt(snapshot.version() + 1);
      return Optional.of(made.withPending(added));
    }
    Table current = snapshot.table(table.id()).orElseThrow(() -> conflict("dropped"));
    boolean isUnaltered =
        (redefines || removes()) ? current.hasDefinitionOf(table) : current.acceptsRowsAs(table);
    if (!isUnaltered) {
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
    Table kept = kind == Kind.KEEP ? current : current.without(table);
    Table next = redefines ? kept.definedAs(defined) : withOwnIndexes(kept);
    return Optional.of(
        next.withPending(Stream.concat(current.pending().stream(), added.stream()).toList())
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
