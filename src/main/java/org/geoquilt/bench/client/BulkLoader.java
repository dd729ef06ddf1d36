package org.geoquilt.bench.client;

import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Texts;

/**
 * Loads Atlas from several machines, each table as one atomic load. One leader reserves the layout
 * from a sample and creates staging tables; every machine's writers fill those; the leader then
 * appends them. They meet only in the database.
 *
 * @param writers how many connections of each machine load sightings; the other tables get one
 */
public record BulkLoader(Server server, Atlas atlas, int machines, int writers, PrintStream out) {
  private static final String STAGING = "incoming_";

  /** Its one row begins the labels of this run's loads. */
  private static final String RUN = STAGING + "run";

  /** For each worker, the rows of one sample of sightings, and of the only sample of shapes. */
  private static final int SIGHTINGS_SAMPLED = 8192;

  private static final int SHAPES_SAMPLED = 512;

  /** Two samples know a worker's share to under 1%. */
  private static final int SIGHTING_SAMPLES = 2;

  /** These are all weighed, since the giants among them stand for no other row. */
  private static final int FIRST_RESERVES = 16;

  private static final int ATTEMPTS = 3;
  private static final Duration GLANCE = Duration.ofSeconds(1);

  /** How long a machine waits for the others with no news of them. */
  private static final Duration PATIENCE = Duration.ofMinutes(15);

  private record Share(AtlasTable table, int part, int parts) {}

  /** Does the work of one machine, counted from 1. The first is also the leader. */
  public void load(int machine) throws SQLException, InterruptedException {
    Threads.run(
        machine == 1 ? 2 : 1,
        role -> {
          if (role == 0) {
            feed(machine - 1);
          } else {
            lead();
          }
        });
  }

  private void lead() throws SQLException, InterruptedException {
    long started = System.nanoTime();
    try (Client reserving = server.connect(0);
        Client client = server.connect(0)) {
      client.execute(String.join("\n", Texts.schema()));
      reserve(reserving);
      out.printf("%8.1f s  tiles placed%n", Waits.secondsSince(started));
      String run = UUID.randomUUID().toString();
      client.execute(
          String.join("\n", Texts.schema()).replace("TABLE ", "TABLE " + STAGING)
              + "CREATE TABLE %s AS SELECT '%s'::text AS name".formatted(RUN, run));
      awaitShares(client, run, started);
      for (AtlasTable table : AtlasTable.values()) {
        client.execute("CALL system.append('%s%s', '%2$s')".formatted(STAGING, table.sqlName()));
      }
      client.execute("DROP TABLE " + RUN);
      out.printf("%8.1f s  all acknowledged%n", Waits.secondsSince(started));
    }
  }

  /** Leaves a transaction open, which the end of the connection rolls back. */
  private void reserve(Client client) throws SQLException {
    long workers = client.number("SELECT count(*) FROM system.workers");
    client.execute("SET idle_in_transaction_session_timeout = 0");
    client.execute("BEGIN");
    for (AtlasTable table : AtlasTable.values()) {
      long whole = table == AtlasTable.RESERVES ? FIRST_RESERVES : 0;
      weigh(client, table, new Atlas.Ids(0, whole, 1), 1);
      boolean points = table == AtlasTable.SIGHTINGS;
      int samples = points ? SIGHTING_SAMPLES : 1;
      long wanted = workers * samples * (points ? SIGHTINGS_SAMPLED : SHAPES_SAMPLED);
      long factor = Math.max(1, atlas.ids(table) / wanted);
      for (int sample = 0; sample < samples; sample++) {
        Atlas.Ids ids = new Atlas.Ids(whole + sample, atlas.ids(table), factor * samples);
        weigh(client, table, ids, factor);
      }
    }
    client.execute("CALL system.reserve()");
  }

  private void weigh(Client client, AtlasTable table, Atlas.Ids ids, long factor)
      throws SQLException {
    client.copy(table.sqlName(), csv -> atlas.writeCsv(table, ids, csv, _ -> {}));
    client.execute("CALL system.expect(" + factor + ")");
  }

  private void awaitShares(Client client, String run, long started)
      throws SQLException, InterruptedException {
    String query =
        "SELECT count(*), sum(rows) FROM system.loads WHERE state = 'committed' AND label LIKE '%s%%'"
            .formatted(run);
    int all = machines * shares(0).size();
    long lastNews = System.nanoTime();
    for (int done = 0; done < all; ) {
      pause(lastNews, "the other machines' loads");
      List<String> progress = client.rows(query).getFirst();
      if (Integer.parseInt(progress.getFirst()) > done) {
        done = Integer.parseInt(progress.getFirst());
        lastNews = System.nanoTime();
        out.printf(
            "%8.1f s  %d of %d shares, %s rows%n",
            Waits.secondsSince(started), done, all, progress.getLast());
      }
    }
  }

  private List<Share> shares(int machine) {
    List<Share> shares = new ArrayList<>();
    for (AtlasTable table : AtlasTable.values()) {
      int each = table == AtlasTable.SIGHTINGS ? writers : 1;
      for (int writer = 0; writer < each; writer++) {
        shares.add(new Share(table, machine * each + writer, machines * each));
      }
    }
    return shares;
  }

  private void feed(int machine) throws SQLException, InterruptedException {
    String run = awaitRun();
    List<Share> shares = shares(machine);
    Threads.run(shares.size(), number -> write(run, shares.get(number), number));
  }

  private String awaitRun() throws SQLException, InterruptedException {
    String exists = "SELECT count(*) FROM information_schema.tables WHERE table_name = '%s'";
    long started = System.nanoTime();
    try (Client client = server.connect(0)) {
      while (client.number(exists.formatted(RUN)) == 0) {
        pause(started, "machine 1");
      }
      return client.rows("SELECT name FROM " + RUN).getFirst().getFirst();
    }
  }

  /** The label makes it safe to send a share again, whatever became of the last attempt. */
  private void write(String run, Share share, int number) throws SQLException {
    String label = "%s %s %d".formatted(run, share.table.sqlName(), share.part);
    for (int attempt = 1; ; attempt++) {
      try (Client client = server.connect(number + attempt)) {
        client.execute("SET geoquilt.load_label = '" + label + "'");
        client.copy(
            STAGING + share.table.sqlName(),
            csv -> atlas.writeCsv(share.table, share.part, share.parts, csv, _ -> {}));
        return;
      } catch (SQLException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        out.println("sending " + label + " again: " + e.getMessage());
      }
    }
  }

  private static void pause(long lastNews, String awaited) throws InterruptedException {
    if (Waits.secondsSince(lastNews) > PATIENCE.toSeconds()) {
      throw new IllegalStateException(
          "no news of " + awaited + " for " + PATIENCE.toMinutes() + " minutes");
    }
    Thread.sleep(GLANCE);
  }
}
