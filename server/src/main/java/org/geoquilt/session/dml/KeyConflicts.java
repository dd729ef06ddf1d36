package org.geoquilt.session.dml;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Values;

/**
 * What one upsert knows of one unique key: which of the proposed values are stored already, and
 * which values the statement has written.
 */
final class KeyConflicts {
  /** This covers a value's entry in the set, and the list around its columns. */
  private static final long BYTES_PER_VALUE = 64;

  private final Table table;
  private final List<Integer> positions;
  private final List<Type> types;
  private final Map<Object, Long> storedRowIds = new HashMap<>();
  private final Set<Object> written = new HashSet<>();

  /** The stored rows that the statement has updated, and whose old values are therefore free. */
  private final LongSet replaced = new LongOpenHashSet();

  private long heapBytes;

  KeyConflicts(Table table, List<String> columns) {
    this.table = table;
    positions = Column.positions(table.columns(), columns);
    types = positions.stream().map(at -> table.columns().get(at).type()).toList();
  }

  /** Looks for the keys of these rows in the table, and forgets what it found before. */
  void findStored(Batch proposed, BiConsumer<Plan, Consumer<Batch>> query) {
    Plan stored =
        new Scan(
            table.id(),
            table.name(),
            PlanBuilder.concat(positions, List.of(Scan.ROW_ID)),
            PlanBuilder.concat(types, List.of(Type.BIGINT)),
            Expr.TRUE);
    List<Integer> keyColumns = PlanBuilder.positions(0, types.size());
    List<Expr> own = PlanBuilder.columns(stored);
    List<Expr> wanted = PlanBuilder.columns(types, own.size());
    List<Expr> sameKey =
        keyColumns.stream().map(at -> Expressions.call("=", own.get(at), wanted.get(at))).toList();
    Plan keys = new Values(types, proposed.select(positions));
    storedRowIds.clear();
    query.accept(
        new Join(JoinKind.SEMI, stored, keys, Expr.and(sameKey)),
        batch -> {
          Batch found = batch.flat();
          for (int row = 0; row < found.size(); row++) {
            long id = (Long) found.column(types.size()).get(row);
            if (!replaced.contains(id)) {
              storedRowIds.put(value(found, keyColumns, row), id);
            }
          }
        });
  }

  /** Returns the id of the stored row that has a proposed row's key. */
  Optional<Long> storedRowId(Batch proposed, int row) {
    return Optional.ofNullable(storedRowIds.get(value(proposed, positions, row)));
  }

  boolean wasWritten(Batch proposed, int row) {
    return written.contains(value(proposed, positions, row));
  }

  void noteWritten(Batch rows, int row) {
    Object value = value(rows, positions, row);
    if (value != null && written.add(value)) {
      heapBytes += BYTES_PER_VALUE;
      positions.forEach(column -> heapBytes += HeapSize.ofValue(rows.column(column).get(row)));
    }
  }

  /** Says that later searches must not find this stored row. */
  void noteReplaced(long rowId) {
    replaced.add(rowId);
  }

  long heapBytes() {
    return heapBytes + 2L * Long.BYTES * replaced.size();
  }

  /** Returns an object that is equal for equal keys. A key with a NULL equals none, and is null. */
  private Object value(Batch rows, List<Integer> columns, int row) {
    Object[] parts = new Object[types.size()];
    for (int at = 0; at < parts.length; at++) {
      Object part = rows.column(columns.get(at)).get(row);
      if (part == null) {
        return null;
      }
      parts[at] = ValueOrder.key(types.get(at), part);
    }
    return parts.length == 1 ? parts[0] : List.of(parts);
  }
}
