package org.geoquilt.bench.peak;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The waits of one machine of a run, as a file. Percentiles cannot be added up, so the table of the
 * whole run is made from every request of every machine.
 *
 * <pre>
 * file    = "waits" machine machines length start, newline, { request, newline }, "waits"
 * request = class due answered failed sentAgain
 * </pre>
 *
 * @param length of the timed part, in seconds
 */
public record WaitRecord(
    int machine, int machines, double length, Instant start, List<Entry> entries) {
  private static final String MAGIC = "waits";

  /** Machines that began further apart than this did not offer their load together. */
  private static final Duration MOST_SPREAD = Duration.ofSeconds(2);

  /**
   * One request. Its times are seconds of the run, and one without an answer has an endless one.
   */
  record Entry(
      RequestClass kind, double due, double answeredAt, boolean failed, boolean wasSentAgain) {}

  void write(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("%s %s %s %s %s".formatted(MAGIC, machine, machines, length, start));
    for (Entry each : entries) {
      lines.add(
          "%s %s %s %s %s"
              .formatted(each.kind, each.due, each.answeredAt, each.failed, each.wasSentAgain));
    }
    lines.add(MAGIC);
    Files.write(file, lines);
  }

  private static WaitRecord read(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    try {
      List<String> header = fields(lines.isEmpty() ? "" : lines.getFirst());
      if (!header.getFirst().equals(MAGIC) || !lines.getLast().equals(MAGIC)) {
        throw new IllegalArgumentException("it lacks its first or last line");
      }
      return new WaitRecord(
          Integer.parseInt(header.get(1)),
          Integer.parseInt(header.get(2)),
          Double.parseDouble(header.get(3)),
          Instant.parse(header.get(4)),
          lines.subList(1, lines.size() - 1).stream().map(WaitRecord::parseEntry).toList());
    } catch (IllegalArgumentException | DateTimeParseException e) {
      throw new IllegalArgumentException(
          file + " is no whole file of --save-waits: " + e.getMessage(), e);
    }
  }

  private static Entry parseEntry(String line) {
    List<String> fields = fields(line);
    return new Entry(
        RequestClass.valueOf(fields.get(0)),
        Double.parseDouble(fields.get(1)),
        Double.parseDouble(fields.get(2)),
        Boolean.parseBoolean(fields.get(3)),
        Boolean.parseBoolean(fields.get(4)));
  }

  private static List<String> fields(String line) {
    List<String> fields = Splitter.on(' ').splitToList(line);
    if (fields.size() != 5) {
      throw new IllegalArgumentException("a line does not have five fields");
    }
    return fields;
  }

  /**
   * Prints one table for the files of all machines of a run.
   *
   * @param from the second at which the first minute begins; earlier requests are left out
   * @return whether the machines began together
   */
  public static boolean printAll(List<Path> files, double from, PrintStream out)
      throws IOException {
    List<WaitRecord> records = new ArrayList<>();
    for (Path file : files) {
      records.add(read(file));
    }
    requireOneRun(records);
    double length = records.getFirst().length;
    if (!(from >= 0 && from < length)) {
      throw new IllegalArgumentException("--from must be from 0 to below " + length);
    }
    WaitTable table = new WaitTable(length - from, out);
    records.stream()
        .flatMap(record -> record.entries.stream())
        .filter(entry -> entry.due >= from)
        .forEach(entry -> table.add(entry, from));
    table.print();
    List<Instant> starts = records.stream().map(WaitRecord::start).sorted().toList();
    Duration spread = Duration.between(starts.getFirst(), starts.getLast());
    boolean together = spread.compareTo(MOST_SPREAD) <= 0;
    out.printf(
        "The machines began at %s, within %d ms%s%n",
        starts.getFirst(), spread.toMillis(), together ? "." : ", which is NOT TOGETHER.");
    out.println("PEAK " + table.summary());
    return together;
  }

  private static void requireOneRun(List<WaitRecord> records) {
    records.sort(Comparator.comparingInt(WaitRecord::machine));
    WaitRecord first = records.getFirst();
    List<Integer> given = records.stream().map(WaitRecord::machine).toList();
    if (records.stream().anyMatch(r -> r.machines != first.machines || r.length != first.length)) {
      throw new IllegalArgumentException("the files are of different runs");
    } else if (!given.equals(IntStream.rangeClosed(1, first.machines).boxed().toList())) {
      throw new IllegalArgumentException(
          "the run had %d machines, and these are the files of %s"
              .formatted(first.machines, given));
    }
  }
}
