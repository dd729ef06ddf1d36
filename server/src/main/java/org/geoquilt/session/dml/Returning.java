package org.geoquilt.session.dml;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.statement.Statement;

/**
 * The buffered rows of INSERT ... RETURNING. They are held until all are in, however few the client
 * fetches.
 */
public final class Returning {
  private static final long MAX_BYTES = 16 << 20;

  private final List<Integer> positions;
  private final List<Column> columns;
  private final List<Batch> kept = new ArrayList<>();
  private long bytes;

  public Returning(Statement.Insert insert, Table table) {
    positions = Column.positions(table.columns(), insert.returning());
    columns = positions.stream().map(table.columns()::get).toList();
  }

  public List<Column> columns() {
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

  List<Batch> rows() {
    return kept;
  }
}
