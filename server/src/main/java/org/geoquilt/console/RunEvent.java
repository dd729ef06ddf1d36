package org.geoquilt.console;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.geoquilt.error.SqlException;

/** What the page is told about a run, as one line of JSON each. The last is Done or Failure. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
sealed interface RunEvent {
  /** The kind is {@code number}, {@code shape} or {@code text}. */
  record Heading(String name, String type, String kind) {}

  /** A result begins, and takes the place of any before it. */
  record Start(List<Heading> columns, List<String> plan) implements RunEvent {}

  /** The plan of a statement that is no query but has run one, as CREATE TABLE AS does. */
  record Planned(List<String> plan) implements RunEvent {}

  record Rows(List<List<Object>> rows) implements RunEvent {}

  /** What the run has used so far, and how far its query has come, from 0 to 1. */
  record Work(Map<String, Long> cpuNanos, long exchangedBytes, int retries, double progress)
      implements RunEvent {}

  /** Nothing new; it shows whether the page still listens. */
  record Pulse() implements RunEvent {}

  /**
   * The run has ended without an error.
   *
   * @param tag the last statement's, or ROLLBACK if the run left a transaction open
   * @param truncated whether the last result has more rows than were sent
   * @param downloadable whether a download would take the same SQL
   */
  record Done(String tag, boolean truncated, boolean downloadable, List<String> notices)
      implements RunEvent {}

  record Failure(String code, String message, String hint) implements RunEvent {
    static Failure of(SqlException error) {
      return new Failure(error.state().code(), error.getMessage(), error.hint());
    }
  }
}
