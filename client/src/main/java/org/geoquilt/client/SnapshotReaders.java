package org.geoquilt.client;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.geoquilt.data.format.Quoting;

/**
 * Synchronised snapshots, as in a parallel {@code pg_dump}: read-only transactions, through one
 * gateway after another, that see the same snapshot. Each reads its own shard of a result. They
 * have their {@link OwnSettings} from their first statement on.
 */
public final class SnapshotReaders implements AutoCloseable {
  /** What the reader of a number, from 0, does. */
  public interface Work {
    void run(int number, Connection reader) throws IOException, SQLException;
  }

  private static final String WHOLE_RESULTS = "SET LOCAL geoquilt.result_shard = ''";

  private final List<Connection> readers = new ArrayList<>();

  public SnapshotReaders(Connections connections, int count) throws SQLException {
    if (count < 1) {
      throw new IllegalArgumentException("there must be at least one reader");
    }
    boolean ready = false;
    try {
      String snapshot =
          TextResults.values(begin(connections), "SELECT pg_export_snapshot()").getFirst();
      while (readers.size() < count) {
        execute(begin(connections), "SET TRANSACTION SNAPSHOT '" + snapshot + "'");
      }
      ready = true;
    } finally {
      if (!ready) {
        close();
      }
    }
  }

  private Connection begin(Connections connections) throws SQLException {
    Connection reader = connections.open(readers.size());
    readers.add(reader);
    reader.setAutoCommit(false);
    reader.setReadOnly(true);
    execute(reader, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    OwnSettings.apply(reader);
    return reader;
  }

  /**
   * Has all readers see a point in history from now on, or the present if the text is empty. SET
   * would refuse a snapshot that was released since they began.
   */
  public void readAsOf(String point) throws SQLException {
    for (Connection reader : readers) {
      execute(reader, "SELECT set_config('geoquilt.as_of', " + Quoting.literal(point) + ", true)");
    }
  }

  public int count() {
    return readers.size();
  }

  /** For whole results. */
  public Connection first() {
    return readers.getFirst();
  }

  /**
   * Has so many readers run the query side by side, each for its shard. The first failure stops
   * them all, and is thrown.
   *
   * @param query what they will run, or copy
   */
  public void inShards(String query, int shards, Work work)
      throws IOException, SQLException, InterruptedException {
    requireOnePlan(query, shards);
    AtomicReference<Exception> failure = new AtomicReference<>();
    ParallelClients.run(
        shards,
        number -> {
          Connection reader = readers.get(number);
          try {
            execute(
                reader, "SET LOCAL geoquilt.result_shard = '%d/%d'".formatted(number + 1, shards));
            work.run(number, reader);
            execute(reader, WHOLE_RESULTS);
          } catch (IOException | SQLException | RuntimeException e) {
            if (failure.compareAndSet(null, e)) {
              close();
            }
          }
        });
    switch (failure.get()) {
      case null -> {}
      case IOException e -> throw e;
      case SQLException e -> throw e;
      default -> throw (RuntimeException) failure.get();
    }
  }

  /** Shards of different plans would overlap. */
  private void requireOnePlan(String query, int shards) throws SQLException {
    List<String> plan = null;
    for (Connection reader : readers.subList(0, shards > 1 ? shards : 0)) {
      execute(reader, "SET LOCAL geoquilt.result_shard = '1/1'");
      List<String> own = TextResults.values(reader, "EXPLAIN " + query);
      if (plan != null && !plan.equals(own)) {
        throw new IllegalStateException(
            "the query cannot be divided, since its plan depends on the clock or on the gateway");
      }
      plan = own;
    }
  }

  private static void execute(Connection reader, String sql) throws SQLException {
    try (Statement statement = reader.createStatement()) {
      statement.execute(sql);
    }
  }

  /** It does not wait for readers that are busy. */
  @Override
  public void close() throws SQLException {
    for (Connection reader : readers) {
      reader.abort(Runnable::run);
    }
  }
}
