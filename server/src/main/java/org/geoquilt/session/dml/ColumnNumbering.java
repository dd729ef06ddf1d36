package org.geoquilt.session.dml;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.SequenceCounters;
import org.geoquilt.operator.write.GivenValues;
import org.geoquilt.operator.write.WriteReceipt;
import org.geoquilt.plan.RowConstraints;
import org.geoquilt.session.state.SessionSequences;
import org.geoquilt.session.statement.StatementContext;

/**
 * One statement's numbering of a table's new rows. It fills some columns from sequences, with one
 * draw for each batch, or for all that the workers wrote. It tells the load of the values in the
 * other columns that a sequence numbers, and of any key that may now be repeated.
 */
final class ColumnNumbering {
  private final StatementContext context;
  private final SessionSequences sequences;
  private final Namespace namespace;
  private final Load load;
  private final Table table;
  private final Predicate<String> isAssigned;

  /** The sequence that fills a column, by the column's position. */
  private final SortedMap<Integer, Sequence> drawn = new TreeMap<>();

  /** The oids of the sequences that neither the table's owner nor the writer may set. */
  private final Set<Long> foreign = new HashSet<>();

  /** What a parallel write has drawn for each column. Its next attempt uses the numbers again. */
  private final Map<Integer, SequenceCounters.Draw> reserved = new HashMap<>();

  /**
   * The map has the oid of a sequence for the position of each column that is to be filled.
   *
   * @param isAssigned false for the name of a column whose values are only carried over
   */
  ColumnNumbering(
      StatementContext context,
      Load load,
      Table table,
      Map<Integer, Long> columns,
      Predicate<String> isAssigned) {
    this.context = context;
    this.sequences = context.sequences();
    this.load = load;
    this.table = table;
    this.isAssigned = isAssigned;
    namespace = context.snapshot().namespace();
    columns.forEach((column, oid) -> drawn.put(column, namespace.sequence(oid).orElseThrow()));
    Authority owner = context.rights().authorityOf(table.owningRole());
    table.columns().stream()
        .flatMap(column -> table.sequenceOf(column).flatMap(namespace::sequence).stream())
        .filter(each -> !owner.owns(each) && !owner.has(Privilege.UPDATE, each))
        .filter(each -> !context.rights().authority().has(Privilege.UPDATE, each))
        .forEach(each -> foreign.add(each.oid()));
  }

  /** Numbers the omitted columns whose default is the next value of a sequence, as COPY does. */
  static ColumnNumbering ofOmitted(
      StatementContext context, Load load, Table table, List<Integer> omitted) {
    Map<Integer, Long> columns = new HashMap<>();
    for (int column : omitted) {
      table.sequenceOf(table.columns().get(column)).ifPresent(oid -> columns.put(column, oid));
    }
    return new ColumnNumbering(context, load, table, columns, _ -> true);
  }

  boolean fillsColumns() {
    return !drawn.isEmpty();
  }

  /** Whether tasks can leave the numbers for later: nothing in them reads one, and none cycles. */
  boolean canFollowTasks(RowConstraints constraints) {
    return drawn.entrySet().stream()
        .noneMatch(each -> constraints.reads(each.getKey()) || each.getValue().options().cycle());
  }

  /** The increment of each column that is filled, by its position. */
  Map<Integer, Long> increments() {
    return new TreeMap<>(Maps.transformValues(drawn, sequence -> sequence.options().increment()));
  }

  /** Returns rows that pass through the gateway with their numbers. */
  Batch fill(Batch rows) {
    if (rows.size() == 0) {
      return rows;
    }
    noteGiven(GivenValues.ofSerialColumns(table.columns(), drawn.keySet(), rows));
    List<Vector> columns = new ArrayList<>(rows.columns());
    Set<Integer> fresh = new HashSet<>(drawn.keySet());
    for (int column : drawn.keySet()) {
      long[] numbers = new long[rows.size()];
      for (int row = 0; row < numbers.length; ) {
        SequenceCounters.Draw draw = draw(column, numbers.length - row);
        for (int index = 0; index < draw.numbers().count(); index++) {
          numbers[row++] = draw.numbers().get(index);
        }
        if (!draw.fresh()) {
          fresh.remove(column);
        }
      }
      columns.set(column, new LongVector(numbers));
    }
    noteKeys(fresh);
    return new Batch(rows.size(), columns);
  }

  /** Draws the numbers for so many rows that tasks have written, by the position of each column. */
  Map<Integer, NumberRun> reserve(List<WriteReceipt> receipts, long rows) {
    receipts.forEach(receipt -> noteGiven(receipt.given()));
    reserved.values().removeIf(draw -> draw.numbers().count() != rows);
    for (int column : drawn.keySet()) {
      if (reserved.computeIfAbsent(column, _ -> draw(column, rows)).numbers().count() < rows) {
        throw SequenceCounters.exhausted(drawn.get(column));
      }
    }
    noteKeys(Maps.filterValues(reserved, SequenceCounters.Draw::fresh).keySet());
    return new HashMap<>(Maps.transformValues(reserved, SequenceCounters.Draw::numbers));
  }

  private SequenceCounters.Draw draw(int column, long wanted) {
    SequenceCounters.Draw draw = sequences.draw(drawn.get(column), wanted);
    Type type = table.columns().get(column).type();
    if (!Numerics.fits(type, draw.numbers().first())
        || !Numerics.fits(type, draw.numbers().last())) {
      throw Numerics.outOfRange(type);
    }
    return draw;
  }

  private void noteGiven(Map<Integer, GivenValues> byColumn) {
    byColumn.forEach((column, values) -> noteGiven(table.columns().get(column), values));
  }

  private void noteGiven(Column column, GivenValues values) {
    Optional<Sequence> sequence = table.sequenceOf(column).flatMap(namespace::sequence);
    if (sequence.isEmpty()) {
      return;
    }
    checkCanMove(sequence.get(), values);
    if (isAssigned.test(column.name())) {
      load.givenValues().add(sequence.get().oid(), values);
    } else {
      load.givenValues().addCarriedOver(sequence.get(), values);
    }
  }

  /**
   * Keys rely on a sequence having passed all stored values, so one that it may not pass is
   * refused.
   */
  private void checkCanMove(Sequence sequence, GivenValues values) {
    if (context.transaction().isReadOnly()
        && !namespace.isTemporary(sequence)
        && isMovedBy(sequence, values)) {
      context.transaction().requireWritable("a change of sequence " + sequence.name());
    }
    if (foreign.contains(sequence.oid()) && isMovedBy(sequence, values)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          Authority.denied(sequence).getMessage(),
          "A value beyond its position would move it. Drop the column's default.",
          null);
    }
  }

  private boolean isMovedBy(Sequence sequence, GivenValues values) {
    SequencePosition position = context.positionOf(sequence);
    long furthest = values.furthest(sequence.options());
    return sequence.options().precedes(position.last(), furthest)
        || (furthest == position.last() && !position.called());
  }

  /** A fresh number is new only to a column that the sequence has always heard the values of. */
  private void noteKeys(Set<Integer> fresh) {
    if (DuplicateKeys.arePossible(
        table, column -> fresh.contains(column) && table.columns().get(column).serial())) {
      load.noteChosenKeys(table.id());
    }
  }
}
