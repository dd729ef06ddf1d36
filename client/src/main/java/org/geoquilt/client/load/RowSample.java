package org.geoquilt.client.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.RowVisitor;
import org.geoquilt.error.SqlException;

/**
 * Bernoulli sampling: keeps each row of some files with the same chance, which is halved whenever
 * too many are kept. Bad rows are passed over; they are dealt with when they are sent.
 */
final class RowSample {
  /** About what a string takes beside its characters. */
  private static final int BYTES_FOR_EACH_VALUE = 48;

  private final int wanted;
  private final long mostBytes;
  private final LongConsumer read;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String[]> rows = new ArrayList<>();
  private long factor = 1;
  private long bytes;
  private long seen;

  /** It ends with up to twice the rows wanted. */
  RowSample(int wanted, long mostBytes, LongConsumer read) {
    this.wanted = wanted;
    this.mostBytes = mostBytes;
    this.read = read;
  }

  void read(InputFile file, RowFitter fitter) {
    file.read(
        new RowVisitor() {
          @Override
          public void heading(Heading heading) {
            fitter.heading(heading);
          }

          @Override
          public void row(InputRow row) {
            seen++;
            read.accept(1);
            if (random.nextLong(factor) == 0) {
              keep(row, fitter);
            }
          }
        });
  }

  private void keep(InputRow row, RowFitter fitter) {
    try {
      rows.add(fitter.fit(row));
    } catch (SqlException _) {
      return;
    }
    bytes += bytes(rows.getLast());
    while (rows.size() > 2L * wanted || bytes > mostBytes) {
      factor *= 2;
      rows.removeIf(_ -> random.nextBoolean());
      bytes = rows.stream().mapToLong(RowSample::bytes).sum();
    }
  }

  private static long bytes(String[] row) {
    return Arrays.stream(row)
        .mapToLong(value -> value == null ? 0 : BYTES_FOR_EACH_VALUE + value.length())
        .sum();
  }

  List<String[]> rows() {
    return rows;
  }

  /** For how many rows each one that was kept stands. */
  long factor() {
    return factor;
  }

  long seen() {
    return seen;
  }
}
