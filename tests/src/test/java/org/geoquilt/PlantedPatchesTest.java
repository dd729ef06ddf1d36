package org.geoquilt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.peers.Programs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The bugs that show that the other checks can fail must keep up with the code. */
class PlantedPatchesTest {
  private static final String ROOT = Path.of("").toAbsolutePath().toString();

  static List<Path> patches() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("faults/planted"))) {
      return files.filter(file -> file.toString().endsWith(".patch")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("patches")
  void applies(Path patch) {
    Programs.run(List.of("git", "-C", ROOT, "apply", "--check", patch.toString()));
  }
}
