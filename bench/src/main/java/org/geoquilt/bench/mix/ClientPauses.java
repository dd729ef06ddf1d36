package org.geoquilt.bench.mix;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/**
 * How long the garbage collector has stopped this client. Its pauses count in the waits that it
 * measures.
 */
public record ClientPauses(long millis) {
  public static ClientPauses read() {
    return new ClientPauses(
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            // A concurrent collector reports its cycles, which stop nothing, beside its pauses.
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }

  public String describeSince(ClientPauses before) {
    return String.format(
        Locale.ROOT, "the client's collector paused it for %.2f s", (millis - before.millis) / 1e3);
  }
}
