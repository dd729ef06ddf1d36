package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.storage.layer.Timelines;

/** The tables {@code system.history} and {@code system.snapshots}, which say what can be read. */
public record HistoryViews(Catalog catalog, Supplier<Snapshot> latest) {
  public List<SystemView> views() {
    return List.of(
        new SystemView(
            "system",
            "history",
            "version int8, committed_at timestamptz, oldest_version int8, oldest_at timestamptz, retention_seconds int8, shortened_at timestamptz",
            this::history),
        new SystemView(
            "system",
            "snapshots",
            "name text, version int8, created_at timestamptz, unchanged_tables _text, gaps _text, withheld_rights _text",
            this::snapshots),
        new SystemView("system", "lineages", "id text, last_version int8", this::lineages));
  }

  /**
   * Lists the runs of the catalog between starts of coordinators, each with the last version that
   * it shares with the present one. A copy of a cluster, or one that was set back, gives the same
   * versions to other commits. So a backup builds only on a version of a run that is listed.
   */
  private Stream<Object[]> lineages() {
    Timelines timelines = catalog.history().timelines(latest.get().version());
    List<Timelines.Start> starts = timelines.starts();
    String origin = timelines.catalog() + "/" + timelines.forks().size() + "/";
    List<Object[]> runs = new ArrayList<>();
    Long last = null;
    for (Timelines.Start start : starts.reversed()) {
      runs.add(row(digest(origin + start.token()), last));
      last = last == null ? start.version() : Math.min(last, start.version());
    }
    return starts.isEmpty() ? Stream.<Object[]>of(row(digest(origin), null)) : runs.stream();
  }

  private static String digest(String text) {
    return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
  }

  private Stream<Object[]> history() {
    Snapshot snapshot = latest.get();
    History history = snapshot.history();
    return Stream.<Object[]>of(
        row(
            snapshot.version(),
            AuditView.micros(catalog.times().timeOf(snapshot)),
            Math.min(history.oldest(), snapshot.version()),
            AuditView.micros(catalog.times().firstTimeFrom(history.oldest(), snapshot)),
            history.retention().toSeconds(),
            new HistoryNotes(catalog)
                .shortenedAt(Instant.now())
                .map(AuditView::micros)
                .orElse(null)));
  }

  private Stream<Object[]> snapshots() {
    Snapshot present = latest.get();
    return present.history().snapshots().stream()
        .map(
            named -> {
              PastSnapshot past = new PastSnapshot(present, named.version());
              return row(
                  named.name(),
                  named.version(),
                  AuditView.micros(named.createdAt()),
                  unchangedTables(past),
                  past.gaps(),
                  withheldRights(past));
            });
  }

  /** Returns the definitions of a named snapshot as a backup saves them. */
  public static Snapshot definitionsForDump(PastSnapshot past, Catalog catalog) {
    return past.definitionsForDump(
        catalog.users().known().users().stream()
            .allMatch(user -> user.isUnchangedSince(past.version())));
  }

  /**
   * Returns the tables and views that a backup saves without some grant or policy that they had.
   */
  private List<String> withheldRights(PastSnapshot past) {
    Namespace saved = definitionsForDump(past, catalog).namespace();
    return saved.tables().stream()
        .filter(table -> PastSnapshot.isPast(table.id()))
        .filter(
            table -> {
              Protection then = past.asItWas(table.oid()).protection();
              return !table.protection().grants().containsAll(then.grants())
                  || !table.protection().policies().containsAll(then.policies());
            })
        .map(table -> SchemaDump.dumpedName(table, saved).listed())
        .toList();
  }

  /**
   * Returns the tables that have the same name, columns and rows today. A backup reads those only
   * once.
   */
  private static List<String> unchangedTables(PastSnapshot past) {
    Namespace today = past.present().namespace();
    List<String> names = new ArrayList<>();
    for (Table table : past.definitions().tables()) {
      TableName name = SchemaDump.dumpedName(table, past.definitions().namespace());
      if (PastSnapshot.isPast(table.id())
          && table.storesRows()
          && !past.hasChanged(table)
          && today
              .table(table.oid())
              .filter(
                  now ->
                      now.columns().equals(table.columns())
                          && SchemaDump.dumpedName(now, today).equals(name))
              .isPresent()) {
        names.add(name.listed());
      }
    }
    return names;
  }
}
