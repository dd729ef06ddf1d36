package org.geoquilt.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.geoquilt.node.Directories;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.Relocation;
import org.geoquilt.node.command.MemorySize;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands on a copy of the directory of a running cluster, with its pid files and secrets. */
@Tag("slow")
class CopiedDirectoryTest {
  private static final String SUM = "SELECT sum(n) FROM t";

  private final int port = FreePorts.take(30);
  private final int otherPort = FreePorts.take(30);
  @TempDir Path directory;
  private LocalCluster original;
  private LocalCluster copy;

  @BeforeEach
  void copyRunningCluster() throws Exception {
    original = new LocalCluster(directory.resolve("original"), System.out);
    copy = new LocalCluster(directory.resolve("copy"), System.out);
    original.up(request(port));
    run(port, "CREATE TABLE t AS SELECT 1 AS n");
    signalOriginal("STOP");
    Directories.copy(directory.resolve("original"), directory.resolve("copy"));
    signalOriginal("CONT");
  }

  @AfterEach
  void stop() throws InterruptedException {
    copy.down();
    original.down();
  }

  @Test
  void testCommandsOnACopyLeaveTheOriginalAlone() throws Exception {
    Map<String, ProcessHandle> running = original.processes().running();

    assertThatThrownBy(() -> copy.up(request(null))).hasMessageContaining("--clone");
    assertThatThrownBy(copy::shape).hasMessageContaining("--clone");
    assertThatThrownBy(() -> copy.up(request(otherPort), Relocation.MOVE))
        .hasMessageContaining("still running");
    assertThatThrownBy(() -> copy.up(request(null), Relocation.CLONE))
        .hasMessageContaining("is taken");
    // Earlier releases recorded no location.
    Files.delete(directory.resolve("copy/coordinator-1/location"));
    assertThatThrownBy(() -> copy.up(request(null))).hasMessageContaining("is taken");

    assertThat(copy.down()).isZero();
    assertThat(original.processes().running()).isEqualTo(running);
    assertThat(run(port, SUM)).containsExactly("1");
  }

  @Test
  void testCloneHasItsOwnRowsAndSecret() throws Exception {
    copy.up(request(otherPort), Relocation.CLONE);
    run(otherPort, "INSERT INTO t VALUES (10)");
    run(port, "INSERT INTO t VALUES (100)");
    copy.down();
    copy.up(request(null));

    assertThat(run(otherPort, SUM)).containsExactly("11");
    assertThat(run(port, SUM)).containsExactly("101");
    assertThat(copy.keys().differFrom(original.keys())).isTrue();
  }

  @Test
  void testMoveNeedsItsOptionOnceAndMayChangeThePorts() throws Exception {
    original.down();
    assertThatThrownBy(() -> copy.up(request(null))).hasMessageContaining("--move");
    Directories.copy(directory.resolve("original"), directory.resolve("moved"));
    copy = new LocalCluster(directory.resolve("moved"), System.out);

    copy.up(request(otherPort), Relocation.MOVE);
    copy.down();
    copy.up(request(null));

    assertThat(run(otherPort, SUM)).containsExactly("1");
  }

  private static LocalCluster.Request request(Integer port) {
    return new LocalCluster.Request(
        1, null, 1, port, null, null, false, new MemorySize(384), 1, false);
  }

  private void signalOriginal(String signal) throws IOException, InterruptedException {
    for (ProcessHandle node : original.processes().running().values()) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + node.pid()).start().waitFor();
    }
  }

  private List<String> run(int gateway, String sql) throws SQLException, IOException {
    String password = Files.readString(original.keys().passwordFile()).strip();
    String url = "jdbc:postgresql://127.0.0.1:" + gateway + "/geoquilt";
    try (SqlClient client = new SqlClient(DriverManager.getConnection(url, "geoquilt", password))) {
      return client.run(sql);
    }
  }
}
