package org.geoquilt.catalog;

import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;

/**
 * Where a sequence stands, as in PostgreSQL's {@code last_value} and {@code is_called}.
 *
 * @param called whether {@code last} has been given out. If it has not, it is the next number
 */
public record SequencePosition(long last, boolean called) {
  /** The columns of a sequence when it is read like a table. */
  public static final List<Column> COLUMNS =
      List.of(
          new Column("last_value", Type.BIGINT, List.of(), true),
          new Column("log_cnt", Type.BIGINT, List.of(), true),
          new Column("is_called", Type.BOOLEAN, List.of(), true));

  /** Its values for {@link #COLUMNS}. No numbers are logged ahead here. */
  public Batch row() {
    return Batch.ofRows(
        COLUMNS.stream().map(Column::type).toList(),
        List.<Object[]>of(new Object[] {last, 0L, called ? 1L : 0L}));
  }
}
