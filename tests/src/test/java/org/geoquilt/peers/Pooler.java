package org.geoquilt.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.node.FreePorts;

/** A PgBouncer for the user ann with the password "secret". It may need a moment to listen. */
public final class Pooler implements AutoCloseable {
  private static final String CONFIGURATION =
      """
      [databases]
      atlas = host=127.0.0.1 port=%d
      [pgbouncer]
      listen_addr = 127.0.0.1
      listen_port = %d
      unix_socket_dir =
      auth_type = scram-sha-256
      auth_file = users
      pool_mode = %s
      default_pool_size = %d
      server_round_robin = 1
      query_wait_timeout = 20
      ignore_startup_parameters = extra_float_digits
      """;

  private final int port = FreePorts.take(1);
  private final Process process;

  /** Starts one that uses at most so many connections to the gateway, in turn. */
  public Pooler(Path directory, int gatewayPort, String mode, int connections) throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.writeString(directory.resolve("users"), "\"ann\" \"secret\"\n");
    Files.writeString(
        directory.resolve("pgbouncer.ini"),
        CONFIGURATION.formatted(gatewayPort, port, mode, connections));
    List<String> command = new ArrayList<>(List.of("/usr/sbin/pgbouncer", "-q", "pgbouncer.ini"));
    // PgBouncer refuses to run as root.
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(1, List.of("-u", "nobody"));
    }
    process = new ProcessBuilder(command).directory(directory.toFile()).start();
  }

  public int port() {
    return port;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
