package org.geoquilt.bench.timeline;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import jdk.jfr.ValueDescriptor;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.geoquilt.bench.timeline.QueryTimeline.Attempt;

/**
 * Prints the phases of the typical and of the slowest queries and writes, and those of other
 * events.
 */
public final class TimeReport {
  private static final String PREFIX = "org.geoquilt.";
  private static final int KIND_CHARACTERS = 28;
  private static final int LEAST_OF_A_KIND = 10;
  private static final int NAMED_WORKERS = 6;

  /** A query with so many tasks is wide. */
  private static final int WIDE = 8;

  private final Map<Long, List<Attempt>> answered = new HashMap<>();
  private final Map<Long, Integer> givenUp = new HashMap<>();
  private final List<Ended> ended = new ArrayList<>();
  private final Map<String, List<Double>> otherFields = new TreeMap<>();
  private final WriteBands writes = new WriteBands();
  private final PrintStream out;

  private record Ended(long id, String kind, double elapsed, double cpu, double gatewayCpu) {}

  public TimeReport(PrintStream out) {
    this.out = out;
  }

  /** Takes in what happened between two moments. A file's events are not in the order of time. */
  public void read(Path recording, Instant from, Instant to) throws IOException {
    try (RecordingFile file = new RecordingFile(recording)) {
      while (file.hasMoreEvents()) {
        RecordedEvent event = file.readEvent();
        String name = event.getEventType().getName();
        Instant time = event.getEndTime();
        // The tasks of a query that ended in time may have been answered a little earlier.
        if (name.equals(PREFIX + "Attempt")) {
          if (time.isAfter(from.minusSeconds(30)) && time.isBefore(to)) {
            addAttempt(event);
          }
        } else if (name.startsWith(PREFIX) && time.isAfter(from) && time.isBefore(to)) {
          add(name.substring(PREFIX.length()), event);
        }
      }
    }
  }

  private void addAttempt(RecordedEvent event) {
    long query = event.getLong("query");
    if (event.getLong("answered") == 0) {
      givenUp.merge(query, 1, Integer::sum);
      return;
    }
    double queued = millis(event, "queued");
    double cpu = millis(event, "cpu");
    answered
        .computeIfAbsent(query, _ -> new ArrayList<>())
        .add(
            new Attempt(
                event.getString("worker").intern(),
                millis(event, "sent"),
                millis(event, "answered"),
                queued,
                cpu,
                millis(event, "resident") - queued - cpu,
                event.getInt("delegated")));
  }

  private void add(String name, RecordedEvent event) {
    if (name.equals("Write")) {
      writes.add(kindOf(event), event);
      return;
    } else if (name.equals("Query")) {
      ended.add(
          new Ended(
              event.getLong("query"),
              kindOf(event),
              millis(event, "elapsed"),
              millis(event, "workersCpu"),
              millis(event, "gatewayCpu")));
      return;
    }
    for (ValueDescriptor field : event.getFields()) {
      if (!List.of("startTime", "duration").contains(field.getName())
          && event.getValue(field.getName()) instanceof Number value) {
        otherFields
            .computeIfAbsent(name + "." + field.getName(), _ -> new ArrayList<>())
            .add(value.doubleValue());
      }
    }
  }

  private static String kindOf(RecordedEvent event) {
    String text = event.getString("sql").replaceAll("[-\\d]+", "").replaceAll("\\s+", " ").trim();
    return text.substring(0, Math.min(text.length(), KIND_CHARACTERS));
  }

  private static double millis(RecordedEvent event, String field) {
    return event.getLong(field) / 1e3;
  }

  public void print() {
    Map<String, List<QueryTimeline>> kinds = new TreeMap<>();
    for (Ended query : ended) {
      if (answered.containsKey(query.id)) {
        QueryTimeline timeline =
            QueryTimeline.of(
                query.elapsed,
                answered.get(query.id),
                givenUp.getOrDefault(query.id, 0),
                query.cpu,
                query.gatewayCpu);
        for (String kind : List.of(query.kind, timeline.tasks() < WIDE ? "(narrow)" : "(wide)")) {
          kinds.computeIfAbsent(kind, _ -> new ArrayList<>()).add(timeline);
        }
      }
    }
    out.println(
        "kind, band, count | ms: first sent, half, 90%, last, end | tasks, given up, workers' CPU,"
            + " gateway's | a task up to 90%: transit, queued, CPU, stalled, delegated"
            + " | the last task: sent, and the same");
    kinds.forEach(this::printKind);
    writes.print(out);
    otherFields.forEach(this::printField);
  }

  private void printKind(String kind, List<QueryTimeline> all) {
    if (all.size() < LEAST_OF_A_KIND) {
      return;
    }
    all.sort(Comparator.comparingDouble(QueryTimeline::elapsed));
    printBand(kind, "typical", all.size(), Quantiles.between(all, 0.4, 0.6));
    printBand(kind, "worst1%", all.size(), Quantiles.between(all, 0.99, 1));
    if (kind.startsWith("(")) {
      out.println("  last in all: " + commonestLast(all));
      out.println("  last in the slowest 5%: " + commonestLast(Quantiles.between(all, 0.95, 1)));
    }
  }

  private void printBand(String kind, String name, int count, List<QueryTimeline> band) {
    Function<ToDoubleFunction<QueryTimeline>, Double> mean =
        measure -> Quantiles.mean(band, measure);
    Attempt last = Attempt.meanOf(band.stream().map(QueryTimeline::last).toList());
    out.printf(
        "%-28s %s %5d | %.0f %.0f %.0f %.0f %.0f | %.0f %.1f %.0f %.1f | %s | %.0f %s%n",
        kind,
        name,
        count,
        mean.apply(QueryTimeline::firstSent),
        mean.apply(QueryTimeline::half),
        mean.apply(QueryTimeline::most),
        last.answered(),
        mean.apply(QueryTimeline::elapsed),
        mean.apply(QueryTimeline::tasks),
        mean.apply(QueryTimeline::givenUp),
        mean.apply(QueryTimeline::workersCpu),
        mean.apply(QueryTimeline::gatewayCpu),
        parts(Attempt.meanOf(band.stream().map(QueryTimeline::usual).toList())),
        last.sent(),
        parts(last));
  }

  private static String parts(Attempt task) {
    return "%.1f %.1f %.1f %.1f %.2f"
        .formatted(task.transit(), task.queued(), task.cpu(), task.stalled(), task.delegated());
  }

  private static List<String> commonestLast(List<QueryTimeline> queries) {
    return queries.stream()
        .collect(groupingBy(query -> query.last().worker(), counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(NAMED_WORKERS)
        .map(each -> "%s %.0f%%".formatted(each.getKey(), 100.0 * each.getValue() / queries.size()))
        .toList();
  }

  private void printField(String name, List<Double> values) {
    values.sort(null);
    out.printf(
        "%-36s %6d | p50 %.1f, p90 %.1f, p99 %.1f, most %.1f%n",
        name,
        values.size(),
        values.get(Quantiles.rank(values.size(), 0.5)),
        values.get(Quantiles.rank(values.size(), 0.9)),
        values.get(Quantiles.rank(values.size(), 0.99)),
        values.getLast());
  }
}
