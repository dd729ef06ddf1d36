package org.geoquilt.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The schemas and relations of an earlier version, made by undoing a later snapshot's {@link
 * History}. They have the names and columns of that day, and the owners, grants and policies of
 * today. Temporary relations have no history, and stay as they are.
 *
 * <p>The tables have ids of their own, so that a plan can read them beside today's.
 */
public final class PastSnapshot {
  /** No id of a storage has this bit. */
  private static final long PAST = 1L << 61;

  /** The rows of a storage between two truncations. */
  private record Generation(long storage, long floor) {
    Generation(Table table) {
      this(table.log().storage(), table.log().floor());
    }
  }

  private final Snapshot present;
  private final long version;
  private final Map<Generation, Table> latestRows = new HashMap<>();

  /** For each dropped object, by its oid, how it was at its end. */
  private final Map<Long, CatalogObject> dropped = new HashMap<>();

  /** The objects of that version by their oids, with the rights that they had then. */
  private final Map<Long, CatalogObject> objects = new HashMap<>();

  private final Snapshot definitions;

  /** Fails with 72000 if the version has expired, and with 22023 if it is yet to come. */
  public PastSnapshot(Snapshot present, long version) {
    checkReadable(present, version);
    this.present = present;
    this.version = version;
    Stream.concat(present.history().retiredTables().stream(), present.tables().stream())
        .forEach(table -> latestRows.put(new Generation(table), table));

    present.namespace().lastingObjects().forEach(object -> objects.put(object.oid(), object));
    List<CatalogObject> replaced = List.copyOf(objects.values());
    for (Revision revision : present.history().revisions().reversed()) {
      if (revision.version() <= version) {
        break;
      }
      objects.compute(revision.oid(), (_, _) -> revision.before().orElse(null));
      if (present.namespace().object(revision.oid()).isEmpty()) {
        revision.before().ifPresent(last -> dropped.putIfAbsent(revision.oid(), last));
      }
    }
    definitions =
        present.withNamespace(
            present
                .namespace()
                .replace(
                    replaced,
                    objects.values().stream()
                        .map(this::withTodaysRights)
                        .map(object -> object instanceof Table table ? withoutRows(table) : object)
                        .toList()));
  }

  /** Throws as the constructor does. */
  public static void checkReadable(Snapshot present, long version) {
    if (version > present.version()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "version %d does not exist yet: the latest is %d".formatted(version, present.version()));
    } else if (version < present.version() && !present.history().keeps(version)) {
      throw expired("version " + version, present);
    }
  }

  /** Returns the error for a version or a time that history does not reach. */
  public static SqlException expired(String what, Snapshot present) {
    return present.history().retention().isZero()
        ? new SqlException(
            SqlState.SNAPSHOT_TOO_OLD,
            what + " has expired: no history is kept",
            "The coordinators were started with GEOQUILT_HISTORY=0.",
            null)
        : new SqlException(
            SqlState.SNAPSHOT_TOO_OLD,
            what + " has expired: history begins at version " + present.history().oldest(),
            "See system.history and system.snapshots for what can be read. History gives way early when a disk runs short.",
            null);
  }

  /**
   * Nobody can revoke a grant on what has been dropped, so grants and policies end with their
   * object.
   */
  private CatalogObject withTodaysRights(CatalogObject object) {
    CatalogObject latest = latest(object);

    Protection protection = latest.protection();
    if (dropped.containsKey(object.oid())) {
      protection = protection.withGrants(List.of()).withPolicies(List.of());
    }
    return object.withRights(latest.owner(), protection);
  }

  /**
   * The system catalogs show these tables, and the totals and extents of that day are not known.
   */
  private static Table withoutRows(Table table) {
    return table
        .withId(table.id() | PAST)
        .withPending(List.of())
        .withCommitted(CommittedRows.none(table.id()).withLog(table.committed().log()))
        .withStatistics(TableStatistics.NONE);
  }

  public long version() {
    return version;
  }

  public Snapshot present() {
    return present;
  }

  /** What names mean. To run a plan over these tables, see {@link #addTables}. */
  public Snapshot definitions() {
    return definitions;
  }

  /**
   * The same without grants and policies, which may name columns and tables that did not exist yet,
   * and without staging tables whose rows are gone.
   */
  public Snapshot definitionsForDump() {
    Namespace namespace = definitions.namespace();
    for (Table table : definitions.tables()) {
      if (PastSnapshot.isPast(table.id()) && !latestRows.containsKey(new Generation(table))) {
        namespace = withoutTableAndViews(table, namespace);
      }
    }
    return definitions
        .withVersion(version)
        .withNamespace(
            namespace.replace(
                List.of(),
                namespace.tables().stream()
                    .map(
                        table ->
                            table.withRights(
                                table.owner(),
                                table.protection().withGrants(List.of()).withPolicies(List.of())))
                    .toList()));
  }

  /** Returns one of the objects as it is today, or as it was when it was dropped. */
  public CatalogObject latest(CatalogObject object) {
    return present.namespace().object(object.oid()).orElseGet(() -> dropped.get(object.oid()));
  }

  /** Returns one of the objects with the owner and the protection that it had at this version. */
  public CatalogObject asItWas(long oid) {
    return objects.get(oid);
  }

  /** Whether this is the id of a table in some past snapshot. */
  public static boolean isPast(long table) {
    return (table & PAST) != 0;
  }

  /** Whether a commit may have added or removed rows of one of the tables since this version. */
  public boolean hasChanged(Table table) {
    return present
        .table(table.log().storage())
        .filter(
            today -> today.log().floor() == table.log().floor() && today.log().version() <= version)
        .isEmpty();
  }

  /**
   * Adds to a snapshot those of the tables with these ids that are of the past, with their rows.
   * They get no names.
   */
  public Snapshot addTables(Snapshot snapshot, Set<Long> ids) {
    List<Table> tables =
        ids.stream()
            .filter(PastSnapshot::isPast)
            .flatMap(id -> definitions.table(id).stream())
            .map(
                table ->
                    withRows(table)
                        .withRules(List.of())
                        .withIdentity(table.identity().withOid(table.id()).inSchema(table.id())))
            .toList();
    return snapshot.withNamespace(snapshot.namespace().replace(List.of(), tables));
  }

  private Table withRows(Table table) {
    Table holder = latestRows.get(new Generation(table));
    if (holder == null) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD,
          "the history of table \"" + table.name() + "\" has expired",
          "system.append has given its rows to another table.",
          null);
    }
    CommittedRows latest = holder.committed();
    // The count only guides the optimiser, for which too many rows are safer than too few.
    long count =
        latest.log().version() <= version || holder.deletions() == 0
            ? latest.count()
            : latest.everAdded();
    return table
        .withCommitted(
            new CommittedRows(
                latest.log().at(version), count, latest.everAdded(), latest.geometry()))
        .withStatistics(holder.statistics());
  }

  private static Namespace withoutTableAndViews(Relation used, Namespace namespace) {
    Namespace rest = namespace.without(used);
    for (Relation user : rest.dependents(used.oid())) {
      if (user instanceof UserFunction || (user instanceof Table view && view.view().isPresent())) {
        rest = withoutTableAndViews(user, rest);
      }
    }
    return rest;
  }
}
