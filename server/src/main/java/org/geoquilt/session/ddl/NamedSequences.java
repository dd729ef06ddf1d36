package org.geoquilt.session.ddl;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.KeptSequences;
import org.geoquilt.session.dml.SerialNumbers;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * The counters of serial columns, under the names of PostgreSQL's sequences. A name stays when its
 * table is renamed. One that outlives its column leaves its last number, and the next column that
 * names it counts on from there. No two tables share one.
 */
public record NamedSequences(StatementContext context, KeptSequences kept) {
  /** A sequence that no column has is not stored, so a change of it may have nothing to do. */
  public StatementResult change(Statement.SequenceChange change) {
    List<Table> holders = holders(change.sequence());
    switch (change) {
      case Statement.CreateSequence(String name) -> forget(name, change.tag());
      case Statement.RenameSequence(String name, String other) -> {
        if (isTaken(other) && !holders.isEmpty()) {
          throw new SqlException(
              SqlState.DUPLICATE_TABLE, "relation \"" + other + "\" already exists");
        }
        holders.forEach(table -> set(table, other, table.sequence().orElseThrow().owned()));
        forget(name, change.tag());
      }
      case Statement.OwnSequence(String name, String owner) ->
          holders.forEach(table -> set(table, name, table.name().equals(owner)));
    }
    return new StatementResult.Done(change.tag());
  }

  /** Whether the statement names a sequence, which this has then renamed if need be. */
  boolean alters(Statement.AlterRelation alter) {
    String name = alter.name().name();
    if (context.names().find(alter.name()).isPresent()) {
      return false;
    } else if (holders(name).isEmpty()) {
      // A dump gives a sequence its owner before any column has it.
      return alter.newName() == null && alter.newSchema() == null && name.endsWith("_seq");
    } else if (alter.newName() != null) {
      change(new Statement.RenameSequence(name, alter.newName()));
    }
    return true;
  }

  private boolean isTaken(String name) {
    return !holders(name).isEmpty()
        || context.snapshot().table(name).isPresent()
        || context.virtualTable(TableName.PUBLIC, name).isPresent();
  }

  private void forget(String name, String command) {
    if (kept.last(name) > 0) {
      context.transaction().requireWritable(command);
      kept.keep(name, 0);
    }
  }

  private void set(Table table, String name, boolean owned) {
    TableRule.Sequence next = new TableRule.Sequence(name, owned);
    if (!table.sequence().orElseThrow().equals(next)) {
      Load load = context.transaction().load("ALTER SEQUENCE");
      load.redefine(table.withSequence(next));
    }
  }

  /** Returns a notice if the counter is further on, where it stays. */
  public Optional<Notice> setVal(Statement.SetVal set) {
    Load load = context.transaction().load("setval()");
    List<Table> found =
        set.table() == null
            ? holders(set.sequence())
            : context.snapshot().table(set.table()).filter(it -> it.serial().isPresent()).stream()
                .toList();
    if (found.isEmpty() && set.table() == null) {
      // Earlier releases knew a sequence only by its table's present name.
      Optional<String> usual = Optional.of(set.sequence());
      found = tables().stream().filter(table -> table.usualSequence().equals(usual)).toList();
    }
    if (found.size() != 1
        || (set.column() != null
            && !found.getFirst().usualSequence().orElseThrow().equals(set.column()))) {
      throw SqlException.unsupported(
          "setval of a sequence that is not one serial column's own, or to another's greatest value,",
          "Write SELECT setval(pg_get_serial_sequence('table', 'column'), number).");
    } else if (set.used() == null) {
      return Optional.empty();
    }
    long next = load.takeSerials(found.getFirst().id(), 0, last -> Math.max(last, set.used()));
    return next - 1 == set.used()
        ? Optional.empty()
        : Optional.of(Notice.of("a counter never goes back, so the next number is " + next));
  }

  public long nextVal(String sequence) {
    Load load = context.transaction().load("nextval()");
    List<Table> found = holders(sequence);
    if (found.size() != 1) {
      throw SqlException.unsupported("a sequence that is not one serial column's own");
    }
    return SerialNumbers.next(load, found.getFirst());
  }

  private List<Table> tables() {
    return context.snapshot().tables().stream()
        .filter(table -> !context.names().isOfOtherSession(table))
        .toList();
  }

  private List<Table> holders(String name) {
    return tables().stream()
        .filter(table -> table.sequence().filter(it -> it.name().equals(name)).isPresent())
        .toList();
  }

  /**
   * A definition whose column has just got a sequence. If it has named that, no other table may
   * have it; otherwise a number is added to a name that is taken.
   *
   * @param id of the table that is altered, or 0
   */
  Table withOwn(Table definition, long id, boolean named) {
    String name = definition.sequence().orElseThrow().name();
    if (named) {
      for (Table other : tables()) {
        if (other.id() != id && mayHave(other, name, definition)) {
          throw SqlException.unsupported(
              "counting with the sequence of \"" + other.name() + "\"",
              "Two tables cannot share a counter. Make the column serial, and call setval.");
        }
      }
      return definition;
    }
    String free = name;
    for (int number = 1; holders(free).stream().anyMatch(other -> other.id() != id); number++) {
      free = name + number;
    }
    return free.equals(name)
        ? definition
        : definition.withSequence(new TableRule.Sequence(free, true));
  }

  /** Of a table that an earlier release has renamed, only the primary key tells the old name. */
  private static boolean mayHave(Table other, String name, Table definition) {
    return other.sequence().filter(it -> it.name().equals(name)).isPresent()
        || (other.rules(TableRule.Sequence.class).isEmpty()
            && other.serial().map(Column::name).equals(definition.serial().map(Column::name))
            && other.rules(TableRule.Key.class).stream()
                .anyMatch(key -> key.name().equals(definition.name() + "_pkey")));
  }

  /** Lets the table with this id count on from the sequence that its definition has named. */
  void resume(Load load, long id, Table definition) {
    long last = kept.last(definition.sequence().orElseThrow().name());
    if (last > 0) {
      load.takeSerials(id, 0, own -> Math.max(own, last));
    }
  }

  /** Before a table loses its sequence. Should that be undone, the number is only a lower bound. */
  void release(Load load, Table table) {
    if (!context.snapshot().namespace().isTemporary(table)) {
      long next = load.takeSerials(table.id(), 0, last -> last);
      kept.keep(table.sequence().orElseThrow().name(), next - 1);
    }
  }
}
