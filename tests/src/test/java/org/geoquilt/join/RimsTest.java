package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;

/**
 * Joins of shapes stop asking their neighbours, and stay right while the neighbours' rows change.
 */
@Tag("slow")
class RimsTest {
  private static final String CHAIN =
      "SELECT count(*) || ' ' || sum(a.id + 7 * b.id + 31 * c.id) FROM plots a JOIN ponds b ON ST_Intersects(a.g, b.g)"
          + " JOIN plots c ON ST_Intersects(b.g, c.g)";
  private static final String LONELY =
      "SELECT count(*) || ' ' || sum(a.id) FROM plots a WHERE NOT EXISTS (SELECT FROM ponds b WHERE ST_Intersects(a.g, b.g))";
  private static final String NEAR =
      "SELECT count(*) || ' ' || sum(a.id + 7 * b.id) FROM plots a JOIN ponds b ON ST_DWithin(a.g, b.g, 0.5)";

  private record Row(int id, Envelope box) {
    /** Every fortieth is a giant. */
    String sql() {
      return "(%d, ST_Segmentize(ST_MakeEnvelope(%s, %s, %s, %s), %s))"
          .formatted(
              id,
              box.getMinX(),
              box.getMinY(),
              box.getMaxX(),
              box.getMaxY(),
              id % 40 == 0 ? box.getWidth() / 600 : 100);
    }
  }

  private final TestCluster cluster = new TestCluster(12);
  private final Random random = new Random(8);
  private final List<Row> plots = new ArrayList<>();
  private final List<Row> ponds = new ArrayList<>();
  private SqlClient analyst;
  private int lastId;

  @BeforeEach
  void load() throws SQLException {
    analyst = new SqlClient(cluster.connect());
    analyst.run("CREATE TABLE plots (id int, g geometry); CREATE TABLE ponds (id int, g geometry)");
    insert("plots", plots, 1500);
    insert("ponds", ponds, 1000);
    cluster.catalog().setMinTiles(256);
    analyst.run("CALL system.rebalance()");
  }

  @AfterEach
  void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  @Test
  void testWarmJoinsAskNoNeighbour() throws SQLException {
    assertThat(tasksBeyondOneEach(CHAIN)).isPositive();
    warmUp();
    assertThat(answers(analyst)).isEqualTo(expected());

    analyst.run("SET geoquilt.use_rims = off");
    assertThat(tasksBeyondOneEach(CHAIN)).isPositive();
    assertThat(tasksBeyondOneEach(NEAR)).isPositive();
    assertThat(answers(analyst)).isEqualTo(expected());
  }

  @Test
  void testChangesNextDoor() throws SQLException {
    try (SqlClient earlier = new SqlClient(cluster.connect())) {
      for (int round = 0; round < 3; round++) {
        warmUp();
        List<String> before = expected();
        earlier.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(answers(earlier)).isEqualTo(before);
        for (int change = 0; change < 8; change++) {
          analyst.run("BEGIN");
          insert("ponds", ponds, 2);
          insert("plots", plots, 2);
          analyst.run(
              "DELETE FROM ponds WHERE id = " + ponds.remove(random.nextInt(ponds.size())).id);
          analyst.run(
              "DELETE FROM plots WHERE id = " + plots.remove(random.nextInt(plots.size())).id);
          assertThat(answers(analyst)).as("before the commit").isEqualTo(expected());
          analyst.run("COMMIT");
          assertThat(answers(analyst)).as("after the commit").isEqualTo(expected());
        }
        warmUp();
        assertThat(answers(analyst)).as("with new copies").isEqualTo(expected());
        assertThat(answers(earlier)).as("in a snapshot older than the copies").isEqualTo(before);
        earlier.run("COMMIT");
      }
    }
  }

  /** The new shapes lie where others do, so they need no keys that have not been copied. */
  @Test
  void testChangesCauseNoProbeAtAnySnapshot() throws SQLException {
    try (SqlClient earlier = new SqlClient(cluster.connect())) {
      analyst.run("SET geoquilt.even_shares = on");
      earlier.run("SET geoquilt.even_shares = on");
      warmUp();
      List<String> before = expected();
      earlier.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(answers(earlier)).isEqualTo(before);
      for (int change = 0; change < 7; change++) {
        List<Row> twins =
            random
                .ints(30, 0, ponds.size())
                .mapToObj(ponds::get)
                .filter(pond -> pond.id % 40 != 0)
                .map(pond -> new Row(lastId += lastId % 40 == 39 ? 2 : 1, pond.box))
                .toList();
        insert("ponds", ponds, twins);
        int lost = change;
        analyst.run("DELETE FROM ponds WHERE id % 50 = " + lost);
        ponds.removeIf(pond -> pond.id % 50 == lost);

        assertThat(tasksBeyondOneEach(analyst, CHAIN)).as("after change %d", change).isZero();
        assertThat(answers(analyst)).isEqualTo(expected());
      }
      assertThat(tasksBeyondOneEach(earlier, CHAIN)).as("in an old snapshot").isZero();
      assertThat(answers(earlier)).isEqualTo(before);
    }
  }

