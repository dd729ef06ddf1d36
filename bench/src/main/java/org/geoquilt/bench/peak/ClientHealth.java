package org.geoquilt.bench.peak;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.geoquilt.bench.mix.ClientPauses;

/**
 * A hiccup meter: tells whether the client or its link, and not the server, made requests wait. A
 * thread naps, and notes how late it wakes. It also reads the TCP counters of the whole machine,
 * where Linux has them.
 */
final class ClientHealth implements AutoCloseable {
  private static final Duration NAP = Duration.ofMillis(20);
  private static final int NAPS_PER_READING = 50;
  private static final List<Path> COUNTER_FILES =
      List.of(Path.of("/proc/net/snmp"), Path.of("/proc/net/netstat"));

  private static final String SENT = "OutSegs";
  private static final String SENT_AGAIN = "RetransSegs";
  private static final String TIMEOUTS = "TCPTimeouts";

  /** A segment that follows a lost one arrives out of order. Only its sender counts the repair. */
  private static final String OUT_OF_ORDER = "TCPOFOQueue";

  private final RunClock clock;
  private final ClientPauses pausesAtStart = ClientPauses.read();
  private final double cpuAtStart = cpuSeconds();
  private final Map<String, Long> countersAtStart = readCounters();
  private final Map<Integer, Long> lossesBySpan = new ConcurrentSkipListMap<>();
  private final Thread watcher = Thread.ofPlatform().daemon().unstarted(this::watch);
  private volatile long longestStallNanos;

  private ClientHealth(RunClock clock) {
    this.clock = clock;
  }

  static ClientHealth start(RunClock clock) {
    ClientHealth health = new ClientHealth(clock);
    health.watcher.start();
    return health;
  }

  private void watch() {
    long losses = losses(countersAtStart);
    long last = System.nanoTime();
    try {
      for (int naps = 1; ; naps++) {
        Thread.sleep(NAP);
        // This allocates, so it also meets the stalls that a collector does not report as pauses.
        if (naps % NAPS_PER_READING == 0) {
          long before = losses;
          losses = losses(readCounters());
          if (losses > before) {
            int span = (int) clock.now() / WaitTable.SPAN_SECONDS * WaitTable.SPAN_SECONDS;
            lossesBySpan.merge(span, losses - before, Long::sum);
          }
        }
        long now = System.nanoTime();
        longestStallNanos = Math.max(longestStallNanos, now - last - NAP.toNanos());
        last = now;
      }
    } catch (InterruptedException e) {
      // The run is over.
    }
  }

  private static long losses(Map<String, Long> counters) {
    return counters.getOrDefault(SENT_AGAIN, 0L) + counters.getOrDefault(OUT_OF_ORDER, 0L);
  }

  private static Map<String, Long> readCounters() {
    List<String> lines = new ArrayList<>();
    try {
      for (Path file : COUNTER_FILES) {
        lines.addAll(Files.readAllLines(file));
      }
    } catch (IOException _) {
      return Map.of();
    }
    return parseCounters(lines);
  }

  /** Linux gives each protocol a line of names and then a line of values. */
  static Map<String, Long> parseCounters(List<String> lines) {
    Map<String, Long> counters = new HashMap<>();
    for (int line = 0; line + 1 < lines.size(); line += 2) {
      if (lines.get(line).startsWith("Tcp")) {
        List<String> names = Splitter.on(' ').splitToList(lines.get(line));
        List<String> values = Splitter.on(' ').splitToList(lines.get(line + 1));
        for (int field = 1; field < names.size(); field++) {
          counters.put(names.get(field), Long.parseLong(values.get(field)));
        }
      }
    }
    return counters;
  }

  private static double cpuSeconds() {
    return RunClock.seconds(
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO));
  }

  /** Prints what it has seen since the start of the run. */
  void print(PrintStream out) {
    out.printf(
        Locale.ROOT,
        "%s; it used %.2f cores, and stood still for at most %.2f s%n",
        ClientPauses.read().describeSince(pausesAtStart),
        (cpuSeconds() - cpuAtStart) / clock.now(),
        longestStallNanos / 1e9);
    Map<String, Long> counters = new HashMap<>(readCounters());
    if (counters.isEmpty()) {
      out.println("its machine has no counters of TCP");
      return;
    }
    counters.replaceAll((name, value) -> value - countersAtStart.getOrDefault(name, 0L));
    out.printf(
        "its machine sent %d TCP segments and retransmitted %d, had %d timeouts, and got %d out of order%n",
        counters.get(SENT),
        counters.get(SENT_AGAIN),
        counters.get(TIMEOUTS),
        counters.get(OUT_OF_ORDER));
    if (!lossesBySpan.isEmpty()) {
      out.println("retransmitted or out of order, from each second on: " + lossesBySpan);
    }
  }

  @Override
  public void close() {
    watcher.interrupt();
  }
}
