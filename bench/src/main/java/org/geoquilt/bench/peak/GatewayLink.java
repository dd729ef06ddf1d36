package org.geoquilt.bench.peak;

import java.sql.SQLException;
import org.geoquilt.bench.mix.BenchClient;

/**
 * One client's connection, which is opened again after it breaks, to the next gateway that answers.
 * It is for one thread, but any other may close it.
 */
final class GatewayLink implements AutoCloseable {
  /** A gateway gives this SQLSTATE when it cannot reach the catalog or a tile. */
  private static final String UNREACHABLE = "58000";

  private final Gateways gateways;
  private volatile int gateway;
  private volatile BenchClient client;
  private volatile boolean closed;

  /** Whether it has only connected so far, and so has no request that a silence could hold up. */
  private volatile boolean unused;

  /** Clients are spread over the gateways by their numbers. */
  GatewayLink(Gateways gateways, int number) {
    this.gateways = gateways;
    gateway = number % gateways.count();
    gateways.failover().ifPresent(failover -> failover.add(this));
  }

  /** Whether an error leaves it unknown what the server did, as a lost connection does. */
  static boolean isOutcomeUnknown(SQLException error) {
    String state = error.getSQLState();
    return state == null || state.startsWith("08") || state.startsWith("57P");
  }

  /** A wrong password or a missing table is not worth waiting for. */
  static boolean isTransient(SQLException error) {
    return error.getSQLState() == null || !error.getSQLState().matches("(28|42|0A).*");
  }

  /** Whether a request that was due at this {@link System#nanoTime} is to fail unsent. */
  boolean dropsRequestDueAt(long nanos) {
    return gateways.failover().filter(failover -> failover.dropsRequestDueAt(nanos)).isPresent();
  }

  /** Whether a request that got this error is to be sent again, through the next gateway. */
  boolean failsOver(SQLException error) {
    return gateways.failover().isPresent()
        && !closed
        && (isOutcomeUnknown(error) || UNREACHABLE.equals(error.getSQLState()));
  }

  int gateway() {
    return gateway;
  }

  /** Connects ahead of the first request. Until that, a silence breaks nothing. */
  void connect() throws SQLException {
    client();
    unused = true;
  }

  private boolean isGatewaySilent() {
    return gateways.failover().filter(failover -> failover.isSilent(gateway)).isPresent();
  }

  BenchClient client() throws SQLException {
    if (unused) {
      unused = false;
      if (isGatewaySilent()) {
        disconnect();
      }
    }
    for (int tried = 1; client == null && !closed; tried++) {
      try {
        if (isGatewaySilent()) {
          throw new SQLException("gateway " + gateway + " is silent", "08001");
        }
        client = new BenchClient(gateways.connector().open(gateway));
      } catch (SQLException e) {
        gateway = (gateway + 1) % gateways.count();
        if (tried == gateways.count()) {
          throw e;
        }
      }
    }
    BenchClient open = client;
    if (closed || open == null) {
      disconnect();
      throw new SQLException("the connection was given up", "08003");
    }
    return open;
  }

  /** Makes the link ready for the next request, after one has failed. */
  void recoverFrom(SQLException error) {
    try {
      if (failsOver(error)) {
        disconnect();
        gateway = (gateway + 1) % gateways.count();
      } else if (isOutcomeUnknown(error) || client == null) {
        disconnect();
      } else {
        client().execute("ROLLBACK");
      }
    } catch (SQLException e) {
      disconnect();
    }
  }

  /** Fails the request that is running at this gateway, if any. Any thread may call it. */
  void breakIfAt(int silentGateway) {
    if (gateway == silentGateway && !unused) {
      disconnect();
    }
  }

  private void disconnect() {
    BenchClient open = client;
    client = null;
    if (open != null) {
      try {
        open.abort();
      } catch (SQLException e) {
        // The connection is given up either way.
      }
    }
  }

  /** Fails the request that is running, and all later ones. */
  @Override
  public void close() {
    closed = true;
    disconnect();
  }
}
