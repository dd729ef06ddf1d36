package org.geoquilt.node.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

class AsyncLogTest {
  @Test
  void aLogThatHangsStopsNobodyAndSaysWhatItLost() throws InterruptedException {
    Semaphore disk = new Semaphore(0);
    ByteArrayOutputStream written =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            disk.acquireUninterruptibly();
            disk.release();
          }
        };
    AsyncLog log = new AsyncLog(new PrintStream(written, false, UTF_8));
    PrintStream err = new PrintStream(log, true, UTF_8);
    err.println("first");
    TestCluster.await(() -> written.size() > 0);
    err.print("x".repeat(2 * AsyncLog.QUEUE_BYTES));
    disk.release();
    log.awaitWritten(Duration.ofDays(1));
    assertThat(written.toString(UTF_8))
        .startsWith("first")
        .endsWith(" bytes of the log were dropped here\n");
  }
}
