package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.junit.jupiter.api.Test;

class CopyPipelineTest {
  private static final CopyOptions TEXT =
      new CopyOptions(
          CopyOptions.Format.TEXT,
          false,
          '\t',
          "\\N",
          '"',
          '"',
          List.of(),
          List.of(),
          List.of(),
          UTF_8);
  private static final CopyOptions CSV =
      new CopyOptions(
          CopyOptions.Format.CSV, true, ',', "", '"', '"', List.of(), List.of(), List.of(), UTF_8);

  /** A reader that gets one byte at a time never has a further line to move in bulk. */
  @Test
  void testLinesThatAreMovedInBulkGiveTheSameRowsAndErrors() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> ends = List.of("\n", "\r\n", "\r");
    List<String> odd =
        List.of("\\.", "\\N", "\"a\nb\"", "\"", "\\\n", "\r", "\n", "", "x\t,", "\\");
    for (int trial = 0; trial < 600; trial++) {
      String end = ends.get(random.nextInt(ends.size()));
      int lines = trial % 100 == 0 ? 3 * Batch.TARGET_ROWS : random.nextInt(30);
      StringBuilder text = new StringBuilder();
      for (int line = 0; line < lines; line++) {
        boolean isOdd = random.nextInt(lines) == 0;
        text.append(isOdd ? odd.get(random.nextInt(odd.size())) : "a".repeat(random.nextInt(20)));
        text.append(line + 1 < lines || random.nextBoolean() ? end : "");
      }
      CopyOptions options = random.nextBoolean() ? TEXT : CSV;
      byte[] bytes = text.toString().getBytes(UTF_8);

      assertThat(read(bytes, options, Integer.MAX_VALUE)).isEqualTo(read(bytes, options, 1));
    }
  }

  private static List<Object> read(byte[] text, CopyOptions options, int bytesAtOnce) {
    ByteArrayInputStream input =
        new ByteArrayInputStream(text) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            return super.read(into, offset, Math.min(length, bytesAtOnce));
          }
        };
    List<Object> seen = new ArrayList<>();
    try (BatchSource rows =
        new CopyReader("t", List.of(new Column("a", Type.TEXT)), List.of(), options)
            .read(input, Runnable::run)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.size(); row++) {
          seen.add(batch.column(0).get(row));
        }
      }
    } catch (SqlException e) {
      seen.add(e.getMessage() + e.context());
    }
    return seen;
  }

  @Test
  void testReadsNothingAheadWithoutRoom() {
    byte[] text = ("a".repeat(99) + "\n").repeat(10 * Batch.TARGET_ROWS).getBytes(UTF_8);
    ByteArrayInputStream input = new ByteArrayInputStream(text);
    Executor slowParsers =
        CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Thread::startVirtualThread);
    CopyReader reader = new CopyReader("t", List.of(new Column("a", Type.TEXT)), List.of(), TEXT);

    Batch first = ((CopyPipeline) reader.read(input, slowParsers)).next(() -> false);

    assertThat(first.size()).isEqualTo(Batch.TARGET_ROWS);
    assertThat(input.available()).isGreaterThan(text.length * 8 / 10);
  }
}
