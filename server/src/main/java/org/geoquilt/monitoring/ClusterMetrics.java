package org.geoquilt.monitoring;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.member.Member;

/** The whole cluster's members and tiles. Only the controller reports them, so they count once. */
public record ClusterMetrics(Catalog catalog, ControlClient control, BooleanSupplier leading) {
  /** Every worker is asked, so not at the pace of whoever fetches the page. */
  private static final Duration FRESH = Duration.ofSeconds(10);

  public void addTo(Metrics metrics) {
    metrics.gauge("controller", "1 on the controller.", () -> leading.getAsBoolean() ? 1 : 0);
    metrics.gauges(
        "history_shortened",
        "1 while history lacks versions that were given up early for lack of room.",
        List.of(),
        ifLeading(
            () ->
                Map.of(
                    List.of(),
                    new HistoryNotes(catalog).shortenedAt(Instant.now()).stream().count())));
    metrics.gauges(
        "nodes",
        "Nodes that have ever joined. A drained worker that has stopped is retired.",
        List.of("role", "state"),
        ifLeading(this::nodes));
    metrics.gauges(
        "tiles",
        "Tiles, by how many of their replicas are reachable and up to date.",
        List.of("healthy_replicas"),
        ifLeading(Suppliers.memoizeWithExpiration(this::tiles, FRESH)));
  }

  private Supplier<Map<List<String>, Long>> ifLeading(Supplier<Map<List<String>, Long>> counts) {
    return () -> {
      try {
        return leading.getAsBoolean() && catalog.isConnected() ? counts.get() : Map.of();
      } catch (SqlException _) {
        // Unknown, which is not zero.
        return Map.of();
      }
    };
  }

  private Map<List<String>, Long> nodes() {
    return catalog.members().all().stream().collect(groupingBy(ClusterMetrics::labels, counting()));
  }

  private static List<String> labels(Member member) {
    return List.of(
        member.role().name().toLowerCase(Locale.ROOT),
        member.draining() && !member.up() ? "retired" : member.state());
  }

  private Map<List<String>, Long> tiles() {
    Snapshot latest = catalog.latest();
    return Arrays.stream(control.replicaReports().healthyReplicas(latest))
        .mapToObj(healthy -> List.of(Integer.toString(healthy)))
        .collect(groupingBy(labels -> labels, counting()));
  }
}
