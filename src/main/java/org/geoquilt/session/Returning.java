package org.geoquilt.session;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.Column;
import org.geoquilt.data.HeapSize;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.sql.Statement;

/** What an INSERT sends back. It is held until all rows are in, however few the client fetches. */
final class Returning {
  private static final long MAX_BYTES = 16 << 20;

  private final List<Integer> positions;
  private final List<Column> columns;
  private final List<Batch> kept = new ArrayList<>();
  private long bytes;

  Returning(Statement.Insert insert, Table table) {
    positions = Column.positions(table.columns(), insert.returning());
    columns = positions.stream().map(table.columns()::get).toList();
  }

  List<Column> columns() {
    return columns;
  }

  void keep(Batch stored) {
    kept.add(
        new Batch(stored.size(), positions.stream().map(i -> stored.column(i).flat()).toList()));
    bytes += HeapSize.of(kept.getLast());
    if (bytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "RETURNING is limited to " + MAX_BYTES + " bytes");
    }
  }

  BatchSource rows() {
    return BatchSource.of(kept);
  }
}
