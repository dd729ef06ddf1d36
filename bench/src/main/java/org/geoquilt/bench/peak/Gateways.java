package org.geoquilt.bench.peak;

import java.sql.Connection;
import java.sql.SQLException;
import org.geoquilt.bench.mix.BenchServer;

/** The gateways of a cluster, numbered from 0. */
public record Gateways(int count, Connector connector) {
  /** Opens connections. */
  public interface Connector {
    /** Connects to this gateway and no other. */
    Connection open(int gateway) throws SQLException;
  }

  public static Gateways of(BenchServer server) {
    return new Gateways(server.gateways().size(), server::openOnly);
  }
}
