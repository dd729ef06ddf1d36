package org.geoquilt.differential;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Postgis;
import org.geoquilt.session.SqlClient;

/** Runs a range of seeds, on one cluster or on several at once. */
final class Trials {
  /** With three replicas of each tile, a worker then lacks most of its neighbours' tiles. */
  private static final int LEAST_WORKERS = 9;

  private static final int SEEDS_PER_REPORT = 10;

  private final Dialect dialect;
  private final AtomicLong next;
  private final long end;
  private final TrialResults results = new TrialResults();

  private Trials(Dialect dialect, long firstSeed, long seeds) {
    this.dialect = dialect;
    next = new AtomicLong(firstSeed);
    end = firstSeed + seeds;
  }

  /**
   * The properties {@code firstSeed}, {@code seeds}, {@code queries} and {@code clusters} make a
   * longer run.
   */
  static TrialResults run(Dialect dialect, long seeds)
      throws InterruptedException, ExecutionException {
    Trials trials = new Trials(dialect, Long.getLong("firstSeed", 0), Long.getLong("seeds", seeds));
    List<Callable<Void>> clusters =
        IntStream.range(0, Integer.getInteger("clusters", 1))
            .<Callable<Void>>mapToObj(number -> () -> trials.runOn(LEAST_WORKERS + number))
            .toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Void> cluster : threads.invokeAll(clusters)) {
        cluster.get();
      }
    }
    System.out.println(trials.results);
    return trials.results;
  }

  private Void runOn(int workers) throws SQLException {
    try (TestCluster cluster = new TestCluster(workers);
        SqlClient analyst = new SqlClient(cluster.connect());
        Postgis postgis = dialect == Dialect.POSTGIS ? new Postgis() : null;
        SqlClient peer = postgis == null ? null : new SqlClient(postgis.connect())) {
      List<SqlClient> clients = new ArrayList<>(List.of(analyst));
      if (peer != null) {
        clients.add(peer);
      }
      for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
        new Trial(seed, cluster, clients, results).run();
        if ((seed + 1) % SEEDS_PER_REPORT == 0) {
          System.out.println("by seed " + seed + ": " + results);
        }
      }
    }
    return null;
  }
}
