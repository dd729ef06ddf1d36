package org.geoquilt.peers.changes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Postgis;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Interleaves three clients' transactions, at both isolation levels, on Geoquilt and on PostgreSQL
 * in step. Every statement and commit must answer alike, or fail on Geoquilt with an error that
 * tells of the conflict. The transaction is then rolled back on both, to a savepoint or wholly, as
 * it is where PostgreSQL fails or would wait for a lock. The properties {@code firstSeed} and
 * {@code scripts} make a longer run.
 */
@Tag("peers")
class RandomTransactionsTest {
  private static final int STEPS = 300;
  private static final List<String> TABLES = List.of("a", "b", "c");
  private static final String ROWS = "SELECT id || ':' || n || ST_AsText(geom) FROM %s ORDER BY 1";
  private static final String CONFLICT = Driver.ERROR + "40001";

  private final List<String> log = new ArrayList<>();
  private final Multiset<String> tally = TreeMultiset.create();
  private final List<Client> clients = new ArrayList<>();
  private Random random;

  @Test
  void theyEndAsOnPostgresOrFail() throws Exception {
    try (TestCluster cluster = new TestCluster(2, 3);
        Postgis postgis = new Postgis()) {
      String impatient = postgis.url() + "&options=-c%20lock_timeout%3D20";
      String simple = "&preferQueryMode=simple";
      cluster.catalog().setMinTiles(16);
      try (Driver ours1 = new Driver.Jdbc(cluster.url(1));
          Driver theirs1 = new Driver.Jdbc(impatient);
          Driver ours2 = new Driver.Jdbc(cluster.url(2) + simple);
          Driver theirs2 = new Driver.Jdbc(impatient + simple);
          Driver ours3 = new Driver.Psycopg(cluster.url(2));
          Driver theirs3 = new Driver.Psycopg(impatient)) {
        clients.add(new Client("extended", ours1, theirs1));
        clients.add(new Client("simple", ours2, theirs2));
        clients.add(new Client("psycopg", ours3, theirs3));
        long first = Long.getLong("firstSeed", 0);
        for (long seed = first; seed < first + Long.getLong("scripts", 3); seed++) {
          runScript(seed);
        }
      }
    }
    System.out.println(tally);
    assertThat(tally.count("committed")).isGreaterThan(2 * tally.count("conflicts"));
  }

  private void runScript(long seed) throws IOException {
    random = new Random(seed);
    log.clear();
    log.add("seed " + seed);
    Client first = clients.getFirst();
    first.run("SET LOCAL lock_timeout = 0");
    for (String table : TABLES) {
      first.run("DROP TABLE IF EXISTS " + table);
      first.run("CREATE TABLE " + table + " (id int, n int, geom geometry)");
    }
    first.run("DROP TABLE IF EXISTS keyed");
    first.run("CREATE TABLE keyed (id int PRIMARY KEY, n int, geom geometry)");
    first.commit();
    for (int step = 0; step < STEPS; step++) {
      clients.get(random.nextInt(clients.size())).step(step);
    }
    for (Client client : clients) {
      client.commit();
    }
    for (String table : TABLES) {
      assertThat(first.run(ROWS.formatted(table))).isTrue();
    }
    assertThat(first.run(ROWS.formatted("keyed"))).isTrue();
    first.commit();
  }

  /** Statements that follow each other in one transaction. */
  private List<String> draw(int id) {
    String table = TABLES.get(random.nextInt(TABLES.size()));
    String other = TABLES.get(random.nextInt(TABLES.size()));
    String point = "ST_Point(%d, %d)".formatted(random.nextInt(-170, 170), random.nextInt(-80, 80));
    String shape = random.nextInt(4) == 0 ? "ST_Expand(" + point + ", 9)" : point;
    String some = " WHERE id % 3 = " + random.nextInt(3);
    return switch (random.nextInt(28)) {
      case 0, 1, 2, 3, 4, 5 ->
          List.of("INSERT INTO %s VALUES (%d, 0, %s)".formatted(table, id, shape));
      case 6 ->
          List.of(
              "INSERT INTO %s SELECT %d, count(*), %s FROM %s".formatted(table, id, shape, other));
      case 7, 8 -> List.of("UPDATE %s SET n = n + 1, geom = %s".formatted(table, shape) + some);
      case 9 -> List.of("DELETE FROM " + table + some);
      case 10 -> List.of("TRUNCATE " + table);
      case 11 ->
          List.of(
              "CREATE TABLE copy%d AS TABLE %s".formatted(id, table),
              "DROP TABLE " + table,
              "ALTER TABLE copy%d RENAME TO %s".formatted(id, table));
      case 12 -> List.of("SET LOCAL geoquilt.small_write_rows = 0");
      case 13 -> List.of("RESET ALL");
      case 14 ->
          List.of(
              "SELECT count(*) FROM %s x JOIN %s y ON ST_DWithin(x.geom, y.geom, 40.5)"
                  .formatted(table, other));
      case 20, 21, 22, 23, 24, 25, 26, 27 -> List.of(changeByKey(shape));
      default -> List.of(ROWS.formatted(table));
    };
  }

