package org.geoquilt.cluster.write.load;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Column;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;

/** Transactional DDL: the objects that a {@link Load} creates, alters and drops. */
public final class DefinitionEdits {
  private final Catalog catalog;
  private final Lease lease;
  private final WriteSet writes;
  private final PartSorters sorters;
  private final UniqueKeyCheck keys;
  private final GivenColumnValues givenValues;
  private final SequenceRestarts restarts;

  DefinitionEdits(
      Catalog catalog,
      Lease lease,
      WriteSet writes,
      PartSorters sorters,
      UniqueKeyCheck keys,
      GivenColumnValues givenValues,
      SequenceRestarts restarts) {
    this.catalog = catalog;
    this.lease = lease;
    this.writes = writes;
    this.sorters = sorters;
    this.keys = keys;
    this.givenValues = givenValues;
    this.restarts = restarts;
  }

  /** The lasting id for a new schema or relation. */
  public long newOid() {
    return catalog.newOid();
  }

  /** An id for storage, such as a sequence's counter. */
  public long newId() {
    // Garbage collection spares only the ids that were taken after an open lease's own.
    long _ = lease.id();
    return catalog.newId();
  }

  /** Creates a table in the schema public that has no owner and no rules. */
  public Table create(String name, List<Column> columns) {
    return create(RelationIdentity.inPublic(newOid(), name), columns, List.of());
  }

  /** Fails with 42P07 if its name or that of an index is taken, now or at the commit. */
  public Table create(RelationIdentity identity, List<Column> columns, List<TableRule> rules) {
    Table table =
        new Table(newId(), identity.name(), columns, List.of())
            .withIdentity(identity)
            .withRules(rules);
    Snapshot _ = writes.applyToBase().with(table);
    writes.put(new TableEdit(table, TableEdit.Kind.CREATE, List.of()));
    return table;
  }

  /**
   * Gives a table another name or schema, other rules or other names for its columns. Its rows
   * stay. Each sequence that it owns moves with it, or is dropped if its column is gone.
   */
  public void redefine(Table table) {
    keys.noteDefinition(table);
    writes.redefine(table);
    for (Sequence owned : sequencesOwnedBy(table.id())) {
      if (table.column(owned.ownedBy().orElseThrow().column()).isEmpty()) {
        drop(owned);
      } else if (owned.schema() != table.schema()) {
        put(owned.withIdentity(owned.identity().inSchema(table.schema())));
      }
    }
  }

  /**
   * Stores a table that differs only in its plain indexes. As in PostgreSQL, several transactions
   * may each add or drop such indexes of one table.
   */
  public void changePlainIndexes(Table table) {
    Table seen = writes.applyToBase().table(table.id()).orElseThrow();
    TableEdit edit = writes.edit(table.id());
    // The edit would take what others have changed since its first write for changes of its own.
    if (!Set.copyOf(seen.rules()).equals(Set.copyOf(edit.defined().rules()))) {
      throw TableEdit.conflict("altered", seen);
    }
    writes.put(edit.reindexed(table));
    writes.applyToBase();
  }

  private List<Sequence> sequencesOwnedBy(long table) {
    return writes.applyToBase().namespace().sequencesOwnedBy(writes.edit(table).table().oid());
  }

  /** Creates it, or replaces the one with its oid. Fails with 42P07 if its name is taken. */
  public void put(Sequence sequence) {
    writes
        .applyToBase()
        .namespace()
        .sequence(sequence.oid())
        .filter(old -> !old.options().equals(sequence.options()))
        .ifPresent(restarts::noteAlteration);
    writes.put(sequence);
  }

  /** Creates it, or replaces the one with its oid. Fails with 42P06 if its name is taken. */
  public void put(Schema schema) {
    writes.put(schema);
  }

  /** Creates it, or replaces the one with its oid. */
  public void put(UserFunction function) {
    writes.put(function);
  }

  public void drop(UserFunction function) {
    writes.noteLastState(function);
    writes.drop(function);
  }

  public void drop(Sequence sequence) {
    writes.drop(sequence);
  }

  /** The commit fails with 40001 unless the schema is empty by then. */
  public void drop(Schema schema) {
    writes.noteLastState(schema);
    writes.drop(schema);
  }

  /** Drops a table or a view, with its indexes and the sequences that it owns. */
  public void drop(long table) {
    writes.noteLastState(writes.edit(table).defined());
    sequencesOwnedBy(table).forEach(this::drop);
    remove(table, TableEdit.Kind.DROP);
  }

  /**
   * As {@link #drop}, but the commit fails with 40001 if another load has written to it. The copy,
   * which this load has created, is its successor.
   */
  public void dropCopied(long table, long copy) {
    writes.put(writes.edit(copy).succeeding(writes.edit(table).table().oid()));
    remove(table, TableEdit.Kind.REPLACE);
  }

  /**
   * Gives all the rows of one table to another, and drops the first. That is how many writers make
   * one atomic load. The load may have no other edits than such appends and new, empty tables.
   */
  public void append(Table source, Table target) {
    writes.add(new TableAppend(source, target));
  }

  public boolean onlyCreatesEmptyTables() {
    return sorters.openTables().isEmpty()
        && !writes.edits().isEmpty()
        && writes.edits().stream()
            .allMatch(edit -> edit.kind() == TableEdit.Kind.CREATE && edit.added().isEmpty());
  }

  /** Sets a sequence's position in a way that a rollback undoes, and stores its definition. */
  public void restart(Sequence sequence, SequencePosition position) {
    givenValues.keepFromMoving(sequence);
    put(sequence.withOrigin(newId(), position));
    restarts.noteRestart(sequence);
  }

  /** Makes every {@link #drop} so far as careful as {@link #dropCopied}. */
  public void guardDrops() {
    for (TableEdit edit : List.copyOf(writes.edits())) {
      if (edit.kind() == TableEdit.Kind.DROP) {
        writes.put(new TableEdit(edit.table(), TableEdit.Kind.REPLACE, List.of()));
      }
    }
  }

  /** Its commit fails if others have written to this table since that state. */
  public void guard(Table earlier) {
    writes.guard(earlier);
  }

  /** Acts as {@link #guard} does, but only if the load renames the table. */
  public void guardIfRenamed(Table earlier) {
    writes.guardIfRenamed(earlier);
  }

  /** Fails with 40001 if others had written to the table, or replaced it, since that state. */
  public void requireUnchangedSince(Table earlier) {
    Optional<Table> now = writes.base().namesakeOf(earlier);
    if (now.filter(same -> same.id() == earlier.id() && same.hasRowsOf(earlier)).isEmpty()) {
      throw TableEdit.conflict("wrote to", earlier);
    }
  }

  void abandonRows(long table) {
    sorters.abandon(table);
    writes.statistics().forget(table);
  }

  private void remove(long table, TableEdit.Kind how) {
    abandonRows(table);
    if (writes.edit(table).kind() == TableEdit.Kind.CREATE) {
      writes.remove(table);
    } else {
      writes.put(new TableEdit(writes.base().table(table).orElseThrow(), how, List.of()));
    }
  }
}
