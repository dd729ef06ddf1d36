package org.geoquilt.bench.peak;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import org.geoquilt.bench.mix.BenchServer;

/**
 * The gateways of a cluster, numbered from 0.
 *
 * @param failover if it is present, a request whose gateway fails is sent again through the next
 */
public record Gateways(int count, Connector connector, Optional<Failover> failover) {
  /** Opens connections. */
  public interface Connector {
    /** Connects to this gateway and no other. */
    Connection open(int gateway) throws SQLException;
  }

  /** Returns the same gateways, whose sessions refuse a query after so long in their queue. */
  Gateways withQueueTimeout(Duration limit) {
    return limit.isZero() ? this : new Gateways(count, gateway -> open(gateway, limit), failover);
  }

  private Connection open(int gateway, Duration queueTimeout) throws SQLException {
    Connection connection = connector.open(gateway);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET geoquilt.queue_timeout = " + queueTimeout.toMillis());
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  public static Gateways of(BenchServer server) {
    return new Gateways(server.gateways().size(), server::openOnly, Optional.empty());
  }

  public Gateways with(Failover failover) {
    return new Gateways(count, connector, Optional.of(failover));
  }
}
