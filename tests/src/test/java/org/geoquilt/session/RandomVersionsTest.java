package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.geoquilt.TestSize;
import org.geoquilt.cluster.controller.LayerWatch;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Compares system.added and system.removed with the difference of two versions, while rows change,
 * merge and move. Every write gives its rows new stamps, so their values tell rows apart.
 */
@Tag("slow")
class RandomVersionsTest {
  private static final int STEPS =
      Integer.getInteger("changes.steps", TestSize.briefOrFull(12, 24));

  /** Points, small shapes, a few giants, and rows without a place. */
  private static final String ROWS =
      """
      SELECT nextval('stamps'), md5(i::text), CASE
        WHEN i %% 53 = 0 THEN NULL
        WHEN NOT %2$s THEN ST_Point(random() * 100, random() * 60)
        WHEN i %% 97 = 1 THEN ST_Buffer(ST_Point(random() * 100, random() * 60), 25, 600)
        ELSE ST_Buffer(ST_Point(random() * 100, random() * 60), random() * 2, 2) END
      FROM generate_series(1, %1$d) i""";

  private static final List<String> QUERIES =
      List.of(
          "SELECT stamp, note, md5(ST_AsBinary(geom)) FROM %s t",
          "SELECT stamp, z.id FROM %s t JOIN zones z ON ST_Intersects(z.geom, t.geom)",
          "SELECT stamp, count(*) FROM %s t JOIN posts p ON ST_DWithin(p.geom, t.geom, 1.5) GROUP BY 1");
  private static final String TOTALS =
      "SELECT count(*), coalesce(sum(stamp), 0) FROM %s t JOIN zones z ON ST_Intersects(z.geom, t.geom)";

  private record State(String version, List<Set<String>> answers) {}

  private final long seed = Long.getLong("changes.seed", 1);
  private final Random random = new Random(seed);

  @Test
  void testChangesAreTheDifferenceOfTwoVersions() throws SQLException {
    TestCluster cluster = new TestCluster(3);
    try (HistoryFixture history = new HistoryFixture(cluster)) {
      history.commit(
          "CREATE SEQUENCE stamps",
          "CREATE TABLE zones AS SELECT i AS id, ST_Buffer(ST_Point(i * 7 % 100, i * 11 % 60), 6) AS geom FROM generate_series(1, 40) i",
          "CREATE TABLE posts AS SELECT ST_Point(i * 0.37 % 100, i * 0.91 % 60) AS geom FROM generate_series(1, 500) i");
      List<List<State>> states = List.of(new ArrayList<>(), new ArrayList<>());
      List<String> tables = List.of("points", "shapes");
      for (String table : tables) {
        history.commit(
            "CREATE TABLE " + table + " (stamp bigint, note text, geom geometry)",
            insert(table, 1500));
      }
      for (int step = 0; step < STEPS; step++) {
        if (step == STEPS / 3) {
          tables.forEach(table -> LayerWatch.awaitOneLayer(cluster, table));
        } else if (step == STEPS / 2) {
          cluster.start("worker-4", "worker-5", "worker-6", "worker-7");
          history.commit("CALL system.drain('worker-1')", "CALL system.rebalance()");
          cluster.kill("worker-1");
        }
        for (String table : tables) {
          List<State> known = states.get(tables.indexOf(table));
          known.add(stateOf(table, history.commit(change(table)), history.admin()));
          int until = random.nextInt(known.size());
          check(table, known.get(Math.max(0, step - 1)), known.getLast(), history.admin());
          check(table, known.get(random.nextInt(until + 1)), known.get(until), history.admin());
        }
      }
    }
  }

  private static String insert(String table, int rows) {
    return "INSERT INTO " + table + " " + ROWS.formatted(rows, table.equals("shapes"));
  }

  private String change(String table) {
    int modulus = random.nextBoolean() ? random.nextInt(2, 6) : random.nextInt(20, 200);
    String some = " WHERE stamp %% %d = %d".formatted(modulus, random.nextInt(modulus));
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> insert(table, random.nextInt(1, 120));
      case 3, 4, 5 -> "DELETE FROM " + table + some;
      case 6, 7, 8 ->
          "UPDATE %s SET stamp = nextval('stamps'), geom = ST_Translate(geom, %d, 0)%s"
              .formatted(table, random.nextInt(2) * 9, some);
      case 9 -> insert(table, 400) + "; DELETE FROM " + table + some;
      case 10 ->
          "CREATE TABLE staging (LIKE %1$s); %2$s; DELETE FROM staging%3$s; COMMIT; CALL system.append('staging', '%1$s')"
              .formatted(table, insert(table, 80).replaceFirst(table, "staging"), some);
      default -> "TRUNCATE " + table + "; " + insert(table, 1000);
    };
  }

  private static State stateOf(String table, String version, SqlClient client) throws SQLException {
    List<Set<String>> answers = new ArrayList<>();
    for (String query : QUERIES) {
      answers.add(Set.copyOf(client.run(query.formatted(table))));
    }
    return new State(version, answers);
  }

  private void check(String table, State since, State until, SqlClient client) throws SQLException {
    String arguments = "('%s', %s, %s)".formatted(table, since.version, until.version);
    compare("system.added" + arguments, until, since, client);
    compare("system.removed" + arguments, since, until, client);
  }

  private void compare(String call, State having, State lacking, SqlClient client)
      throws SQLException {
    for (int at = 0; at < QUERIES.size(); at++) {
      String query = QUERIES.get(at).formatted(call);
      assertThat(client.run(query).stream().sorted().toList())
          .as("%s, with seed %d", query, seed)
          .isEqualTo(difference(having, lacking, at).stream().sorted().toList());
    }
    Set<String> pairs = difference(having, lacking, 1);
    long stamps = pairs.stream().mapToLong(pair -> Long.parseLong(pair.split("\\|", -1)[0])).sum();
    assertThat(client.run(TOTALS.formatted(call)))
        .as("the totals of %s, with seed %d", call, seed)
        .containsExactly(pairs.size() + "|" + stamps);
  }

  private static Set<String> difference(State having, State lacking, int query) {
    return Sets.difference(having.answers.get(query), lacking.answers.get(query));
  }
}
