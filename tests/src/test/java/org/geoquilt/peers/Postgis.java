package org.geoquilt.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.geoquilt.node.FreePorts;

/** A private, throw-away PostGIS server from Debian's packages, in the "C" collation and UTC. */
public final class Postgis implements AutoCloseable {
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");

  /** The server creates it, so that it belongs to the account that the server runs as. */
  private final Path directory =
      Path.of(System.getProperty("java.io.tmpdir"), "postgis-" + UUID.randomUUID());

  private final int port = FreePorts.take(1);
  private final Thread stopAtExit = new Thread(this::stop);

  public Postgis() throws SQLException {
    run(
        "initdb",
        "--no-sync",
        "--auth=trust",
        "--username=postgres",
        "--locale=C.UTF-8",
        directory.toString());
    String options =
        "-p %d -k %s -h 127.0.0.1 -c fsync=off -c jit=off -c timezone=UTC"
            .formatted(port, directory);
    Runtime.getRuntime().addShutdownHook(stopAtExit);
    run(
        "pg_ctl",
        "start",
        "--wait",
        "-D",
        directory.toString(),
        "-l",
        directory + "/log",
        "-o",
        options);
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE EXTENSION postgis");
    }
  }

  public int port() {
    return port;
  }

  public String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(url());
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(stopAtExit);
    stop();
  }

  private void stop() {
    run("pg_ctl", "stop", "--mode=immediate", "-D", directory.toString());
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** PostgreSQL refuses to run as root. Debian's package makes an account for it. */
  private static void run(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("/usr/sbin/runuser", "-u", "postgres", "--"));
    }
    command.add(newestVersion().resolve("bin").resolve(program).toString());
    command.addAll(List.of(arguments));
    Programs.run(command);
  }

  private static Path newestVersion() {
    try (Stream<Path> versions = Files.list(VERSIONS)) {
      return versions.max(Comparator.naturalOrder()).orElseThrow();
    } catch (IOException e) {
      throw new AssertionError("PostgreSQL is not installed; .ci/run lists the packages", e);
    }
  }
}
