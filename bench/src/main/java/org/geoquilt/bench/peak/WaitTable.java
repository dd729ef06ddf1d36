package org.geoquilt.bench.peak;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.geoquilt.bench.mix.Latencies;

/**
 * The waits of all requests, by class and by the minute in which each was due. A request that
 * failed, or has not been answered, has waited for ever. Thread-safe.
 */
final class WaitTable {
  private static final double FOR_EVER = Double.POSITIVE_INFINITY;
  private static final String ROW = "%6s  %-10s %7s %7s %10s %8s %8s %8s %8s %7s  %s%n";

  /** The texts of so many errors are printed for each class of request and SQLSTATE. */
  private static final int ERRORS_PRINTED = 3;

  /**
   * A fault is short beside a minute, so the longest waits are printed for spans of this length.
   */
  static final int SPAN_SECONDS = 5;

  /** One request. */
  final class Wait {
    private final RequestClass kind;
    private final double due;
    private volatile double answeredAt = FOR_EVER;
    private volatile boolean failed;
    private volatile boolean wasSentAgain;

    private Wait(RequestClass kind, double due) {
      this.kind = kind;
      this.due = due;
    }

    void answered(double time) {
      if (!closed) {
        answeredAt = time;
      }
    }

    /** An error is listed even if its request is sent again, but only a last one is a miss. */
    void failed(SQLException error, boolean isSentAgain) {
      if (!closed) {
        failed = !isSentAgain;
        if (isSentAgain) {
          wasSentAgain = true;
        }
        String cause = kind.label() + " " + error.getSQLState();
        if (errors.add(cause, 1) < ERRORS_PRINTED) {
          out.printf(Locale.ROOT, "FAILED %s, due at %.1f s: %s%n", cause, due, error.getMessage());
        }
      }
    }

    private double seconds() {
      return answeredAt - due;
    }

    private boolean isOnTime() {
      return seconds() <= kind.target;
    }

    private boolean isUnanswered() {
      return !failed && answeredAt == FOR_EVER;
    }
  }

  private final double length;
  private final PrintStream out;
  private final List<Wait> waits = new ArrayList<>();
  private final Multiset<String> errors = ConcurrentHashMultiset.create();
  private volatile boolean closed;

  WaitTable(double length, PrintStream out) {
    this.length = length;
    this.out = out;
  }

  /** Notes a request, which is a miss until it is answered. */
  synchronized Wait expect(RequestClass kind, double due) {
    Wait wait = new Wait(kind, due);
    waits.add(wait);
    return wait;
  }

  /** Adds a request of a run that has ended, as if that had begun so many seconds later. */
  void add(WaitRecord.Entry entry, double later) {
    Wait wait = expect(entry.kind(), entry.due() - later);
    wait.answeredAt = entry.answeredAt() - later;
    wait.failed = entry.failed();
    wait.wasSentAgain = entry.wasSentAgain();
  }

  synchronized List<WaitRecord.Entry> entries() {
    return waits.stream()
        .map(w -> new WaitRecord.Entry(w.kind, w.due, w.answeredAt, w.failed, w.wasSentAgain))
        .toList();
  }

  /** Ends the run: whatever happens to a request from now on is not recorded. */
  void close() {
    closed = true;
  }

  /** Prints a line for each minute and class, and then when each class waited longest. */
  synchronized void print() {
    out.printf(
        ROW,
        "minute",
        "class",
        "due",
        "failed",
        "unanswered",
        "on time",
        "p50",
        "worst",
        "p99",
        "target",
        "");
    for (int minute = 0; 60.0 * minute < length; minute++) {
      for (RequestClass kind : RequestClass.values()) {
        List<Wait> own = byMinute(kind).getOrDefault(minute, List.of());
        if (!own.isEmpty()) {
          printRow(minute, kind, own);
        }
      }
    }
    for (RequestClass kind : RequestClass.values()) {
      printLongestWaits(kind);
    }
    if (!errors.isEmpty()) {
      out.println("errors: " + errors);
    }
  }

  private void printRow(int minute, RequestClass kind, List<Wait> own) {
    double p99 = percentile(own, 0.99);
    out.printf(
        ROW,
        minute + 1,
        kind.label(),
        own.size(),
        count(own, wait -> wait.failed),
        count(own, Wait::isUnanswered),
        percentOnTime(own) + "%",
        format(percentile(own, 0.5)),
        format(percentile(own, 1)),
        format(p99),
        kind.target,
        p99 <= kind.target ? "met" : p99 <= 2 * kind.target ? "within twice" : "MISSED");
  }

  private void printLongestWaits(RequestClass kind) {
    List<String> longest = new ArrayList<>();
    bySpan(kind, SPAN_SECONDS)
        .forEach(
            (span, own) -> longest.add(span * SPAN_SECONDS + "=" + format(percentile(own, 1))));
    if (!longest.isEmpty()) {
      out.printf("longest %s from each second on: %s%n", kind.label(), String.join(" ", longest));
    }
  }

  /** The figures of the summary line. Each p99 is that of its class's worst minute. */
  synchronized String summary() {
    List<String> fields = new ArrayList<>();
    fields.add("queries_per_s=" + rate(RequestClass.VIEWPORT, RequestClass.QUERY));
    fields.add("loads_per_s=" + rate(RequestClass.FEED));
    fields.add("corrections_per_s=" + rate(RequestClass.CORRECTION));
    for (RequestClass kind : RequestClass.values()) {
      double worst =
          byMinute(kind).values().stream()
              .mapToDouble(own -> percentile(own, 0.99))
              .max()
              .orElse(0);
      fields.add(kind.label() + "_p99=" + format(worst));
    }
    fields.add("worst=" + format(percentile(waits, 1)));
    fields.add("on_time_percent=" + percentOnTime(waits));
    fields.add("failed=" + count(waits, wait -> wait.failed));
    fields.add("sent_again=" + count(waits, wait -> wait.wasSentAgain));
    fields.add("unanswered=" + count(waits, Wait::isUnanswered));
    return String.join(" ", fields);
  }

  /** How many were answered in each second of the timed part. */
  private String rate(RequestClass... kinds) {
    List<RequestClass> wanted = Arrays.asList(kinds);
    long answered = count(waits, wait -> wanted.contains(wait.kind) && wait.answeredAt <= length);
    return String.format(Locale.ROOT, "%.1f", answered / length);
  }

  private Map<Integer, List<Wait>> byMinute(RequestClass kind) {
    return bySpan(kind, 60);
  }

  private Map<Integer, List<Wait>> bySpan(RequestClass kind, int seconds) {
    Map<Integer, List<Wait>> spans = new TreeMap<>();
    for (Wait wait : waits) {
      if (wait.kind == kind) {
        spans.computeIfAbsent((int) (wait.due / seconds), _ -> new ArrayList<>()).add(wait);
      }
    }
    return spans;
  }

  private static long count(List<Wait> waits, Predicate<Wait> test) {
    return waits.stream().filter(test).count();
  }

  private static String percentOnTime(List<Wait> waits) {
    long thousandths = waits.isEmpty() ? 1000 : 1000 * count(waits, Wait::isOnTime) / waits.size();
    return thousandths / 10 + "." + thousandths % 10;
  }

  private static double percentile(List<Wait> waits, double share) {
    Latencies latencies = new Latencies();
    waits.forEach(wait -> latencies.add(wait.seconds()));
    return latencies.percentile(share);
  }

  private static String format(double seconds) {
    return seconds == FOR_EVER ? "inf" : String.format(Locale.ROOT, "%.3f", seconds);
  }
}
