package org.geoquilt.bench.timeline;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.PrintStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jdk.jfr.ValueDescriptor;
import jdk.jfr.consumer.RecordedEvent;

/** Prints the steps of the typical write, of the slowest 1% and of the very slowest, by kind. */
final class WriteBands {
  private static final int SLOWEST_LISTED = 3;

  /** A step that took less is left out. */
  private static final double LEAST_MILLIS = 0.5;

  private record Write(Instant began, String retries, Map<String, Double> millis) {
    double elapsed() {
      return millis.get("elapsed");
    }
  }

  private final Map<String, List<Write>> kinds = new TreeMap<>();

  void add(String kind, RecordedEvent event) {
    Map<String, Double> millis = new LinkedHashMap<>();
    for (ValueDescriptor field : event.getFields()) {
      if (event.getValue(field.getName()) instanceof Double value) {
        millis.put(field.getName(), value);
      }
    }
    kinds
        .computeIfAbsent(kind, _ -> new ArrayList<>())
        .add(new Write(event.getStartTime(), event.getString("retries"), millis));
  }

  void print(PrintStream out) {
    if (!kinds.isEmpty()) {
      out.println("write, band, count | ms in all, of CPU, and in each step | retries");
    }
    kinds.forEach(
        (kind, all) -> {
          all.sort(Comparator.comparingDouble(Write::elapsed));
          out.println(line(kind, "typical " + all.size(), Quantiles.between(all, 0.4, 0.6)));
          out.println(line(kind, "worst1% " + all.size(), Quantiles.between(all, 0.99, 1)));
          for (Write write : all.reversed().stream().limit(SLOWEST_LISTED).toList()) {
            out.println(line("", "at " + write.began().getEpochSecond(), List.of(write)));
          }
        });
  }

  private static String line(String kind, String name, List<Write> band) {
    String steps =
        band.getFirst().millis().keySet().stream()
            .map(step -> Map.entry(step, Quantiles.mean(band, write -> write.millis().get(step))))
            .filter(mean -> mean.getValue() >= LEAST_MILLIS)
            .map(mean -> "%s %.0f".formatted(mean.getKey(), mean.getValue()))
            .collect(joining(", "));
    Map<String, Long> retries =
        band.stream()
            .flatMap(write -> Arrays.stream(write.retries().split(" ", -1)))
            .filter(reason -> !reason.isEmpty())
            .collect(groupingBy(reason -> reason, TreeMap::new, counting()));
    return "%-28s %-13s | %s | %s".formatted(kind, name, steps, retries.isEmpty() ? "" : retries);
  }
}
