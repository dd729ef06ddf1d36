package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.CommitTimes;

/** The tables {@code system.history} and {@code system.snapshots}, which say what can be read. */
public record HistoryViews(CommitTimes times, Supplier<Snapshot> latest) {
  public List<SystemView> views() {
    return List.of(
        new SystemView(
            "system",
            "history",
            "version int8, committed_at timestamptz, oldest_version int8, oldest_at timestamptz, retention_seconds int8",
            this::history),
        new SystemView(
            "system",
            "snapshots",
            "name text, version int8, created_at timestamptz",
            this::snapshots));
  }

  private Stream<Object[]> history() {
    Snapshot snapshot = latest.get();
    History history = snapshot.history();
    return Stream.<Object[]>of(
        row(
            snapshot.version(),
            AuditView.micros(snapshot.committedAt()),
            Math.min(history.oldest(), snapshot.version()),
            AuditView.micros(times.firstTimeFrom(history.oldest(), snapshot)),
            history.retention().toSeconds()));
  }

  private Stream<Object[]> snapshots() {
    return latest.get().history().snapshots().stream()
        .map(named -> row(named.name(), named.version(), AuditView.micros(named.createdAt())));
  }
}
