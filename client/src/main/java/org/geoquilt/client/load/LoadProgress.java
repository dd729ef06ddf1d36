package org.geoquilt.client.load;

import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** How far one machine's part of a {@link BulkLoad} has come. Thread-safe. */
public final class LoadProgress {
  private final Consumer<String> news;
  private final LongAdder rows = new LongAdder();
  private final AtomicInteger unstored = new AtomicInteger();
  private volatile String stage = "starting";
  private volatile long total;

  /** {@code news} hears of each new stage and each retry. */
  public LoadProgress(Consumer<String> news) {
    this.news = news;
  }

  void begin(String next) {
    begin(next, 0, 0);
  }

  /** The rows are 0 if they are not known. */
  void begin(String next, long expectedRows, int shares) {
    if (!next.equals(stage)) {
      rows.reset();
      total = expectedRows;
      unstored.set(shares);
      stage = next;
      news.accept(next);
    }
  }

  void add(long moreRows) {
    rows.add(moreRows);
  }

  void shareStored() {
    unstored.decrementAndGet();
  }

  void retrying(String reason) {
    news.accept("trying again: " + reason.lines().findFirst().orElse(""));
  }

  /** For a person who waits. */
  public String line() {
    long done = rows.sum();
    return stage
        + (done == 0 ? "" : String.format(Locale.ROOT, ": %,d rows", done))
        + (done == 0 || total == 0 ? "" : " (" + Math.min(100, 100 * done / total) + "%)")
        + (unstored.get() == 0 ? "" : "; shares not yet stored: " + unstored.get());
  }
}
