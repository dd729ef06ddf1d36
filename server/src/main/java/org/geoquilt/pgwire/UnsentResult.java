package org.geoquilt.pgwire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.session.dml.ChangeResult;

/**
 * The result of a change of rows, while it is the last thing in the write buffer. If the commit has
 * to run the statement again, the new result can still take its place.
 */
final class UnsentResult {
  private final MessageWriter writer;
  private final MessageWriter.Position start;
  private final List<Column> columns;
  private final FormatCodes formats;
  private final long maxRows;

  /** Whether the tag is written before the commit, as in the extended protocol. */
  private final boolean hasTag;

  private String newTag;

  /** It must be made just before the first row, or the tag, is written. */
  UnsentResult(
      MessageWriter writer,
      List<Column> columns,
      FormatCodes formats,
      long maxRows,
      boolean hasTag) {
    this.hasTag = hasTag;
    this.writer = writer;
    this.start = writer.position();
    this.columns = columns;
    this.formats = formats;
    this.maxRows = maxRows;
  }

  /** Writes another result in place of this one, unless it is too late for that. */
  boolean replace(ChangeResult other) {
    long rows = columns.isEmpty() ? 0 : other.count();
    if (!other.columns().equals(columns) || rows > maxRows || !writer.rewindTo(start)) {
      return false;
    }
    try {
      for (Batch batch : other.rows()) {
        writer.rows(batch, columns, formats);
      }
    } catch (IOException broken) {
      throw new UncheckedIOException(broken);
    }
    newTag = other.tag();
    if (hasTag) {
      writer.endExecution(rows == maxRows ? null : newTag);
    }
    return true;
  }

  /** Returns the tag of the result that has replaced this one, if any has. */
  Optional<String> newTag() {
    return Optional.ofNullable(newTag);
  }
}
