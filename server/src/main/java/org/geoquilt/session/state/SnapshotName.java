package org.geoquilt.session.state;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** What {@code pg_export_snapshot} gives: a version, and the time of its transaction. */
record SnapshotName(long version, Instant started) {
  private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-(\\d{1,17})");

  static SnapshotName parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw invalid(text);
    }
    return new SnapshotName(
        Long.parseLong(parts.group(1)),
        Instant.EPOCH.plus(Long.parseLong(parts.group(2)), ChronoUnit.MICROS));
  }

  static SqlException invalid(String text) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"" + text + "\"");
  }

  String text() {
    return version + "-" + ChronoUnit.MICROS.between(Instant.EPOCH, started);
  }
}
