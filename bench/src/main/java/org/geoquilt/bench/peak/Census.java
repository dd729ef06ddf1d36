package org.geoquilt.bench.peak;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.LateLoads;

/**
 * All that a server holds of this run's writes and of earlier runs'. One is taken before the timed
 * part, and one after it.
 *
 * @param lateLoads how many of those the server has had
 * @param observation of the known writes, and of any other that has left a trace
 */
record Census(int lateLoads, Observation observation) {
  /** That of a server which has had nothing but the first load of Atlas. */
  static final Census AS_LOADED =
      new Census(LateLoads.IN_FIRST_LOAD, new Observation(Set.of(), Map.of(), 0, 0));

  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  /** Asks the gateways by turns until one answers. Throws if none has within the limit. */
  static Census take(
      Gateways gateways, Atlas atlas, Set<Write> known, RunClock clock, Duration limit)
      throws InterruptedException {
    AtomicReference<Census> census = new AtomicReference<>();
    AtomicReference<String> trouble = new AtomicReference<>("it gave no answer");
    try (ClientThreads thread = new ClientThreads(gateways)) {
      thread.add(
          link -> {
            while (census.get() == null) {
              try {
                census.set(read(link.client(), atlas, known, clock));
              } catch (SQLException e) {
                if (!GatewayLink.isTransient(e)) {
                  throw new IllegalStateException(e.getMessage(), e);
                }
                trouble.set(e.getMessage());
                link.recoverFrom(e);
                Thread.sleep(RETRY_PAUSE);
              }
            }
          });
      thread.start();
      thread.awaitEnd(limit);
    }
    if (census.get() == null) {
      throw new IllegalStateException(
          "the server's rows could not be counted in %d s: %s"
              .formatted(limit.toSeconds(), trouble.get()));
    }
    return census.get();
  }

  /** The number after those of all loads of the feed. */
  int nextFeedLoad() {
    return observation.writes().stream()
        .mapToInt(write -> write instanceof Write.FeedLoad(int number) ? number + 1 : 0)
        .max()
        .orElse(0);
  }

  private static Census read(BenchClient client, Atlas atlas, Set<Write> known, RunClock clock)
      throws SQLException {
    double begun = clock.now();
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    if (client.number("SELECT count(*) FROM reserves") != atlas.ids(AtlasTable.RESERVES)) {
      throw new IllegalArgumentException(
          "the server holds an Atlas of another scale; give --scale");
    }
    String burn = client.answer("SELECT geom FROM burns WHERE id = 0").strip();
    if (!burn.equals(atlas.row(AtlasTable.BURNS, 0).hexGeometry())) {
      throw new IllegalArgumentException("the server holds an Atlas of another seed; give --seed");
    }
    int lateLoads = new LateLoads(atlas).made(client);
    Map<Observation.DigestKey, RowDigest> digests = DigestQuery.census(atlas, known).run(client);
    client.execute("COMMIT");
    double ended = clock.now();
    Set<Write> writes = Sets.union(known, new WriteRecognizer(atlas).tracesIn(digests));
    // Writes have consecutive hash codes, in which the linear probing of Set.copyOf is quadratic.
    return new Census(
        lateLoads, new Observation(ImmutableSet.copyOf(writes), digests, begun, ended));
  }
}
