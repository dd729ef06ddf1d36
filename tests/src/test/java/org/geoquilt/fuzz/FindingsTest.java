package org.geoquilt.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every input that once got something other than a clean error; and the seeds, lest they rot. */
@Tag("slow")
class FindingsTest {
  private static final Path FINDINGS = Path.of("tests/src/test/resources/org/geoquilt/fuzz");

  /** The tests have a larger heap than the fuzzer, so a huge allocation would go unnoticed. */
  private static final long MAX_ALLOCATED_BYTES = 256 << 20;

  private static final int SEEDS_TRIED = 20;

  static Set<String> targets() {
    return Target.all().keySet();
  }

  @ParameterizedTest
  @MethodSource("targets")
  void noFindingHasReturned(String name) throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (Target target = Target.all().get(name).get()) {
      for (byte[] seed : target.seeds().stream().limit(SEEDS_TRIED).toList()) {
        target.run(seed);
      }
      for (Path finding : findings(name)) {
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThatCode(() -> target.run(Files.readAllBytes(finding)))
            .as("%s", finding)
            .doesNotThrowAnyException();
        assertThat(threads.getCurrentThreadAllocatedBytes() - before)
            .as("bytes allocated for %s", finding)
            .isLessThan(MAX_ALLOCATED_BYTES);
      }
    }
  }

  private static List<Path> findings(String target) throws IOException {
    if (!Files.exists(FINDINGS.resolve(target))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(FINDINGS.resolve(target))) {
      return files.sorted().toList();
    }
  }
}
