package org.geoquilt.client.load;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.RowVisitor;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;

/** Sends the good rows of some files. */
record RowSender(TargetTable target, List<Column> columns, BadRows bad, Runnable onRow) {
  /** How many rows the gateway took. */
  long send(FileLoad load, List<InputFile> files, ColumnNaming naming)
      throws IOException, SQLException {
    CsvCopy copy = new CsvCopy(target, columns);
    for (InputFile file : files) {
      file.read(visitor(file, new RowFitter(load, file, columns, naming), copy));
    }
    return copy.end();
  }

  /** Sends rows that have been fitted already. */
  static void send(TargetTable target, List<Column> columns, List<String[]> rows)
      throws IOException, SQLException {
    CsvCopy copy = new CsvCopy(target, columns);
    rows.forEach(copy::write);
    copy.end();
  }

  private RowVisitor visitor(InputFile file, RowFitter fitter, CsvCopy copy) {
    return new RowVisitor() {
      @Override
      public void heading(Heading heading) {
        fitter.heading(heading);
        copy.fill(fitter.filled());
      }

      @Override
      public void row(InputRow row) {
        onRow.run();
        try {
          copy.write(fitter.fit(row));
        } catch (SqlException e) {
          bad.add(file.path(), row, e);
        }
      }
    };
  }
}
