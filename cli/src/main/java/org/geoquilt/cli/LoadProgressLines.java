package org.geoquilt.cli;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.geoquilt.client.load.LoadProgress;

/** Shows a bulk load on standard error: a line for each event, and its counts as they change. */
final class LoadProgressLines implements AutoCloseable {
  private static final Duration ON_A_TERMINAL = Duration.ofMillis(250);
  private static final Duration IN_A_LOG = Duration.ofSeconds(5);
  private static final String ERASE_LINE = "\r\033[K";

  private final boolean watched = RowBar.isWatched();
  private final long started = System.nanoTime();
  private final LoadProgress progress = new LoadProgress(news -> show(news, true));
  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private String shown = "";

  LoadProgressLines() {
    long millis = (watched ? ON_A_TERMINAL : IN_A_LOG).toMillis();
    var _ =
        clock.scheduleWithFixedDelay(
            () -> show(progress.line(), !watched), millis, millis, TimeUnit.MILLISECONDS);
  }

  LoadProgress progress() {
    return progress;
  }

  private synchronized void show(String text, boolean stays) {
    if (!text.equals(shown)) {
      shown = text;
      double seconds = (System.nanoTime() - started) / 1e9;
      String line = String.format(Locale.ROOT, "%8.1f s  %s", seconds, text);
      System.err.print((watched ? ERASE_LINE : "") + line + (stays ? "\n" : ""));
    }
  }

  @Override
  public void close() {
    clock.close();
    System.err.print(watched ? ERASE_LINE : "");
  }
}
