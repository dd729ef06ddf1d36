package org.geoquilt.bench.mix;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.postgresql.PGConnection;

/**
 * A database to connect to.
 *
 * @param gateways each as {@code host:port}; a PostgreSQL server is one gateway
 * @param tls the driver's {@code sslmode} and {@code sslrootcert}, if they are given
 */
public record BenchServer(
    List<String> gateways, String database, String user, String password, Map<String, String> tls) {
  public BenchServer(List<String> gateways, String database, String user, String password) {
    this(gateways, database, user, password, Map.of());
  }

  /** The one that libpq's variables name, where several hosts or ports are several gateways. */
  public static BenchServer of(Map<String, String> environment) {
    String[] hosts = environment.getOrDefault("PGHOST", "127.0.0.1").split(",", -1);
    String[] ports = environment.getOrDefault("PGPORT", "5432").split(",", -1);
    List<String> gateways = new ArrayList<>();
    for (int i = 0; i < Math.max(hosts.length, ports.length); i++) {
      gateways.add(hosts[i % hosts.length] + ":" + ports[i % ports.length]);
    }
    String user = environment.getOrDefault("PGUSER", System.getProperty("user.name"));
    Map<String, String> tls = new HashMap<>();
    for (String name : List.of("sslmode", "sslrootcert")) {
      Optional.ofNullable(environment.get("PG" + name.toUpperCase(Locale.ROOT)))
          .ifPresent(value -> tls.put(name, value));
    }
    return new BenchServer(
        gateways,
        environment.getOrDefault("PGDATABASE", user),
        user,
        environment.getOrDefault("PGPASSWORD", ""),
        tls);
  }

  /** The one at {@code postgresql://user:password@host:port/database}. */
  public static BenchServer parse(String text) {
    URI uri = URI.create(text);
    if (uri.getUserInfo() == null || uri.getPort() < 0 || uri.getPath().length() < 2) {
      throw new IllegalArgumentException("write a server as postgresql://USER@HOST:PORT/DATABASE");
    }
    String[] login = (uri.getUserInfo() + ":").split(":", -1);
    return new BenchServer(
        List.of(uri.getHost() + ":" + uri.getPort()),
        uri.getPath().substring(1),
        login[0],
        login[1]);
  }

  /** A connection. Clients are spread over the gateways by number, and pass over dead ones. */
  public BenchClient connect(int number) throws SQLException {
    return new BenchClient(open(number, "atlas", simpleQueries()));
  }

  /** A connection like those of {@link #connect}, to one gateway and no other. */
  public Connection openOnly(int gateway) throws SQLException {
    return new BenchServer(List.of(gateways.get(gateway)), database, user, password, tls)
        .open(0, "atlas", simpleQueries());
  }

  private static Properties simpleQueries() {
    Properties properties = new Properties();
    properties.setProperty("preferQueryMode", "simple");
    return properties;
  }

  /** A plain JDBC connection to the first gateway that answers. */
  public Connection open(String application) throws SQLException {
    return open(0, application);
  }

  /** The same, beginning with the gateway of some number. */
  public Connection open(int number, String application) throws SQLException {
    return open(number, application, new Properties());
  }

  private Connection open(int number, String application, Properties properties)
      throws SQLException {
    List<String> order = new ArrayList<>(gateways);
    Collections.rotate(order, -number);
    tls.forEach(properties::setProperty);
    // A named statement would outlive this client on a pooler's connection, and collide with the
    // next one's.
    properties.setProperty("prepareThreshold", "0");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("socketFactory", ProbedSockets.class.getName());
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("ApplicationName", application);
    return inUtc(
        DriverManager.getConnection(
            "jdbc:postgresql://" + String.join(",", order) + "/" + database, properties));
  }

  /** The driver asks for its machine's time zone, on which no load, export or backup may depend. */
  private static Connection inUtc(Connection connection) throws SQLException {
    if (!"UTC".equals(connection.unwrap(PGConnection.class).getParameterStatus("TimeZone"))) {
      try (var statement = connection.createStatement()) {
        statement.execute("SET TIME ZONE 'UTC'");
      } catch (SQLException e) {
        connection.close();
        throw e;
      }
    }
    return connection;
  }
}
