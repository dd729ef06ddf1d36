package org.geoquilt.client.load;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.client.Connections;

/**
 * Failover: does work that is safe to repeat, through one gateway after another. It stays with the
 * one that worked, since one that is cut off takes long to say so. Thread-safe.
 */
public final class GatewayFailover {
  /** With the pauses, these outlast an election or the restart of a node. */
  private static final int ATTEMPTS = 8;

  private static final Duration PAUSE = Duration.ofSeconds(1);

  /**
   * A lost connection, a conflict, a gateway that stops, a tile out of reach, or a table that
   * another machine created first.
   */
  private static final String PASSING = "08...|40...|57P0.|58...|42P07";

  public interface Work<T> {
    T run(Connection connection) throws IOException, SQLException;
  }

  private final Connections connections;
  private final LoadProgress tally;

  /** For each number that work has begun with, how many gateways it has passed over. */
  private final Map<Integer, Integer> passed = new ConcurrentHashMap<>();

  public GatewayFailover(Connections connections, LoadProgress tally) {
    this.connections = connections;
    this.tally = tally;
  }

  /** Connects to the gateway that work of this number now goes to. */
  Connection open(int number) throws SQLException {
    return connections.open(number + passed.getOrDefault(number, 0));
  }

  /** Begins with the gateway of that number. */
  public <T> T attempt(int number, Work<T> work)
      throws IOException, SQLException, InterruptedException {
    for (int attempt = 0; ; attempt++) {
      try (Connection connection = open(number)) {
        return work.run(connection);
      } catch (IOException | SQLException | IllegalStateException | UncheckedIOException e) {
        Optional<SQLException> passing = passingCause(e);
        if (passing.isEmpty()) {
          throw e;
        } else if (attempt + 1 == ATTEMPTS) {
          throw passing.get();
        }
        passed.merge(number, 1, Integer::sum);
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