  /** The copies must catch up from other mirrors, and later from one that has missed changes. */
  @Test
  void testChangesWhileANeighbourIsDown() throws SQLException {
    warmUp();
    for (int round = 0; round < 4; round++) {
      String worker = "worker-" + (3 + round / 2 * 5);
      if (round % 2 == 0) {
        cluster.kill(worker);
      } else {
        cluster.start(worker);
      }
      int lost = round;
      insert("ponds", ponds, 40);
      analyst.run("DELETE FROM plots WHERE id % 50 = " + lost);
      plots.removeIf(plot -> plot.id % 50 == lost);

      List<String> expected = expected();
      for (int asking = 0; asking < 6; asking++) {
        assertThat(answers(analyst)).as("in round %d", round).isEqualTo(expected);
      }
    }
    warmUp();
    assertThat(answers(analyst)).isEqualTo(expected());
  }

  @Test
  void testInsertionsExtendTheCopies() throws SQLException {
    try (SqlClient earlier = new SqlClient(cluster.connect())) {
      for (int round = 0; round < 7; round++) {
        warmUp();
        List<String> before = expected();
        earlier.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(answers(earlier)).isEqualTo(before);

        insert("ponds", ponds, 40);
        if (round == 5) {
          analyst.run("DELETE FROM ponds WHERE id % 100 = 0");
          ponds.removeIf(pond -> pond.id % 100 == 0);
        }

        warmUp();
        assertThat(answers(analyst)).isEqualTo(expected());
        assertThat(answers(earlier)).isEqualTo(before);
        earlier.run("COMMIT");
      }
    }
  }

  /** So many giants have the rims fold their layers, and hand the join indexes on. */
  @Test
  void testAnswersStayRightWhileRimsFold() throws SQLException {
    for (int round = 0; round < 2; round++) {
      warmUp();
      List<Row> giants =
          random
              .ints(150, 0, ponds.size())
              .mapToObj(pond -> new Row(lastId += 40 - lastId % 40, ponds.get(pond).box))
              .toList();
      insert("ponds", ponds, giants);
      int lost = round;
      analyst.run("DELETE FROM ponds WHERE id % 50 = " + lost);
      ponds.removeIf(pond -> pond.id % 50 == lost);
      List<String> expected = expected();
      for (int asking = 0; asking < 6; asking++) {
        assertThat(answers(analyst)).as("in round %d", round).isEqualTo(expected);
      }
    }
  }

  private void insert(String table, List<Row> model, int count) throws SQLException {
    List<Row> rows = new ArrayList<>();
    while (rows.size() < count) {
      double x = random.nextDouble(80);
      double y = random.nextDouble(80);
      rows.add(
          new Row(
              ++lastId,
              new Envelope(x, x + random.nextDouble(0.5, 4), y, y + random.nextDouble(0.5, 4))));
    }
    insert(table, model, rows);
  }

  private void insert(String table, List<Row> model, List<Row> rows) throws SQLException {
    analyst.run(
        "INSERT INTO "
            + table
            + " VALUES "
            + rows.stream().map(Row::sql).collect(Collectors.joining(", ")));
    model.addAll(rows);
  }

  /** Each query may go to other mirrors, so one quiet round is not enough. */
  private void warmUp() {
    TestCluster.await(
        () -> {
          int extra = 0;
          for (int round = 0; round < 4; round++) {
            extra +=
                tasksBeyondOneEach(CHAIN) + tasksBeyondOneEach(LONELY) + tasksBeyondOneEach(NEAR);
          }
          return extra == 0;
        });
  }

  private int tasksBeyondOneEach(String query) {
    return tasksBeyondOneEach(analyst, query);
  }

  private static int tasksBeyondOneEach(SqlClient client, String query) {
    try {
      String plan = String.join("\n", client.run("EXPLAIN ANALYZE " + query));
      return Pattern.compile("(?s)Workers: (\\d+).*, tasks: (\\d+)")
          .matcher(plan)
          .results()
          .mapToInt(found -> Integer.parseInt(found.group(2)) - Integer.parseInt(found.group(1)))
          .max()
          .orElseThrow(() -> new AssertionError(plan));
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static List<String> answers(SqlClient client) throws SQLException {
    return List.of(
        client.run(CHAIN).getFirst(), client.run(LONELY).getFirst(), client.run(NEAR).getFirst());
  }

  private List<String> expected() {
    List<Long> chains = new ArrayList<>();
    List<Long> near = new ArrayList<>();
    for (Row b : ponds) {
      List<Row> met = plots.stream().filter(a -> a.box.intersects(b.box)).toList();
      met.forEach(a -> met.forEach(c -> chains.add(a.id + 7L * b.id + 31L * c.id)));
      plots.stream()
          .filter(a -> a.box.distance(b.box) <= 0.5)
          .forEach(a -> near.add(a.id + 7L * b.id));
    }
    List<Long> lonely =
        plots.stream()
            .filter(a -> ponds.stream().noneMatch(b -> a.box.intersects(b.box)))
            .map(a -> (long) a.id)
            .toList();
    return List.of(countAndSum(chains), countAndSum(lonely), countAndSum(near));
  }

  private static String countAndSum(List<Long> values) {
    return values.size() + " " + values.stream().mapToLong(Long::longValue).sum();
  }
}
