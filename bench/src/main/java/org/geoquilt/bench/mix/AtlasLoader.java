package org.geoquilt.bench.mix;

import java.io.PrintStream;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongConsumer;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasResources;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.client.ParallelClients;
import org.geoquilt.error.SqlState;

/**
 * Creates and fills the four tables.
 *
 * @param writers how many connections load the sightings side by side
 */
public record AtlasLoader(BenchServer server, Atlas atlas, int writers) {
  /** Creates the tables and fills them, and prints how long each took. */
  public void load(PrintStream out) throws SQLException, InterruptedException {
    execute(AtlasResources.schema());
    for (AtlasTable table : AtlasTable.values()) {
      long started = System.nanoTime();
      fill(table, _ -> {});
      out.printf("%-10s %8.1f s%n", table.sqlName(), Latencies.secondsSince(started));
    }
  }

  /** Builds the indexes that PostGIS needs, and prints how long that took. */
  public void tunePostgis(PrintStream out) throws SQLException {
    long started = System.nanoTime();
    execute(AtlasResources.postgisTuning());
    out.printf("%-10s %8.1f s%n", "indexes", Latencies.secondsSince(started));
  }

  /** Several machines may do this at once. */
  public void createMissingTables() throws SQLException {
    for (String sql : AtlasResources.schema()) {
      try {
        execute(List.of(sql));
      } catch (SQLException e) {
        if (!SqlState.DUPLICATE_TABLE.code().equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  /**
   * Loads one table.
   *
   * @param progress told how many more ids are sent, by several threads
   */
  public void fill(AtlasTable table, LongConsumer progress)
      throws SQLException, InterruptedException {
    int parts = table == AtlasTable.SIGHTINGS ? writers : 1;
    ParallelClients.run(
        parts,
        part -> {
          try (BenchClient client = server.connect(part)) {
            client.copy(atlas, table, part, parts, progress);
          }
        });
  }

  private void execute(List<String> statements) throws SQLException {
    try (BenchClient client = server.connect(0)) {
      for (String statement : statements) {
        client.execute(statement);
      }
    }
  }
}
