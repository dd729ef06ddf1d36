package org.geoquilt.data.format.copy;

import java.util.List;
import org.geoquilt.error.SqlException;

/** Cuts text into batches of lines. The last is parsed at once, and so is all of a small COPY. */
final class LineCutter implements CopyPipeline.Cutter {
  private final CopyReader reader;
  private final LineReader lines;
  private int expectedBytes;
  private int expectedLines;

  LineCutter(CopyReader reader, LineReader lines) {
    this.reader = reader;
    this.lines = lines;
  }

  @Override
  public boolean cut(CopyPipeline pipeline) {
    LineBatch batch = new LineBatch(expectedBytes, expectedLines);
    try {
      while (reader.advance(lines)) {
        if (lines.length() >= CopyPipeline.MAX_PENDING_BYTES) {
          parse(batch, pipeline, false);
          parse(LineBatch.viewOf(lines), pipeline, true);
          return true;
        }
        batch.add(lines);
        lines.movePlainLinesTo(batch);
        if (batch.isFull()) {
          expectedBytes = batch.length() + batch.length() / 16;
          expectedLines = batch.size();
          parse(batch, pipeline, false);
          return true;
        }
      }
    } catch (SqlException failure) {
      parse(batch, pipeline, true);
      throw failure;
    }
    parse(batch, pipeline, true);
    return false;
  }

  private void parse(LineBatch batch, CopyPipeline pipeline, boolean here) {
    if (batch.size() > 0) {
      // Each line counts as a few bytes more, so that a run of empty ones is bounded too.
      int bytes = batch.length() + Long.BYTES * batch.size();
      pipeline.parse(() -> List.of(reader.parse(batch)), bytes, here);
    }
  }
}
