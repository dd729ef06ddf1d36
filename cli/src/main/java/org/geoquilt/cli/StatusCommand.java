package org.geoquilt.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cli.local.ClusterOption;
import org.geoquilt.cli.local.ClusterTopology;
import org.geoquilt.cli.local.LocalCluster;
import org.geoquilt.client.TextResults;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.node.NodeStatus;
import org.geoquilt.tiling.ReplicaSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Show the nodes of the cluster in --dir, or of the one that the PG variables name.",
      "Says which single loss would cost data or stop loads.",
      "Exits with 1 unless all serve."
    })
final class StatusCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final String ROW = "%-15s %-8s %-9s %-16s %s%n";

  private static final String SHORTENED =
      "Some history was given up early at %s, for lack of room.%n";
  private static final String MEMBERS =
      """
      SELECT name, state, CASE WHEN leader THEN 'the controller' ELSE '' END
      FROM system.coordinators UNION ALL
      SELECT name, state, tiles || ' tiles on ' || host || coalesce('; sick: ' || sickness, '')
      FROM system.workers
      """;

  /** Its tiles may have been rebuilt, but it is missed until it is drained. */
  private static final String MISSING_WORKERS =
      "SELECT name || ' is down' FROM system.workers WHERE state = 'down' AND NOT draining";

  @Mixin ServerOption options;

  @Override
  public Integer call() throws IOException, SQLException {
    return (options.isByVariables() ? showMembers(options.server()) : showProcesses(options.target))
        ? 0
        : 1;
  }

  /** What a gateway knows, and whether the cluster has settled. */
  static boolean showMembers(BenchServer server) throws SQLException {
    Set<String> troubles = new LinkedHashSet<>();
    try (Connection connection = server.open("geoquilt status")) {
      troubles.addAll(TextResults.values(connection, MISSING_WORKERS));
      TextResults.rows(connection, MEMBERS)
          .forEach(row -> System.out.printf("%-15s %-9s %s%n", row.toArray()));
      TextResults.values(
              connection, "SELECT shortened_at FROM system.history WHERE shortened_at IS NOT NULL")
          .forEach(time -> System.out.printf(SHORTENED, time));
    }
    TileHealth.of(server).describe().forEach(System.out::println);
    Settling settling = new Settling(server);
    troubles.addAll(settling.troubles());
    troubles.addAll(settling.silentGateways());
    System.out.println(
        troubles.isEmpty() ? "All replicas are up to date." : String.join("\n", troubles));
    return troubles.isEmpty();
  }

  /** Prints what the workers hold, and says whether every tile can be read, as far as is known. */
  private static boolean showTiles(BenchServer server, List<String> ifUnknown) {
    FutureTask<TileHealth> asking = new FutureTask<>(() -> TileHealth.of(server));
    Thread.ofPlatform().daemon().start(asking);
    try {
      TileHealth health = Uninterruptibles.getUninterruptibly(asking, PATIENCE.multipliedBy(3));
      health.describe().forEach(System.out::println);
      return health.allServe();
    } catch (ExecutionException | TimeoutException _) {
      System.out.println("No gateway has said which replicas are up to date. If all are:");
      ifUnknown.forEach(System.out::println);
      return true;
    }
  }

  private static boolean showProcesses(ClusterOption target) throws IOException {
    LocalCluster cluster = target.cluster();
    ClusterTopology shape = cluster.existingShape();
    Map<String, ProcessHandle> running = cluster.processes().running();
    Map<String, Member> members = new HashMap<>();
    boolean healthy = !running.isEmpty() && askCatalog(cluster, shape, members);
    System.out.printf(ROW, "node", "pid", "catalog", "monitor", "process");
    for (String node : shape.nodes()) {
      ProcessHandle process = running.get(node);
      Optional<Member> member = Optional.ofNullable(members.get(node));
      String state = member.map(Member::state).orElse("-");
      NodeStatus status =
          process == null
              ? null
              : NodeStatus.read(target.directory().resolve(node), process.pid())
                  .orElse(new NodeStatus(process.pid(), NodeStatus.STARTING));
      System.out.printf(
          ROW,
          node,
          status == null ? "-" : status.pid(),
          state,
          shape.monitor(node),
          status == null
              ? "not running"
              : member.flatMap(Member::sickness).map(why -> "sick: " + why).orElse(status.text()));
      healthy &= status != null && status.isServing() && state.matches("up|draining");
    }
    return healthy;
  }

  /** Prints what the catalog holds, collects its members, and says whether its tiles serve. */
  private static boolean askCatalog(
      LocalCluster cluster, ClusterTopology shape, Map<String, Member> members) throws IOException {
    try (Catalog catalog = cluster.connect(shape, PATIENCE)) {
      Snapshot latest = catalog.latest();
      System.out.printf(
          "version %d: %d tables, %d tiles; the controller is %s%n",
          latest.version(),
          latest.tables().size(),
          latest.layout().tiles().size(),
          catalog.controller().orElse("being elected"));
      new HistoryNotes(catalog)
          .shortenedAt(Instant.now())
          .ifPresent(time -> System.out.printf(SHORTENED, time));
      catalog.members().all().forEach(member -> members.put(member.name(), member));
      return showTiles(
          BenchServer.of(cluster.keys().variables(shape)),
          SingleLosses.describe(
              latest.layout().replicaSets().stream().map(ReplicaSet::replicas).toList(),
              members.values().stream()
                  .filter(Member::up)
                  .collect(Collectors.toMap(Member::name, Member::host))));
    } catch (SqlException e) {
      System.out.println(e.getMessage());
      return false;
    }
  }
}
