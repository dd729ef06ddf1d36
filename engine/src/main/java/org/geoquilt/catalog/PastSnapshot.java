package org.geoquilt.catalog;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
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

  /** Nor has it any of the nine bits below that. */
  private static final int STATE_SHIFT = 52;

  private static final int MOST_STATES = 500;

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
    Set<Long> absent = new HashSet<>();
    for (Revision revision : present.history().revisions().reversed()) {
      if (revision.version() <= version) {
        break;
      }
      objects.compute(revision.oid(), (_, _) -> revision.before().orElse(null));
      absent.add(revision.oid());
      if (present.namespace().object(revision.oid()).isEmpty()) {
        revision.before().ifPresent(last -> dropped.putIfAbsent(revision.oid(), last));
      }
    }
    absent.removeAll(objects.keySet());
    removeDependentsOf(absent);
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

  /** History may have given up a busy object's past early. What needed it then is absent too. */
  private void removeDependentsOf(Set<Long> absent) {
    Set<Long> dependents =
        objects.values().stream()
            .filter(
                object ->
                    object instanceof Relation relation
                        && needs(relation).anyMatch(absent::contains))
            .map(CatalogObject::oid)
            .collect(Collectors.toSet());
    if (objects.keySet().removeAll(dependents)) {
      removeDependentsOf(dependents);
    }
  }

  /** A policy that lacks what it reads fails by itself, so its table can do without that. */
  private static Stream<Long> needs(Relation relation) {
    Relation unprotected = (Relation) relation.withRights(relation.owner(), Protection.INITIAL);
    return Stream.concat(Stream.of(relation.schema()), unprotected.dependencies().stream());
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
   * The same without the tables whose rows are gone, and with rights that show nobody a row which
   * was hidden then, and that undo no REVOKE. Any change of roles or policies may alter what
   * another table's grant or policy shows. So after one, no table keeps either, and each has the
   * switches of both days.
   *
   * @param hasSameRoles whether no role or membership has come or gone since
   */
  public Snapshot definitionsForDump(boolean hasSameRoles) {
    Namespace namespace = definitions.namespace();
    for (Table table : tablesWithoutRows()) {
      namespace = withoutReaders(table, namespace);
    }
    boolean keepsRights =
        hasSameRoles
            && version >= present.rightsSince()
            && objects.values().stream().allMatch(this::isGuardedAsThen);
    Set<Long> readersOfClosed = new HashSet<>();
    for (Table table : namespace.tables()) {
      if (!keepsRights
          && Stream.of(table, objects.getOrDefault(table.oid(), table))
              .anyMatch(onEitherDay -> !onEitherDay.protection().policies().isEmpty())) {
        addReaders(table, namespace, readersOfClosed);
      }
    }
    return definitions
        .withVersion(version)
        .withNamespace(
            namespace.replace(
                List.of(),
                namespace.tables().stream()
                    .map(table -> forDump(table, keepsRights, readersOfClosed))
                    .toList()));
  }

  private static void addReaders(Relation relation, Namespace namespace, Set<Long> readers) {
    for (Relation user : namespace.dependents(relation.oid())) {
      if (readers.add(user.oid())) {
        addReaders(user, namespace, readers);
      }
    }
  }

  /** A table's later grants do not count, since a dump leaves them out. */
  private boolean isGuardedAsThen(CatalogObject then) {
    CatalogObject today = withTodaysRights(then);
    return then.owner().equals(today.owner())
        && then.protection().policies().equals(today.protection().policies())
        && then.protection().options().equals(today.protection().options())
        && (then instanceof Table
            || today.protection().grants().stream()
                .allMatch(grant -> then.protection().grants().stream().anyMatch(grant::matches)));
  }

  /** A closed table looks empty, so a view that hides what it lists must run as its reader. */
  private CatalogObject forDump(Table table, boolean keepsRights, Set<Long> readersOfClosed) {
    Protection then = objects.getOrDefault(table.oid(), table).protection();
    Protection today =
        table.kind() == RelationKind.VIEW && readersOfClosed.contains(table.oid())
            ? table.protection().with(Protection.Option.SECURITY_INVOKER, true)
            : table.protection();
    return table.withRights(
        table.owner(),
        new Protection(
            keepsRights ? AccessControlList.common(today.grants(), then.grants()) : List.of(),
            today.waived(),
            keepsRights ? today.policies() : List.of(),
            Sets.union(today.options(), then.options()),
            today.defaults()));
  }

  private List<Table> tablesWithoutRows() {
    return definitions.tables().stream()
        .filter(
            table ->
                isPast(table.id())
                    && table.storesRows()
                    && !latestRows.containsKey(new Generation(table)))
        .toList();
  }

  /** Returns a phrase for each thing that history has given up of this version. */
  public List<String> gaps() {
    return Stream.concat(
            tablesWithoutRows().stream()
                .filter(table -> !present.history().isLoadersStagingTable(table))
                .map(
                    table ->
                        "lacks the table %s.%s and its views"
                            .formatted(
                                definitions.namespace().schemaOf(table).name(), table.name())),
            Stream.of("may lack relations whose definitions history had given up")
                .filter(_ -> present.history().mayLackRelationsOf(version)))
        .toList();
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

  /**
   * Returns today's table of which a scan with this id reads some state: the present one, an
   * earlier one, or its changed rows. That state may lie in a storage which a copy has since
   * replaced.
   */
  public static Optional<Table> tableToday(long id, Snapshot present) {
    if (!isPast(id)) {
      return present.table(id);
    }
    long storage = id & ((1L << STATE_SHIFT) - 1);
    return present
        .table(storage)
        .or(
            () ->
                present.history().retiredTables().stream()
                    .filter(retired -> retired.id() == storage)
                    .flatMap(retired -> present.namespace().table(retired.oid()).stream())
                    .findAny());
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
            .map(this::withRows)
            .toList();
    return addUnnamed(snapshot, tables);
  }

  /** Adds tables that plans can scan by their ids, and that no name means. */
  public static Snapshot addUnnamed(Snapshot snapshot, List<Table> tables) {
    List<Table> unnamed =
        tables.stream()
            .map(
                table ->
                    table
                        .withRules(List.of())
                        .withIdentity(table.identity().withOid(table.id()).inSchema(table.id())))
            .toList();
    return snapshot.withNamespace(snapshot.namespace().replace(List.of(), unnamed));
  }

  /** Returns the id of a further state of a storage. Numbers begin with 1. */
  public static long idOfState(long storage, int number) {
    if (number > MOST_STATES) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a statement can read at most " + MOST_STATES + " different sets of changed rows");
    }
    return PAST | (long) number << STATE_SHIFT | storage;
  }

  Table withRows(Table table) {
    Table holder = latestRows.get(new Generation(table));
    if (holder == null) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD,
          "the history of table \"" + table.name() + "\" has expired",
          "It was the staging table of a load, or its owner has dropped or truncated too many tables since.",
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

  /** Removes a relation with the views and functions that read it. Its sequences stay. */
  private static Namespace withoutReaders(Relation relation, Namespace namespace) {
    if (namespace.relation(relation.oid()).isEmpty()) {
      return namespace;
    }
    Namespace rest = namespace.without(relation);
    for (Relation user : namespace.dependents(relation.oid())) {
      if (user instanceof Sequence owned) {
        rest = rest.with(owned.withOwnedBy(Optional.empty()));
      } else if (user.kind() != RelationKind.TABLE) {
        rest = withoutReaders(user, rest);
      }
    }
    return rest;
  }
}
