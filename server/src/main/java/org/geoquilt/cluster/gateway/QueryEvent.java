package org.geoquilt.cluster.gateway;

import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** The Flight Recorder's record of a query that has ended. Its times are in microseconds. */
@Name("org.geoquilt.Query")
@Description("A query that ended at this gateway")
@StackTrace(false)
final class QueryEvent extends Event {
  private static final int SQL_CHARACTERS = 120;

  long query;

  @Description("The beginning of its text")
  String sql;

  long elapsed;
  long workersCpu;
  long gatewayCpu;

  static void record(QueryStatus status, long ageNanos) {
    QueryEvent event = new QueryEvent();
    if (event.isEnabled()) {
      event.query = status.id();
      event.sql = status.sql().substring(0, Math.min(status.sql().length(), SQL_CHARACTERS));
      event.elapsed = ageNanos / 1000;
      event.workersCpu = Math.round(1e3 * status.cpuMillis());
      event.gatewayCpu = Math.round(1e3 * status.gatewayCpuMillis());
      event.commit();
    }
  }
}
