package org.geoquilt.client.load;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.geoquilt.client.Connections;

/** Failover: does work that is safe to repeat, through one gateway after another. Thread-safe. */
record GatewayFailover(Connections connections, LoadProgress tally) {
  /** With the pauses, these outlast an election or the restart of a node. */
  private static final int ATTEMPTS = 8;

  private static final Duration PAUSE = Duration.ofSeconds(1);

  /**
   * A lost connection, a conflict, a gateway that stops, a tile out of reach, or a table that
   * another machine created first.
   */
  private static final String PASSING = "08...|40...|57P0.|58...|42P07";

  interface Work<T> {
    T run(Connection connection) throws IOException, SQLException;
  }

  /** Begins with the gateway of that number. */
  <T> T attempt(int number, Work<T> work) throws IOException, SQLException, InterruptedException {
    for (int attempt = 0; ; attempt++) {
      try (Connection connection = connections.open(number + attempt)) {
        return work.run(connection);
      } catch (IOException | SQLException | IllegalStateException | UncheckedIOException e) {
        Optional<SQLException> passing = passingCause(e);
        if (passing.isEmpty()) {
          throw e;
        } else if (attempt + 1 == ATTEMPTS) {
          throw passing.get();
        }
        tally.retrying(passing.get().getMessage());
        Thread.sleep(PAUSE.multipliedBy(attempt + 1));
      }
    }
  }

  static Optional<SQLException> passingCause(Exception failure) {
    return Throwables.getCausalChain(failure).stream()
        .filter(SQLException.class::isInstance)
        .map(SQLException.class::cast)
        .filter(cause -> Objects.toString(cause.getSQLState(), "").matches(PASSING))
        .findFirst();
  }
}
