package org.geoquilt.data.format.copy;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;

/**
 * Rows of COPY TO as whole CopyData messages, ready for the client's socket. Each message has one
 * row, as the protocol promises, or else one block of columns.
 *
 * @param length how many of the bytes they take
 */
@SuppressWarnings("ArrayRecordComponent")
public record CopyData(long rows, int length, byte[] bytes) {
  public static final char MESSAGE_TYPE = 'd';

  /** The columns of a batch in which each row is one of these. */
  public static final ImmutableList<Type> TYPES =
      ImmutableList.of(Type.BIGINT, Type.INTEGER, Type.BYTEA);

  public static CopyData of(Batch batch, int row) {
    return new CopyData(
        (Long) batch.column(0).get(row),
        Math.toIntExact((Long) batch.column(1).get(row)),
        (byte[]) batch.column(2).get(row));
  }

  Batch asRow() {
    return Batch.ofRows(TYPES, List.<Object[]>of(new Object[] {rows, (long) length, bytes}));
  }
}
