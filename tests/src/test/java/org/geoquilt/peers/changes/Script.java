package org.geoquilt.peers.changes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.client.Workspace;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.changes.Side.Outcome;
import org.geoquilt.session.SqlClient;

/** One seed's statements, blocks and races, with the cluster disturbed in between. */
final class Script {
  private static final int STEPS = Integer.getInteger("steps", 60);

  /** PostgreSQL does not notice an unfilled materialised view that its plan never reads. */
  private static final List<String> REFUSALS = List.of("0A000", "55000");

  private static final String DUPLICATE = "23505";
  private static final String CONFLICT = "40001";

  /** Both systems, and a second connection to the cluster. */
  record Stage(
      TestCluster cluster, int workers, Side ours, Side rival, Side postgis, Path scratch) {}

  private final long seed;
  private final Stage stage;
  private final Side ours;
  private final Side postgis;
  private final RandomValues values;
  private final Multiset<String> tally;
  private final List<String> log = new ArrayList<>();

  Script(long seed, Stage stage, Multiset<String> tally) {
    this.seed = seed;
    this.stage = stage;
    this.tally = tally;
    ours = stage.ours;
    postgis = stage.postgis;
    values = new RandomValues(new SplittableRandom(seed));
  }

  void run() throws IOException {
    try {
      dropAll(ours);
      dropAll(postgis);
      for (int step = 0; step < STEPS; step++) {
        // Mostly the workers write, however few the rows; with 2, after the gateway has tried.
        String few = "SET geoquilt.small_write_rows = " + List.of(0, 0, 2, 0, 1000).get(step % 5);
        String exchanged = "; SET geoquilt.gather_rows = " + List.of(0, 1_000_000, 4).get(step % 3);
        List.of(ours, stage.rival)
            .forEach(side -> assertThat(noted(side, few + exchanged).failed()).isFalse());
        switch (values.random().nextInt(10)) {
          case 0, 1 -> block();
          case 2, 3 -> {
            // One thread plays both sides, so neither may wait for the other.
            try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(stage.cluster)) {
              race();
            }
          }
          default -> alone(generator().any());
        }
        sometimesDisturb();
        if (values.oneIn(3)) {
          requireSame(false);
        }
      }
      requireSame(false);
      backUpAndRestore();
      requireSame(false);
    } catch (AssertionError | SQLException failure) {
      throw new AssertionError(
          "seed " + seed + ":\n" + String.join(";\n", log) + "\n" + failure.getMessage(), failure);
    }
  }

  private void alone(String sql) {
    postgis.run("BEGIN");
    Outcome expected = postgis.run(sql);
    // PostgreSQL checks a key row by row, so an UPDATE may fail there that ends without duplicates.
    boolean agreed = !(expected.is(DUPLICATE) && sql.startsWith("UPDATE")) && agree(sql, expected);
    postgis.run(agreed ? "COMMIT" : "ROLLBACK");
  }

  private void block() throws SQLException {
    both("BEGIN");
    boolean alive = true;
    for (int left = values.random().nextInt(2, 8); alive && left > 0; left--) {
      String sql = generator().any();
      postgis.run("SAVEPOINT tried");
      Outcome expected = postgis.run(sql);
      if (expected.failed()) {
        postgis.run("ROLLBACK TO tried");
      } else {
        alive = agree(sql, expected);
        sometimesDisturb();
      }
    }
    if (alive && values.oneIn(2)) {
      requireSame(true);
    }
    both(alive && !values.oneIn(5) ? "COMMIT" : "ROLLBACK");
  }

  /** Runs it on the cluster, and says whether it has succeeded on both sides. */
  private boolean agree(String sql, Outcome expected) {
    Outcome actual = noted(ours, sql);
    boolean refused = REFUSALS.stream().anyMatch(actual::is);
    tally.add(refused ? "refused" : actual.failed() ? "failed alike" : "succeeded");
    if (!refused) {
      assertThat(actual.failed())
          .as("%s, but PostGIS: %s", actual, expected)
          .isEqualTo(expected.failed());
      assertThat(actual.failed() ? actual.state() : actual).isNotEqualTo("XX000");
      assertThat(actual.failed() ? expected : actual).isEqualTo(expected);
    }
    return !actual.failed();
  }

  /** What two open transactions commit must be what they would do in one order or the other. */
  private void race() throws SQLException {
    ChangeGenerator generator = generator();
    String table = values.among(ChangeGenerator.TABLES);
    if (!generator.isUsable(table)) {
      return;
    }
    List<Side> sides = List.of(ours, stage.rival);
    alone(generator.copy(table));
    List<String> statements =
        sides.stream()
            .map(_ -> values.oneIn(3) ? generator.removal(table) : generator.confinedTo(table))
            .toList();
    List<Integer> open = new ArrayList<>();
    for (int who = 0; who < sides.size(); who++) {
      noted(sides.get(who), "BEGIN");
      if (noted(sides.get(who), statements.get(who)).failed()) {
        noted(sides.get(who), "ROLLBACK");
      } else {
        open.add(values.oneIn(2) ? 0 : open.size(), who);
      }
    }
    List<String> committed = new ArrayList<>();
    for (int who : open) {
      sometimesDisturb();
      Outcome commit = noted(sides.get(who), "COMMIT");
      assertThat(commit.state()).isIn(null, DUPLICATE, CONFLICT, "42P07");
      if (!commit.failed()) {
        committed.add(statements.get(who));
      }
    }
    tally.add("races of " + open.size() + " with " + committed.size() + " commits");
    assertThat(explains(committed) || explains(committed.reversed())).as("an order fits").isTrue();
  }

  private boolean explains(List<String> order) throws SQLException {
    postgis.run("BEGIN");
    boolean fits =
        order.stream().noneMatch(sql -> postgis.run(sql).failed())
            && postgis.contents(true).equals(ours.contents(true));
    postgis.run(fits ? "COMMIT" : "ROLLBACK");
    return fits;
  }

  private void sometimesDisturb() throws SQLException {
    if (!values.oneIn(25)) {
      return;
    }
    TestCluster cluster = stage.cluster;
    if (values.oneIn(2)) {
      String worker = "worker-" + values.random().nextInt(1, stage.workers + 1);
      log.add("-- restart " + worker);
      cluster.kill(worker);
      cluster.start(worker);
    }
    log.add("-- rebalance");
    cluster.catalog().setMinTiles(1 << values.random().nextInt(4, 9));
    try (SqlClient operator = new SqlClient(cluster.connect())) {
      operator.run("CALL system.rebalance()");
    }
    tally.add("disturbances");
  }

  private void backUpAndRestore() throws IOException, SQLException {
    log.add("-- back up and restore");
    Path directory = stage.scratch.resolve("backup-" + seed);
    try (SnapshotReaders readers = new SnapshotReaders(_ -> stage.cluster.connect(), 2)) {
      new Backup(readers, directory, Workspace.SILENT).run();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    try (Connection connection = stage.cluster.connect()) {
      dropAll(ours);
      ours.analyst().run("DROP TABLE probes");
      new Restore(connection, directory).run();
    }
    for (int step = 0; step < STEPS / 6; step++) {
      alone(generator().any());
    }
  }

  private static void dropAll(Side side) throws SQLException {
    side.analyst()
        .run("DROP TABLE IF EXISTS " + String.join(", ", ChangeGenerator.TABLES) + " CASCADE");
  }

  private void requireSame(boolean inBlock) throws SQLException {
    assertThat(ours.contents(inBlock)).containsExactlyElementsOf(postgis.contents(inBlock));
  }

  private ChangeGenerator generator() throws SQLException {
    return new ChangeGenerator(values, postgis.relations());
  }

  private void both(String sql) {
    assertThat(noted(ours, sql)).isEqualTo(postgis.run(sql));
  }

  private Outcome noted(Side side, String sql) {
    Outcome outcome = side.run(sql);
    String shortened = sql.replaceAll("POLYGON\\(\\([^)]{200,}", "POLYGON((...");
    log.add(
        (side.equals(ours) ? "" : "/* rival */ ")
            + Ascii.truncate(shortened, 600, "...")
            + (outcome.failed() ? " -- " + outcome.state() : ""));
    return outcome;
  }
}
