package org.geoquilt.peers.changes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Postgis;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Plays seeded schedules of two to four clients that contend for three keys, on Geoquilt and on
 * PostgreSQL. The same statements must wait, and all must answer alike.
 *
 * <p>No outcome depends on timing, because only one statement at a time is left waiting. Whatever
 * blocks beside it ends at once, by a deadlock or by {@code lock_timeout}. The properties {@code
 * firstSeed} and {@code scripts} make a longer run.
 */
@Tag("peers")
class RandomSchedulesTest {
  private static final int STEPS = 200;
  private static final String ERROR = "ERROR ";
  private static final String CREATE = "CREATE TABLE t (id int PRIMARY KEY, n int)";
  private static final String ROWS = "SELECT id || ':' || n FROM t ORDER BY id";

  private final List<String> log = new ArrayList<>();
  private final Multiset<String> tally = TreeMultiset.create();
  private Random random;
  private Client observer;

  /** The client whose statement waits, or null. */
  private Client waiter;

  private boolean withDefinitions;

  @Test
  void testSchedulesEndAsOnPostgres() throws Exception {
    playAll();
    assertThat(tally).contains("waited", ERROR + "40P01", ERROR + "40001", ERROR + "23505");
  }

  @Test
  void testSchedulesWithDefinitionsEndAsOnPostgres() throws Exception {
    withDefinitions = true;
    playAll();
    assertThat(tally).contains("waited", ERROR + "40P01", ERROR + "55P03");
  }

  private void playAll() throws Exception {
    try (TestCluster cluster = new TestCluster(2, 2);
        Postgis postgis = new Postgis()) {
      List<Client> clients = new ArrayList<>();
      for (int number = 0; number < 5; number++) {
        clients.add(new Client(number, cluster.url(1 + number % 2), postgis.url()));
      }
      observer = clients.getLast();
      long first = Long.getLong("firstSeed", 0);
      for (long seed = first; seed < first + Long.getLong("scripts", 6); seed++) {
        play(seed, clients.subList(0, 2 + (int) (seed % 3)));
      }
    }
    System.out.println(tally);
  }

  private void play(long seed, List<Client> clients) throws Exception {
    random = new Random(seed);
    log.clear();
    log.add("seed " + seed);
    observer.send("DROP TABLE IF EXISTS t");
    observer.send(CREATE);
    for (int step = 0; step < STEPS; step++) {
      Client client = clients.get(random.nextInt(clients.size()));
      if (!client.equals(waiter)) {
        client.step(step);
      }
    }
    while (clients.stream().anyMatch(client -> client.inBlock)) {
      clients.stream()
          .filter(client -> client.inBlock && !client.equals(waiter))
          .findFirst()
          .orElseThrow()
          .end("COMMIT");
    }
    observer.send(ROWS);
  }

  /**
   * Only a lone statement tests a row's value. The two systems differ in whether a row that such a
   * test has rejected holds up others for the rest of a block. REPEATABLE READ inserts nothing,
   * since Geoquilt answers 40001 where PostgreSQL inserts a key that the snapshot still shows.
   */
  private String drawStatement(int value, boolean inBlock, boolean repeatable) {
    int key = random.nextInt(3);
    String insert = "INSERT INTO t VALUES (%d, %d)".formatted(key, value);
    String condition = inBlock || random.nextBoolean() ? "true" : "t.n % 2 = 0";
    String where = " WHERE t.id = " + key + " AND " + condition + " RETURNING n";
    return switch (random.nextInt(repeatable ? 5 : 0, 9)) {
      case 0 -> insert + " RETURNING n";
      case 1 -> insert + " ON CONFLICT DO NOTHING RETURNING n";
      case 2, 3, 4 -> insert + " ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n" + where;
      case 5, 6 -> "UPDATE t SET n = n + 1" + where;
      case 7 -> "DELETE FROM t" + where;
      default -> ROWS;
    };
  }

  /**
   * Queries and lone inserts take no table lock in Geoquilt, so definitions take their place. None
   * changes a type, which fails a waiting statement whose result has been described.
   */
  private String orDefinition(String drawn, int value, boolean inBlock) {
    boolean isLoneInsert = !inBlock && drawn.startsWith("INSERT") && !drawn.contains("CONFLICT");
    if (!withDefinitions || !(drawn.equals(ROWS) || isLoneInsert)) {
      return drawn;
    }
    return switch (random.nextInt(5)) {
      case 0 -> "TRUNCATE TABLE t";
      case 1 -> "ALTER TABLE t ALTER n TYPE int USING n + 1";
      case 2 -> "ALTER TABLE t ADD c%d int DEFAULT %<d".formatted(value);
      case 3 -> "ALTER TABLE t ADD CHECK (n %% 7 <> %d)".formatted(value % 7);
      default -> "DROP TABLE t; " + CREATE;
    };
  }

