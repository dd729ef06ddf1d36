package org.geoquilt.cli;

import java.io.Console;
import java.util.Locale;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.geoquilt.client.RowCounter;

/** Shows progress on standard error, unless the command is run by a script. */
final class RowBar implements RowCounter, AutoCloseable {
  private static final int WIDTH = 90;
  private static final int UPDATE_MILLIS = 200;

  private ProgressBar bar;

  static ProgressBar start(String task, long total) {
    return new ProgressBarBuilder()
        .setTaskName("%-10s".formatted(task))
        .setInitialMax(total)
        .setStyle(ProgressBarStyle.ASCII)
        .setMaxRenderedLength(WIDTH)
        .setUpdateIntervalMillis(UPDATE_MILLIS)
        .build();
  }

  static String rows(long count) {
    return String.format(Locale.ROOT, "%,d %s", count, count == 1 ? "row" : "rows");
  }

  @SuppressWarnings("SystemConsoleNull") // In JDK 25 it is null again when there is no terminal.
  static boolean isWatched() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  @Override
  public void begin(String task, long rows) {
    close();
    bar = isWatched() ? start(task, rows) : null;
  }

  @Override
  public void row() {
    add(1);
  }

  @Override
  public void add(long count) {
    if (bar != null) {
      bar.stepBy(count);
    }
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
