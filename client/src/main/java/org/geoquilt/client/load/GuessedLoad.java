package org.geoquilt.client.load;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ParsedRows;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;

/**
 * Speculation: sends files into a new table whose columns were guessed from their first rows, while
 * the same reading infers the columns from all the rows. At the first row that does not fit the
 * guess it stops sending, and only infers. So it reports no bad row: the second reading does, once
 * the types are certain.
 */
final class GuessedLoad {
  private record Both(SchemaInference.Findings findings, RowSender.Fitted fitted) {}

  private final SchemaInference inference;
  private final RowSender sender;
  private final List<Column> guess;
  private final int srid;
  private boolean holds = true;

  /** The inference has seen only the first rows, and the sender's table has its columns. */
  GuessedLoad(SchemaInference inference, RowSender sender, int srid) {
    this.inference = inference;
    this.sender = sender;
    this.srid = srid;
    guess = inference.columns(srid);
  }

  /** Completes the inference, and returns whether all the rows were sent to the right columns. */
  boolean run(List<InputFile> files) {
    var fields = inference.newFields();
    inference.readAll(files, file -> stages(sender.stages(file)));
    return holds && guess.equals(inference.columns(srid)) && fields.equals(inference.newFields());
  }

  private ParallelRowReader.Stages<Both> stages(
      ParallelRowReader.Stages<RowSender.Fitted> sending) {
    return new ParallelRowReader.Stages<>() {
      @Override
      public void heading(Heading heading) {
        inference.heading(heading);
        attempt(() -> sending.heading(heading));
      }

      @Override
      public Function<ParsedRows, Both> task() {
        var examine = inference.task();
        var fit = holds ? sending.task() : null;
        return rows -> new Both(examine.apply(rows), fit == null ? null : fit.apply(rows));
      }

      @Override
      public void accept(Both both) {
        inference.accept(both.findings);
        // Rows that were set aside may be good ones under other types.
        holds &= both.fitted != null;
        if (holds && !both.fitted.badRows().isEmpty()) {
          holds = guess.equals(inference.columns(srid));
        }
        attempt(() -> sending.accept(both.fitted));
      }

      @Override
      public void unwantedEnd(InputRow row) {
        attempt(() -> sending.unwantedEnd(row));
      }
    };
  }

  /** A failure of the connection or the cluster is none of these, and ends the load. */
  private void attempt(Runnable step) {
    try {
      if (holds) {
        step.run();
      }
    } catch (SqlException | IllegalArgumentException | UncheckedIOException _) {
      holds = false;
    }
  }
}
