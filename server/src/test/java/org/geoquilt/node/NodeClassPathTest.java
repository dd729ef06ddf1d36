package org.geoquilt.node;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node runs on this module's class path, less the tests. What is not there cannot harm it. */
class NodeClassPathTest {
  private static final List<String> NOT_FOR_NODES =
      List.of(
          "org.geoquilt.client.",
          "org.geoquilt.bench.",
          "org.geoquilt.cli.",
          "org.postgresql.",
          "org.apache.parquet.",
          "org.wololo.");

  @Test
  void holdsNoClientBenchmarkDriverOrFileReader() throws IOException {
    Set<String> packages =
        ClassPath.from(Node.class.getClassLoader()).getAllClasses().stream()
            .map(type -> type.getPackageName() + ".")
            .collect(toSet());

    assertThat(packages).contains("org.geoquilt.node.", "org.apache.zookeeper.");
    assertThat(packages.stream().filter(name -> NOT_FOR_NODES.stream().anyMatch(name::startsWith)))
        .isEmpty();
  }
}
