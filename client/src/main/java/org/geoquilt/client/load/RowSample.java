package org.geoquilt.client.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ParsedRows;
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

  /** Of so many rows, those that were drawn, each with a chance of one in {@code factor}. */
  private record Drawn(int seen, long factor, List<String[]> rows) {}

  void read(InputFile file, RowFitter fitter) {
    ParallelRowReader.read(
        file,
        new ParallelRowReader.Stages<Drawn>() {
          @Override
          public void heading(Heading heading) {
            fitter.heading(heading);
          }

          @Override
          public Function<ParsedRows, Drawn> task() {
            long known = factor;
            SplittableRandom own = random.split();
            return batch -> draw(batch.rows(), known, own, fitter);
          }

          @Override
          public void accept(Drawn drawn) {
            seen += drawn.seen;
            read.accept(drawn.seen);
            for (String[] row : drawn.rows) {
              if (random.nextLong(factor / drawn.factor) == 0) {
                keep(row);
              }
            }
          }
        });
  }

  private static Drawn draw(
      List<InputRow> batch, long factor, SplittableRandom random, RowFitter fitter) {
    List<String[]> drawn = new ArrayList<>();
    for (int row = 0; row < batch.size(); row++) {
      try {
        if (random.nextLong(factor) == 0) {
          drawn.add(fitter.fit(batch.get(row)));
        }
      } catch (SqlException _) {
        // It is reported when it is sent.
      }
    }
    return new Drawn(batch.size(), factor, drawn);
  }

  private void keep(String[] row) {
    rows.add(row);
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
