package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks periods that end at about now(), beside loads that are being committed. */
@Tag("slow")
class PeriodsByTimeTest {
  private static final int FEEDS = 2;
  private static final int ROWS = 200;

  /** A gateway's clock may be a little behind the coordinators', or ahead of them. */
  private static final List<String> ENDS =
      List.of("now()", "now()", "now() - interval '3 ms'", "now() + interval '3 ms'");

  private final CountDownLatch fed = new CountDownLatch(FEEDS);

  @Test
  void testEachRowIsInOnePeriodAndNoTimeHasARowThatALaterQueryLacked() throws Exception {
    try (HistoryFixture history = new HistoryFixture(new TestCluster(3, 1));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      history.commit("CREATE TABLE sightings (id int)");
      String start = history.admin().run("SELECT now()").getFirst();
      List<Future<Void>> clients = new ArrayList<>();
      for (int number = 0; number < FEEDS; number++) {
        int own = number;
        clients.add(threads.submit(() -> feed(history.cluster(), own)));
        clients.add(threads.submit(() -> watch(history.cluster(), own, start)));
      }
      clients.add(threads.submit(() -> count(history)));
      for (Future<Void> client : clients) {
        client.get();
      }
    }
  }

  private Void feed(TestCluster cluster, int number) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(number + 1))) {
      for (int id = number * ROWS; id < (number + 1) * ROWS; id++) {
        client.run("INSERT INTO sightings VALUES (" + id + ")");
      }
    } finally {
      fed.countDown();
    }
    return null;
  }

  private Void watch(TestCluster cluster, int number, String start) throws SQLException {
    Random random = new Random(number);
    List<Integer> reported = new ArrayList<>();
    String since = start;
    try (SqlClient client = new SqlClient(cluster.connect(number + 2))) {
      for (boolean isLast = false; !isLast; ) {
        isLast = fed.getCount() == 0;
        String end = isLast ? "now()" : ENDS.get(random.nextInt(ENDS.size()));
        String until = "greatest(%s, timestamptz '%s')".formatted(end, since);
        List<String> rows =
            client.run(
                "SELECT %s, 0 UNION ALL SELECT NULL, id FROM system.added('sightings', '%s', %1$s) ORDER BY 1"
                    .formatted(until, since));
        since = rows.getFirst().replaceFirst("\\|0$", "");
        rows.stream()
            .skip(1)
            .forEach(row -> reported.add(Integer.valueOf(row.replaceFirst(".*\\|", ""))));
      }
    }
    assertThat(reported.stream().sorted())
        .isEqualTo(IntStream.range(0, FEEDS * ROWS).boxed().toList());
    return null;
  }

  private Void count(HistoryFixture history) throws SQLException {
    Map<String, Integer> seen = new TreeMap<>();
    while (fed.getCount() > 0 && seen.size() < 100) {
      String time = history.admin().run("SELECT now()").getFirst();
      seen.put(
          time, Integer.valueOf(history.admin().run("SELECT count(*) FROM sightings").getFirst()));
    }
    for (Map.Entry<String, Integer> look : seen.entrySet()) {
      String then = history.read(look.getKey(), "SELECT count(*) FROM sightings").getFirst();
      assertThat(Integer.valueOf(then)).as(look.getKey()).isLessThanOrEqualTo(look.getValue());
    }
    return null;
  }
}
