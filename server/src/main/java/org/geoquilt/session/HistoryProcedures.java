package org.geoquilt.session;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.NamedSnapshot;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.session.state.AsOf;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.Notice;

/**
 * The procedures that name and release snapshots, and give history up. Each is a commit of its own.
 */
record HistoryProcedures(
    Catalog catalog,
    LoadFactory loader,
    Transaction transaction,
    boolean inBlock,
    Consumer<Notice> notices) {
  private static final int MAX_NAME_LENGTH = 63;

  /** Names a point in history, or the latest version if the point is empty. */
  void createSnapshot(String name, String point) {
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH || !AsOf.isName(name)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a snapshot's name must have 1 to %d characters, and must not be a number or begin with a date"
              .formatted(MAX_NAME_LENGTH));
    }
    // A time is closed first, so that its version is no later than the one that is built on.
    if (!point.isEmpty() && AsOf.parse(point) instanceof AsOf.Time time) {
      time.resolve(catalog.latest(), catalog);
    }
    Set<String> told = new HashSet<>();
    commit(
        "system.create_snapshot",
        name,
        latest -> {
          long version =
              point.isEmpty() ? latest.version() : AsOf.parse(point).resolve(latest, catalog);
          for (String gap : new PastSnapshot(latest, version).gaps()) {
            if (told.add(gap)) {
              notices.accept(
                  new Notice(Notice.Severity.WARNING, SqlState.WARNING, "the snapshot " + gap));
            }
          }
          return latest
              .history()
              .withSnapshot(
                  new NamedSnapshot(
                      name,
                      version,
                      Instant.now().truncatedTo(ChronoUnit.MICROS),
                      latest.history().mayLackRelationsOf(version)));
        });
  }

  void releaseSnapshot(String name) {
    commit("system.release_snapshot", name, latest -> latest.history().withoutSnapshot(name));
  }

  void forgetHistory() {
    commit("system.forget_history", "", latest -> latest.history().expiring(latest.version()));
  }

  private void commit(String procedure, String snapshot, Function<Snapshot, History> change) {
    transaction.soleCommand().requireUnused(procedure, inBlock);
    transaction.audit().add(AuditEvent.Kind.SCHEMA, procedure, snapshot, "");
    transaction
        .soleCommand()
        .commitBy(
            procedure,
            request ->
                loader.commit(
                    request,
                    latest ->
                        new CatalogChange(
                            latest.withHistory(
                                change.apply(latest).withoutUnreachable(latest.namespace())))));
  }
}