  /**
   * Waits until the statement has ended or is blocked on both, and returns whether it has ended.
   */
  private boolean hasEnded(Client client) {
    String blocked = "SELECT pg_blocking_pids(%s) <> '{}'".formatted(client.theirPid);
    TestCluster.await(() -> client.theirAnswer.isDone() || observer.theirs.sees(blocked, "t"));
    if (client.theirAnswer.isDone()) {
      return true;
    }
    String event = "SELECT wait_event_type FROM pg_stat_activity WHERE pid = " + client.ourPid;
    TestCluster.await(() -> client.ourAnswer.isDone() || observer.ours.sees(event, "Lock"));
    assertThat(client.ourAnswer).as(this::history).isNotDone();
    return false;
  }

  private String history() {
    return String.join("\n", log);
  }

  private static Future<String> start(SqlClient client, String sql) {
    FutureTask<String> task =
        new FutureTask<>(
            () -> {
              try {
                return String.join(" ", client.run(sql));
              } catch (SQLException failure) {
                return ERROR + failure.getSQLState();
              }
            });
    Thread.startVirtualThread(task);
    return task;
  }

  private final class Client {
    final int number;
    final SqlClient ours;
    final SqlClient theirs;
    final String ourPid;
    final String theirPid;
    Future<String> ourAnswer;
    Future<String> theirAnswer;
    boolean inBlock;
    boolean repeatable;
    boolean hasSavepoint;

    Client(int number, String ourUrl, String theirUrl) throws SQLException {
      this.number = number;
      ours = new SqlClient(DriverManager.getConnection(ourUrl));
      theirs = new SqlClient(DriverManager.getConnection(theirUrl));
      ourPid = ours.run("SELECT pg_backend_pid()").getFirst();
      theirPid = theirs.run("SELECT pg_backend_pid()").getFirst();
    }

    void step(int value) throws Exception {
      int choice = random.nextInt(16);
      if (!inBlock && choice < 10) {
        inBlock = true;
        // Geoquilt answers 40001 where a table is altered after such a snapshot.
        repeatable = choice < 3 && !withDefinitions;
        send(repeatable ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN");
      } else if (choice < 3) {
        end(choice == 0 ? "ROLLBACK" : "COMMIT");
      } else if (choice == 3) {
        hasSavepoint = true;
        send("SAVEPOINT s");
      } else if (choice == 4 && hasSavepoint) {
        send("ROLLBACK TO s");
      } else {
        send(orDefinition(drawStatement(value, inBlock, inBlock && repeatable), value, inBlock));
      }
    }

    void end(String command) throws Exception {
      inBlock = false;
      hasSavepoint = false;
      send(command);
    }

    void send(String sql) throws Exception {
      log.add(number + ": " + sql);
      boolean writes = sql.contains("RETURNING") || sql.contains("TABLE");
      if (writes && waiter != null) {
        sendImpatiently(sql);
      } else {
        if (writes) {
          theirs.run("SET deadlock_timeout = '1h'; SET lock_timeout = 0");
          ours.run("SET lock_timeout = 0");
        }
        theirAnswer = start(theirs, sql);
        ourAnswer = start(ours, sql);
        if (!hasEnded(this)) {
          waiter = this;
          tally.add("waited");
          return;
        }
      }
      compareAnswers();
      if (waiter != null && hasEnded(waiter)) {
        Client released = waiter;
        waiter = null;
        released.compareAnswers();
      }
    }

    /** Geoquilt frees locks in the background, so it gets a timeout only where one is due. */
    private void sendImpatiently(String sql) throws Exception {
      theirs.run("SET deadlock_timeout = 1; SET lock_timeout = 100");
      theirAnswer = start(theirs, sql);
      ours.run("SET lock_timeout = " + (theirAnswer.get().equals(ERROR + "55P03") ? 1 : 0));
      ourAnswer = start(ours, sql);
    }

    private void compareAnswers() throws Exception {
      String expected = theirAnswer.get();
      log.add(number + " -> " + expected);
      assertThat(ourAnswer)
          .as(RandomSchedulesTest.this::history)
          .succeedsWithin(Duration.ofMinutes(3))
          .as(RandomSchedulesTest.this::history)
          .isEqualTo(expected);
      tally.add(expected.startsWith(ERROR) ? expected : "succeeded");
      if (expected.startsWith(ERROR) && hasSavepoint) {
        send("ROLLBACK TO s");
      } else if (expected.startsWith(ERROR) && inBlock) {
        end("ROLLBACK");
      }
    }
  }
}
