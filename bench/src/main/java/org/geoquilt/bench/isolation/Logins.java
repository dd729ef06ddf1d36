package org.geoquilt.bench.isolation;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;

/** Users that an administrator makes for one run. Closing drops them. */
final class Logins implements AutoCloseable {
  private final BenchServer server;
  private final String password = UUID.randomUUID().toString();
  private final String suffix = "_" + UUID.randomUUID().toString().substring(0, 6);
  private final List<String> made = new ArrayList<>();

  Logins(BenchServer server) {
    this.server = server;
  }

  /** The server as a new user in this role sees it. */
  BenchServer create(String name, String role) throws SQLException {
    String user = name + suffix;
    try (BenchClient administrator = server.connect(0)) {
      administrator.execute(
          "CREATE USER %s PASSWORD '%s' IN ROLE %s".formatted(user, password, role));
    }
    made.add(user);
    return new BenchServer(server.gateways(), server.database(), user, password, server.tls());
  }

  @Override
  public void close() throws SQLException {
    try (BenchClient administrator = server.connect(0)) {
      for (String user : made) {
        administrator.execute("DROP USER " + user);
      }
    }
  }
}
