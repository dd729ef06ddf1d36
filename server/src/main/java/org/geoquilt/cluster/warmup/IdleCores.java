package org.geoquilt.cluster.warmup;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Measures whether the processors that this process may use have time to spare. */
public final class IdleCores {
  private static final Duration WINDOW = Duration.ofMillis(60);
  private static final String AFFINITY = "Cpus_allowed:";

  /** Clock ticks of some processors, added up. */
  record Ticks(long idle, long all) {
    /** Reads the lines of {@code /proc/stat} that belong to the processors in a mask. */
    static Ticks of(List<String> statistics, BigInteger allowed) {
      Ticks sum = new Ticks(0, 0);
      for (String line : statistics) {
        List<String> fields = Splitter.on(' ').splitToList(line);
        if (fields.getFirst().matches("cpu\\d+")
            && allowed.testBit(Integer.parseInt(fields.getFirst().substring(3)))) {
          long[] ticks = fields.stream().skip(1).limit(8).mapToLong(Long::parseLong).toArray();
          long all = Arrays.stream(ticks).sum();
          sum = new Ticks(sum.idle + ticks[3] + ticks[4], sum.all + all);
        }
      }
      return sum;
    }

    /** Whether half of their time has been idle since then. */
    boolean wasSpareSince(Ticks earlier) {
      return 2 * (idle - earlier.idle) >= all - earlier.all;
    }
  }

  private IdleCores() {}

  /** Watches them for a moment. Only Linux tells, and elsewhere they count as spare. */
  public static boolean areSpare() {
    try {
      BigInteger allowed = affinity();
      Ticks before = Ticks.of(Files.readAllLines(Path.of("/proc/stat")), allowed);
      Uninterruptibles.sleepUninterruptibly(WINDOW);
      return Ticks.of(Files.readAllLines(Path.of("/proc/stat")), allowed).wasSpareSince(before);
    } catch (IOException _) {
      return true;
    }
  }

  /** Returns how many processors there are to look at, whatever share the JVM was told to use. */
  public static int processors() {
    try {
      return affinity().bitCount();
    } catch (IOException _) {
      return Runtime.getRuntime().availableProcessors();
    }
  }

  private static BigInteger affinity() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(AFFINITY))
        .map(line -> new BigInteger(line.substring(AFFINITY.length()).replaceAll("[\\s,]", ""), 16))
        .findFirst()
        .orElseThrow(() -> new IOException("the kernel does not tell the affinity"));
  }
}
