package org.geoquilt.client.load;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongConsumer;

/** The rows that one machine brings to a {@link BulkLoad}. */
public interface RowSource {
  /** Rows that can be sent any number of times, and are the same each time. */
  interface Rows {
    /**
     * Copies them to a table that has the target's columns, and tells of rows as they go. The
     * caller commits.
     */
    void copy(Connection connection, String table, LongConsumer sent)
        throws IOException, SQLException;
  }

  /**
   * What one writer sends.
   *
   * @param content differs if the rows do
   * @param wholeContent its content if no row is set aside. A share that was stored so will do
   */
  record Share(String table, String content, String wholeContent, Rows rows) {
    public Share(String table, String content, Rows rows) {
      this(table, content, content, rows);
    }
  }

  /** Rows that each stand for {@code factor} like them. */
  record SampleRows(String table, double factor, Rows rows) {}

  /** What some shares will bring: samples that the tiles are placed by, and how many rows. */
  record Forecast(List<SampleRows> sampleRows, long rows) {}

  /** The same, in the same order, whenever the load is resumed. Every machine has every table. */
  List<Share> shares();

  /** Whether the tables are yet to be created, like staging tables that exist already. */
  default boolean createsTables() {
    return false;
  }

  /** Looks ahead at some of the shares, closely enough for a cluster of so many workers. */
  Forecast forecast(List<Share> shares, int workers, LongConsumer read)
      throws SQLException, InterruptedException;
}
