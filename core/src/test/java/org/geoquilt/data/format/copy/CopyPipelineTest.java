package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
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

  @Test
  void testReadsNothingAheadWithoutRoom() {
    byte[] text = ("a".repeat(99) + "\n").repeat(10 * Batch.TARGET_ROWS).getBytes(UTF_8);
    ByteArrayInputStream input = new ByteArrayInputStream(text);
    Executor slowParsers = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);
    CopyReader reader = new CopyReader("t", List.of(new Column("a", Type.TEXT)), List.of(), TEXT);

    Batch first = ((CopyPipeline) reader.read(input, slowParsers)).next(() -> false);

    assertThat(first.size()).isEqualTo(Batch.TARGET_ROWS);
    assertThat(input.available()).isGreaterThan(text.length * 8 / 10);
  }
}
