package org.geoquilt.cluster.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.geoquilt.cluster.warmup.PracticeMap.PracticeTable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/**
 * One client of a rehearsal. It sends ordinary SQL to a cluster that holds a {@link PracticeMap},
 * so it exercises whatever code users' statements run, however that is arranged. For one thread.
 */
public final class PracticeWorkload implements AutoCloseable {
  private static final int ROWS_A_LOAD = 60;
  private static final int LOADS_A_ROUND = 6;
  private static final long IDS_A_CLIENT = 1L << 32;

  private final String url;
  private final Properties options = new Properties();
  private final SplittableRandom random;
  private final PracticeMap map;
  private final List<String> queries;
  private Connection connection;
  private long nextId;

  /** Clients are numbered from 0. Every other one speaks the extended protocol. */
  public PracticeWorkload(String url, int number) throws SQLException, IOException {
    this.url = url;
    random = new SplittableRandom(number);
    map = new PracticeMap(random);
    nextId = (number + 1) * IDS_A_CLIENT;
    String script =
        Resources.toString(Resources.getResource(PracticeWorkload.class, "queries.sql"), UTF_8);
    queries =
        Splitter.on(';')
            .trimResults()
            .omitEmptyStrings()
            .splitToList(script.replaceAll("--.*", ""));
    options.setProperty("preferQueryMode", number % 2 == 0 ? "simple" : "extended");
    options.setProperty("options", "-c statement_timeout=60s");
    connection = new Driver().connect(url, options);
  }

  /** Users' connections come in crowds, so logging in is rehearsed too. */
  public void logInAgain() throws SQLException {
    connection.close();
    connection = new Driver().connect(url, options);
  }

  /** Creates and loads the tables. The checkpoint may wait, or throw. */
  public void createTables(Runnable checkpoint) throws SQLException, IOException {
    for (PracticeTable table : map.tables()) {
      checkpoint.run();
      execute("CREATE TABLE %s (%s)".formatted(table.name(), table.columns()));
      copy(table, 0, table.rows());
    }
  }

  /** Asks each query once, with new constants. */
  public void read(Runnable checkpoint) throws SQLException {
    for (String query : queries) {
      checkpoint.run();
      execute(
          query
              .replace(":day", Integer.toString(random.nextInt(PracticeMap.DAYS)))
              .replace(":kind", Integer.toString(map.kind()))
              .replace(":level", Integer.toString(random.nextInt(PracticeMap.LEVELS)))
              .replace(":id", Integer.toString(random.nextInt(PracticeMap.POINTS)))
              .replace(":x", coordinate())
              .replace(":y", coordinate()));
    }
  }

  private String coordinate() {
    return String.format(
        Locale.ROOT, "%d / 1000.0", (int) random.nextDouble(900 * PracticeMap.SIDE));
  }

  /** Sends a few small loads and corrections, as a feed does. */
  public void write(Runnable checkpoint) throws SQLException, IOException {
    for (int load = 0; load < LOADS_A_ROUND; load++) {
      checkpoint.run();
      execute("SET geoquilt.load_label = 'load-%d'".formatted(nextId));
      if (load == 0) {
        execute("BEGIN");
        insert(map.patches, 1);
        copy(map.points, takeIds(ROWS_A_LOAD), ROWS_A_LOAD);
        execute("COMMIT");
      } else if (load % 2 == 0) {
        insert(map.points, ROWS_A_LOAD);
      } else {
        copy(map.points, takeIds(ROWS_A_LOAD), ROWS_A_LOAD);
      }
    }
    long recent = nextId - 1 - random.nextInt(ROWS_A_LOAD);
    long old = random.nextInt(PracticeMap.POINTS);
    boolean deletesOld = random.nextBoolean();
    execute("UPDATE points SET amount = amount + 1 WHERE id = " + (deletesOld ? recent : old));
    execute("DELETE FROM points WHERE id = " + (deletesOld ? old : recent));
  }

  private long takeIds(int count) {
    nextId += count;
    return nextId - count;
  }

  private void insert(PracticeTable table, int rows) throws SQLException {
    long first = takeIds(rows);
    execute(
        LongStream.range(first, first + rows)
            .mapToObj(
                id ->
                    table.row().apply(id).stream()
                        .map(
                            value ->
                                value instanceof Number
                                    ? value.toString()
                                    : "'" + PracticeMap.text(value) + "'")
                        .collect(Collectors.joining(", ", "(", ")")))
            .collect(Collectors.joining(", ", "INSERT INTO " + table.name() + " VALUES ", "")));
  }

  private void copy(PracticeTable table, long firstId, int rows) throws SQLException, IOException {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY " + table.name() + " FROM STDIN CSV", new StringReader(table.csv(firstId, rows)));
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
