package org.geoquilt.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.QueryParameters;
import org.geoquilt.bench.mix.AtlasLoader;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.cli.local.ClusterOption;
import org.geoquilt.cli.local.ClusterTopology;
import org.geoquilt.cli.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Safe to run again, also after it was interrupted: each table is one atomic load. */
@Command(name = "demo", description = "Start a cluster, load a small Atlas and run a join.")
final class DemoCommand implements Callable<Integer> {
  private static final String ROW = "%6s  %-12s %10s %12s%n";

  @Mixin ClusterOption target;
  @Mixin AtlasOptions data;

  @Option(names = "--port", description = "The first gateway's port, if the cluster is new.")
  Integer port;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    Atlas atlas = data.atlas();
    System.out.println("Starting a cluster in " + target.directory() + " ...");
    LocalCluster cluster = target.cluster();
    ClusterTopology shape =
        cluster.up(
            new LocalCluster.Request(null, null, null, port, null, null, false, null, null, false));
    System.out.printf(
        "%d coordinators and %d workers are up.%n%n",
        shape.coordinators().size(), shape.workers().size());
    BenchServer server = BenchServer.of(cluster.keys().variables(shape));
    try (BenchClient client = server.connect(0)) {
      load(new AtlasLoader(server, atlas, 1), client);
      showJoin(client);
    }
    System.out.printf("%nThe console:  %s", cluster.keys().describeConsole(shape));
    String where = " --dir " + target.directory();
    System.out.printf(
        "%nTo connect:   . %s && psql%n              or %s%nTo measure:   %s%nTo stop:      %s%n",
        cluster.keys().environmentFile(),
        "jdbc:postgresql://" + server.gateways().getFirst() + "/geoquilt?user=geoquilt",
        "./geoquilt bench solo" + where,
        "./geoquilt down" + where);
    return 0;
  }

  private static void load(AtlasLoader loader, BenchClient client)
      throws SQLException, InterruptedException {
    loader.createMissingTables();
    for (AtlasTable table : AtlasTable.values()) {
      long rows = client.number("SELECT count(*) FROM " + table.sqlName());
      if (rows > 0) {
        System.out.printf("%-10s has %,d rows already%n", table.sqlName(), rows);
      } else if (!RowBar.isWatched()) {
        loader.fill(table, _ -> {});
        System.out.printf("%-10s loaded%n", table.sqlName());
      } else {
        try (ProgressBar bar = RowBar.start(table.sqlName(), loader.atlas().ids(table))) {
          loader.fill(table, bar::stepBy);
        }
      }
    }
  }

  private static void showJoin(BenchClient client) throws SQLException {
    String sql = AtlasQuery.BURNED_RESERVES.sql(QueryParameters.CHECKED);
    System.out.printf("%n%s%n", sql);
    long started = System.nanoTime();
    List<List<String>> rows = client.rows(sql);
    double seconds = (System.nanoTime() - started) / 1e9;
    System.out.printf(ROW, "id", "name", "sightings", "individuals");
    rows.forEach(row -> System.out.printf(ROW, row.toArray()));
    System.out.printf("(%d rows in %.2f s)%n", rows.size(), seconds);
  }
}
