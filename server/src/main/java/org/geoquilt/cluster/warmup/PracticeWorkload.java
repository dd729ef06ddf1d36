package org.geoquilt.cluster.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.geoquilt.cluster.warmup.PracticeMap.PracticeTable;

/**
 * One client of a rehearsal. It sends ordinary SQL to a cluster that holds a {@link PracticeMap},
 * so it exercises whatever code users' statements run, however that is arranged. For one thread.
 */
public final class PracticeWorkload implements AutoCloseable {
  private static final int ROWS_A_LOAD = 60;
  private static final int LOADS_A_ROUND = 6;
  private static final long IDS_A_CLIENT = 1L << 32;

  private final PracticeConnection.Login login;
  private final boolean extended;
  private final SplittableRandom random;
  private final PracticeMap map;
  private final List<String> queries;
  private PracticeConnection connection;
  private long nextId;

  /** Clients are numbered from 0. Every other one speaks the extended protocol. */
  public PracticeWorkload(PracticeConnection.Login login, int number) throws IOException {
    this.login = login;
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
    extended = number % 2 == 1;
    connection = new PracticeConnection(login);
  }

  /** Users' connections come in crowds, so logging in is rehearsed too. */
  public void logInAgain() throws IOException {
    connection.close();
    connection = new PracticeConnection(login);
  }

  /** Creates and loads the tables. The checkpoint may wait, or throw. */
  public void createTables(Runnable checkpoint) throws IOException {
    for (PracticeTable table : map.tables()) {
      checkpoint.run();
      execute("CREATE TABLE %s (%s)".formatted(table.name(), table.columns()));
      copy(table, 0, table.rows());
    }
  }

  /** Asks each query once, with new constants. */
  public void read(Runnable checkpoint) throws IOException {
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
  public void write(Runnable checkpoint) throws IOException {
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

  private void insert(PracticeTable table, int rows) throws IOException {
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

  private void copy(PracticeTable table, long firstId, int rows) throws IOException {
    connection.copyIn("COPY " + table.name() + " FROM STDIN CSV", table.csv(firstId, rows));
  }

  private void execute(String sql) throws IOException {
    connection.execute(sql, extended);
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }
}
