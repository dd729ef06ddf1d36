package org.geoquilt.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import me.tongfei.progressbar.ProgressBar;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.client.RowCounter;

/**
 * Shows how far a query has come until its first row arrives, and then may count its rows. It asks
 * on a connection of its own, since the query's is busy.
 */
final class QueryBar implements RowCounter, AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(300);

  private final BenchServer server;
  private final String application;
  private final boolean countsRows;
  private final CountDownLatch answered = new CountDownLatch(1);
  private final RowBar rows = new RowBar();
  private Thread watcher;
  private volatile boolean writing;

  /** No other connection may have the query's application name. */
  QueryBar(BenchServer server, String application, boolean countsRows) {
    this.countsRows = countsRows;
    this.server = server;
    this.application = application;
  }

  @Override
  public void begin(String task, long total) {
    if (total == UNKNOWN_TOTAL) {
      watcher = RowBar.isWatched() ? Thread.startVirtualThread(() -> watch(task)) : null;
    } else {
      startCounting(task, total);
    }
  }

  private void watch(String task) {
    if (Uninterruptibles.awaitUninterruptibly(answered, INTERVAL)) {
      return;
    }
    try (Connection connection = server.open("geoquilt progress");
        PreparedStatement ask =
            connection.prepareStatement(
                "SELECT max(percent) FROM system.progress WHERE application_name = ?");
        ProgressBar bar = RowBar.start(task, 100)) {
      ask.setString(1, application);
      do {
        try (ResultSet percent = ask.executeQuery()) {
          percent.next();
          bar.stepTo(percent.getObject(1) == null ? bar.getCurrent() : percent.getInt(1));
        }
      } while (!Uninterruptibles.awaitUninterruptibly(answered, INTERVAL));
      bar.stepTo(writing ? 100 : bar.getCurrent());
    } catch (SQLException e) {
      System.err.println("No progress can be shown: " + e.getMessage());
    }
  }

  @Override
  public void row() {
    if (!writing) {
      startCounting("Fetching", UNKNOWN_TOTAL);
    }
    rows.row();
  }

  private void startCounting(String task, long total) {
    writing = true;
    stopWatching();
    if (countsRows) {
      rows.begin(task, total);
    }
  }

  private void stopWatching() {
    answered.countDown();
    if (watcher != null) {
      Uninterruptibles.joinUninterruptibly(watcher, INTERVAL.multipliedBy(10));
    }
  }

  @Override
  public void close() {
    stopWatching();
    rows.close();
  }
}
