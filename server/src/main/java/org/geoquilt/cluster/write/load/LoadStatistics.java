package org.geoquilt.cluster.write.load;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.StatisticsCollector;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.runtime.Backlog;

/** The sketches of the rows that a load adds, which its commit merges into those of the tables. */
public final class LoadStatistics {
  /** This bounds one commit's sketches, which must fit into one transaction of the catalog. */
  private static final int MOST_BYTES = 4 << 20;

  /** A batch of fewer rows may have such long values that several must not wait in memory. */
  private static final int LEAST_ROWS_IN_BACKGROUND = 256;

  /** Its steps change {@link #ofGateway}, so it catches up before any other use of that. */
  private final Backlog backlog = new Backlog();

  /** By table, and then by the types of its columns, which a load may add to between its rows. */
  private final Map<Long, Map<List<Type>, StatisticsCollector>> ofGateway = new HashMap<>();

  private final Map<Long, TableStatistics> ofWorkers = new HashMap<>();

  /** Rows that are sketched only if their load commits by itself. */
  private record Deferred(Table table, Batch rows) {}

  private final List<Deferred> deferred = new ArrayList<>();
  private long deferredBytes;

  /** Adds rows of a small load. An epoch sketches its rows itself, so these mostly need none. */
  void addLazily(Table table, Batch rows) {
    // Rollbacks to a savepoint can keep a load small, however many rows it is given.
    deferredBytes += HeapSize.of(rows);
    if (deferredBytes <= UnsortedRows.MAX_BYTES) {
      deferred.add(new Deferred(table, rows.flat()));
    } else {
      add(table, rows);
    }
  }

  /** Returns a bound of the bytes of the rows that it has yet to sketch. */
  long heapBytes() {
    return deferred.isEmpty() ? 0 : Math.min(deferredBytes, UnsortedRows.MAX_BYTES);
  }

  /** Adds rows, which a spare core may sketch later. */
  void addInBackground(Table table, Batch rows) {
    sketchDeferred();
    // A lazy vector serves one thread at a time. The sketches never read points.
    if (rows.columns().stream().allMatch(each -> each instanceof ComputedPoints || isRead(each))
        && rows.size() >= LEAST_ROWS_IN_BACKGROUND) {
      backlog.add(() -> sketch(table, rows));
    } else {
      add(table, rows);
    }
  }

  private void sketchDeferred() {
    deferred.forEach(each -> add(each.table(), each.rows()));
    deferred.clear();
  }

  private static boolean isRead(Vector values) {
    return values instanceof DictionaryVector coded
        ? isRead(coded.dictionary())
        : !(values instanceof LazyVector);
  }

  void add(Table table, Batch rows) {
    backlog.catchUp();
    sketch(table, rows);
  }

  private void sketch(Table table, Batch rows) {
    ofGateway
        .computeIfAbsent(table.id(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(
            table.columns().stream().map(Column::type).toList(),
            _ -> new StatisticsCollector(table.columns()))
        .add(rows);
  }

  public void add(long table, TableStatistics rows) {
    ofWorkers.merge(table, rows, TableStatistics::merge);
  }

  /** The rows that were added to it so far are gone. */
  void forget(long table) {
    backlog.catchUp();
    deferred.removeIf(each -> each.table().id() == table);
    ofGateway.remove(table);
    ofWorkers.remove(table);
  }

  /**
   * The version that the edits have made. If they touch very many tables, the smallest get none.
   */
  public Snapshot applyTo(Snapshot next, Collection<TableEdit> edits) {
    backlog.catchUp();
    sketchDeferred();
    List<Table> largestFirst =
        edits.stream()
            .flatMap(edit -> next.table(edit.table().id()).stream())
            .sorted(Comparator.comparingLong(Table::rows).reversed())
            .toList();
    Snapshot updated = next;
    long bytes = 0;
    for (Table table : largestFirst) {
      TableStatistics all = updated(table);
      bytes += all.bytes();
      updated =
          updated.withTable(table.withStatistics(bytes <= MOST_BYTES ? all : TableStatistics.NONE));
    }
    return updated;
  }

  /** Sketches cannot forget single rows, but they start anew when no old row is left. */
  private TableStatistics updated(Table table) {
    TableStatistics added = ofWorkers.getOrDefault(table.id(), TableStatistics.NONE);
    for (StatisticsCollector collector : ofGateway.getOrDefault(table.id(), Map.of()).values()) {
      added = added.merge(collector.statistics());
    }
    // A rollback to a savepoint may have taken a column away again.
    added =
        new TableStatistics(
            added.rows(),
            added.columns().stream()
                .filter(each -> each.column() < table.columns().size())
                .toList());
    return table.rows() <= added.rows() ? added : table.statistics().merge(added);
  }
}
