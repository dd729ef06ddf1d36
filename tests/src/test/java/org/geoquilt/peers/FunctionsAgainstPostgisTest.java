package org.geoquilt.peers;

import java.io.IOException;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** Every type's input and output, and every operator and function, through a real client. */
@Tag("peers")
class FunctionsAgainstPostgisTest {
  private static Postgis postgis;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws SQLException {
    postgis = new Postgis();
    cluster = new TestCluster(3);
  }

  @AfterAll
  static void stop() {
    postgis.close();
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> numbers() throws IOException {
    return tests("numbers.sql");
  }

  @TestFactory
  Stream<DynamicTest> strings() throws IOException {
    return tests("strings.sql");
  }

  @TestFactory
  Stream<DynamicTest> times() throws IOException {
    return tests("times.sql");
  }

  @TestFactory
  Stream<DynamicTest> shapes() throws IOException {
    return tests("shapes.sql");
  }

  private static Stream<DynamicTest> tests(String corpus) throws IOException {
    return Corpus.tests(corpus, cluster.url(1), postgis.url());
  }
}
