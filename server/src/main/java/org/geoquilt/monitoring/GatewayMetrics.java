package org.geoquilt.monitoring;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.List;
import org.geoquilt.cluster.gateway.QueryStatus;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.state.StatementObserver;

/** Counts what a gateway's clients get. */
public final class GatewayMetrics implements StatementObserver {
  /** Alarms watch these rise, which they cannot do from nothing. */
  private static final List<SqlState> WATCHED =
      List.of(
          SqlState.UNAVAILABLE,
          SqlState.OUT_OF_MEMORY,
          SqlState.DISK_FULL,
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.DATA_CORRUPTED,
          SqlState.INTERNAL_ERROR);

  private final Histogram querySeconds;
  private final Counter retries;
  private final Counter errors;
  private final Counter loads;
  private final Counter loadedRows;

  public GatewayMetrics(Metrics metrics) {
    querySeconds =
        Histogram.builder()
            .name(Metrics.PREFIX + "query_seconds")
            .help("From the start of a query until its last row was sent.")
            .classicOnly()
            .classicUpperBounds(0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 90, 300)
            .withoutExemplars()
            .register(metrics.registry());
    retries = counter(metrics, "task_retries_total", "Tasks sent again, or hedged.");
    errors = counter(metrics, "errors_total", "Statements that failed.", "sqlstate");
    loads = counter(metrics, "loads_total", "Transactions that changed tables and committed.");
    loadedRows = counter(metrics, "loaded_rows_total", "The rows that those added.");
    WATCHED.forEach(state -> errors.initLabelValues(state.code()));
  }

  private static Counter counter(Metrics metrics, String name, String help, String... labels) {
    return Counter.builder()
        .name(Metrics.PREFIX + name)
        .help(help)
        .labelNames(labels)
        .withoutExemplars()
        .register(metrics.registry());
  }

  public void queryEnded(QueryStatus query) {
    retries.inc(query.retries());
    if (query.state() == QueryStatus.State.FINISHED) {
      querySeconds.observe(query.elapsedMillis() / 1e3);
    }
  }

  @Override
  public void failed(SqlState state) {
    errors.labelValues(state.code()).inc();
  }

  @Override
  public void loaded(long rows) {
    loads.inc();
    loadedRows.inc(rows);
  }
}
