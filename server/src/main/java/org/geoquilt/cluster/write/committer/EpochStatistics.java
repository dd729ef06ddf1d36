package org.geoquilt.cluster.write.committer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.StatisticsCollector;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;

/**
 * The sketches of a committer's recent epochs. They go to the catalog only once they have seen a
 * noticeable share of their table, since merging and storing them costs more than the rest of an
 * epoch's change. Sketches are estimates, so it does no harm if those that wait here are lost.
 * Thread-safe.
 */
final class EpochStatistics {
  /** Sketches wait until they have seen one of so many of their table's rows. */
  private static final int SHARE = 32;

  /** Beyond so many tables, the one that was written longest ago loses its waiting sketches. */
  private static final int MAX_TABLES = 64;

  private static final class Waiting {
    final List<Column> columns;
    final StatisticsCollector sketches;
    long rows;

    Waiting(List<Column> columns) {
      this.columns = columns;
      sketches = new StatisticsCollector(columns);
    }
  }

  private final LinkedHashMap<Long, Waiting> byTable = new LinkedHashMap<>();

  /** Adds new rows of the table, and returns the sketches that are now due. */
  synchronized Optional<TableStatistics> add(Table table, Batch rows) {
    Waiting waiting = byTable.remove(table.id());
    if (waiting == null || !waiting.columns.equals(table.columns())) {
      waiting = new Waiting(table.columns());
    }
    waiting.sketches.add(rows);
    waiting.rows += rows.size();
    if (waiting.rows * SHARE >= table.rows()) {
      return Optional.of(waiting.sketches.statistics());
    }
    byTable.put(table.id(), waiting);
    if (byTable.size() > MAX_TABLES) {
      byTable.pollFirstEntry();
    }
    return Optional.empty();
  }
}
