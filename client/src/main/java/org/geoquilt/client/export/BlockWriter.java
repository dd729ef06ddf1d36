package org.geoquilt.client.export;

import java.io.IOException;
import org.geoquilt.data.format.columns.ColumnBlock;

/** Writes blocks of rows to a stream, which it does not close. */
interface BlockWriter {
  void write(ColumnBlock block) throws IOException;

  /** Says that no rows follow, so that it holds none. */
  default void endRows() throws IOException {}

  /**
   * Completes the output, whose end may describe the shapes. All files of the export must have
   * their rows.
   */
  void finish() throws IOException;

  /** Whether a load would take some row for an empty one, unless it has a {@link NullRowMark}. */
  default boolean needsNullRowMark() {
    return false;
  }
}