  private String changeByKey(String shape) {
    int key = random.nextInt(12);
    String insert = "INSERT INTO keyed VALUES (%d, 0, %s) ON CONFLICT ".formatted(key, shape);
    String update = "UPDATE SET n = keyed.n + 1, geom = " + shape;
    String returning = random.nextBoolean() ? " RETURNING n || ST_AsText(geom)" : "";
    return switch (random.nextInt(7)) {
      case 0, 1 -> insert + "(id) DO " + update + returning;
      case 2 -> insert + "DO NOTHING" + returning;
      case 3 -> "UPDATE keyed SET n = n + 10 WHERE id = " + key + returning;
      case 4 -> "DELETE FROM keyed WHERE id = " + key + returning;
      case 5 ->
          "MERGE INTO keyed USING (VALUES (%d)) s (id) ON keyed.id = s.id".formatted(key)
              + " WHEN MATCHED AND n > 5 THEN DELETE WHEN MATCHED THEN "
              + update;
      default -> ROWS.formatted("keyed");
    };
  }

  private final class Client {
    private final String name;
    private final Driver ours;
    private final Driver theirs;
    private boolean open;
    private boolean repeatable;
    private boolean replaces;
    private int savepoints;

    Client(String name, Driver ours, Driver theirs) {
      this.name = name;
      this.ours = ours;
      this.theirs = theirs;
    }

    void step(int id) throws IOException {
      if (!open) {
        open = true;
        repeatable = random.nextInt(3) == 0;
        run(
            "SET TRANSACTION ISOLATION LEVEL "
                + (repeatable ? "REPEATABLE READ" : "READ COMMITTED"));
      }
      if (random.nextInt(4) == 0) {
        onBoth("SAVEPOINT s" + savepoints++ % 3);
      }
      for (String sql : draw(id)) {
        replaces |= sql.startsWith("TRUNCATE") || sql.startsWith("DROP");
        if (!run(sql)) {
          return;
        }
      }
      switch (random.nextInt(savepoints == 0 ? 30 : 45)) {
        case 0 -> rollBack();
        case 30, 31, 32, 33, 34, 35, 36 -> goBack();
        case 37, 38, 39, 40, 41 -> failHalfway();
        case 42, 43, 44 -> onBoth("RELEASE s" + --savepoints % 3);
        case 2, 3, 4, 5, 6, 7, 8, 9, 10 -> commit();
        default -> {}
      }
    }

    /** Whether the transaction goes on. */
    boolean run(String sql) throws IOException {
      log.add(name + ": " + sql);
      String expected = theirs.run(sql);
      if (expected.startsWith(Driver.ERROR)) {
        assertThat(expected).isIn(CONFLICT, Driver.ERROR + "55P03");
        tally.add("stopped by PostgreSQL");
      } else if (agrees(ours.run(sql), expected)) {
        return true;
      }
      if (savepoints > 0) {
        goBack();
      } else {
        rollBack();
      }
      return false;
    }

    void commit() throws IOException {
      log.add(name + ": COMMIT");
      if (agrees(ours.run("COMMIT"), "")) {
        assertThat(theirs.run("COMMIT")).isEmpty();
        tally.add("committed");
        // PostgreSQL shows a table that was replaced as empty to older snapshots.
        for (Client other : clients) {
          if (replaces && other != this && other.repeatable) {
            other.rollBack();
          }
        }
      }
      rollBack();
    }

    /** To one of the last three savepoints, whose names differ. */
    private void goBack() throws IOException {
      savepoints -= random.nextInt(Math.min(3, savepoints));
      onBoth("ROLLBACK TO s" + (savepoints - 1) % 3);
      tally.add("went back");
    }

    private void failHalfway() throws IOException {
      String sql = "INSERT INTO a (id) SELECT 1 / (5000 - n) FROM generate_series(1, 5000) n";
      log.add(name + ": " + sql);
      String expected = theirs.run(sql);
      assertThat(expected).startsWith(Driver.ERROR);
      if (expected.equals(Driver.ERROR + "55P03")) {
        assertThat(ours.run("SET LOCAL lock_timeout = 20")).doesNotStartWith(Driver.ERROR);
      }
      assertThat(ours.run(sql)).isIn(CONFLICT, Driver.ERROR + "22012", expected);
      goBack();
    }

    private void onBoth(String sql) throws IOException {
      log.add(name + ": " + sql);
      assertThat(ours.run(sql)).isEqualTo(theirs.run(sql)).doesNotStartWith(Driver.ERROR);
    }

    private boolean agrees(String actual, String expected) {
      if (actual.equals(CONFLICT)) {
        tally.add("conflicts");
        return false;
      }
      assertThat(actual).as(() -> String.join("\n", log)).isEqualTo(expected);
      return true;
    }

    private void rollBack() throws IOException {
      log.add(name + " has ended");
      assertThat(ours.run("ROLLBACK") + theirs.run("ROLLBACK")).isEmpty();
      open = false;
      repeatable = false;
      replaces = false;
      savepoints = 0;
    }
  }
}
