package org.geoquilt.client.load;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A transaction that has the tiles placed for rows that are still to come, and is never committed.
 * While it is open, other machines see its label running. Losing it costs only time.
 */
final class TileReservation implements AutoCloseable {
  private final GatewayFailover gateways;
  private final String label;
  private Connection connection;

  TileReservation(GatewayFailover gateways, String label) {
    this.gateways = gateways;
    this.label = label;
  }

  /** Starts afresh, with nothing reserved. Returns the number of workers. */
  int begin() throws IOException, SQLException, InterruptedException {
    return gateways.attempt(
        0,
        other -> {
          reopen();
          return (int) new Statements(other).number("SELECT count(*) FROM system.workers");
        });
  }

  /** The statements create the tables of the samples, as far as those do not exist. */
  void place(List<String> creation, List<RowSource.SampleRows> sampleRows)
      throws IOException, SQLException, InterruptedException {
    gateways.attempt(
        0,
        _ -> {
          Statements statements = reopen();
          for (String statement : creation) {
            statements.execute(statement);
          }
          for (RowSource.SampleRows sample : sampleRows) {
            sample.rows().copy(connection, sample.table(), _ -> {});
            statements.execute("CALL system.expect(" + sample.factor() + ")");
          }
          statements.execute("CALL system.reserve()");
          return null;
        });
  }

  private Statements reopen() throws SQLException {
    close();
    connection = gateways.open(0);
    Statements statements = new Statements(connection);
    statements.beginLoad(label, "");
    statements.execute("SET LOCAL idle_in_transaction_session_timeout = 0");
    statements.execute("CALL system.expect(1)");
    return statements;
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }
}
