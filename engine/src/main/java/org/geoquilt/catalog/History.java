package org.geoquilt.catalog;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.storage.layer.ChangeLog;

/**
 * An undo log of definitions: what the catalog must remember so that earlier versions can be read.
 * Rows carry their own versions, so a commit that only adds and deletes rows adds nothing here. See
 * journal/history.md.
 *
 * @param retention how long a version stays readable after the next one has replaced it
 * @param oldest this version and all later ones can be read. It is {@link Long#MAX_VALUE} while the
 *     retention is zero
 * @param revisions in the order of their versions. Those up to {@code oldest} are kept only where a
 *     named snapshot needs them
 * @param wholeSince earlier versions may lack relations, whose definitions were given up early
 */
public record History(
    Duration retention,
    long oldest,
    List<Revision> revisions,
    List<NamedSnapshot> snapshots,
    long wholeSince) {
  public static final History NONE =
      new History(Duration.ZERO, Long.MAX_VALUE, List.of(), List.of());

  private static final int MAX_SNAPSHOTS = 100;

  /** The command {@code geoquilt load} names its own staging tables so. */
  private static final Pattern LOADERS_STAGING_TABLE = Pattern.compile("incoming_[0-9a-f]{12}");

  public History {
    revisions = List.copyOf(revisions);
    snapshots = List.copyOf(snapshots);
  }

  /** Makes a history of which nothing was given up early. */
  public History(
      Duration retention, long oldest, List<Revision> revisions, List<NamedSnapshot> snapshots) {
    this(retention, oldest, revisions, snapshots, 0);
  }

  /** Returns the history after the commit of this version has made one namespace from the other. */
  public History recording(long version, Namespace before, Namespace after) {
    return retention.isZero() && snapshots.isEmpty() ? this : including(version, before, after);
  }

  /** Returns the same even if no history is kept, which an open transaction's changes need. */
  public History including(long version, Namespace before, Namespace after) {
    List<Namespace.Change> changes = after.changesSince(before);
    List<Revision> added =
        changes.stream()
            .filter(
                change -> !isTemporary(change.subject(), change.after() == null ? before : after))
            .flatMap(change -> Revision.of(version, change).stream())
            .toList();
    if (added.isEmpty()) {
      return this;
    }
    // The rows of the loader's staging table live on in its target. Only a named snapshot keeps
    // them twice, or every bulk load would need double the disk.
    Set<Long> appended = appendedStorages(changes);
    return withRevisions(
        Stream.concat(
                revisions.stream(),
                added.stream()
                    .map(
                        revision ->
                            revision
                                    .retired()
                                    .filter(
                                        table ->
                                            appended.contains(table.id())
                                                && isLoadersStagingTable(table)
                                                && !isInASnapshot(table))
                                    .isPresent()
                                ? revision.withoutRows()
                                : revision))
            .toList());
  }

  /** A table that has had another name is none, or a rename could erase anybody's past. */
  boolean isLoadersStagingTable(Table table) {
    return LOADERS_STAGING_TABLE.matcher(table.name()).matches()
        && revisions.stream()
            .filter(revision -> revision.oid() == table.oid())
            .flatMap(revision -> revision.before().stream())
            .allMatch(earlier -> earlier.name().equals(table.name()));
  }

  static boolean isTemporary(CatalogObject object, Namespace namespace) {
    return object instanceof Relation relation
        ? namespace.isTemporary(relation)
        : ((Schema) object).isTemporary();
  }

  private boolean isInASnapshot(Table table) {
    long created =
        revisions.stream()
            .filter(revision -> revision.oid() == table.oid() && revision.before().isEmpty())
            .mapToLong(Revision::version)
            .max()
            .orElse(0);
    return snapshots.stream().anyMatch(named -> named.version() >= created);
  }

  private static Set<Long> appendedStorages(List<Namespace.Change> changes) {
    return changes.stream()
        .flatMap(
            change ->
                change.after() instanceof Table table
                    ? table.log().changes().stream()
                    : Stream.empty())
        .flatMap(change -> change.attached().stream())
        .map(ChangeLog::storage)
        .collect(Collectors.toSet());
  }

  public History withRevisions(List<Revision> others) {
    return new History(retention, oldest, others, snapshots, wholeSince);
  }

  /** The dropped, truncated and rewritten tables whose rows are kept, as they were at their end. */
  public List<Table> retiredTables() {
    return revisions.stream()
        .filter(Revision::keepsRows)
        .map(revision -> revision.retired().orElseThrow())
        .toList();
  }

  /** Returns the earlier states of the sequences that were altered or dropped. */
  public List<Sequence> sequences() {
    return revisions.stream()
        .flatMap(revision -> revision.before().stream())
        .filter(Sequence.class::isInstance)
        .map(Sequence.class::cast)
        .toList();
  }

  /** The logs of the retired tables that have any rows or tombstones. */
  public List<ChangeLog> logs() {
    return retiredTables().stream().map(Table::log).filter(log -> !log.isEmpty()).toList();
  }

  /** Replaces each of the retired tables' logs by one that names the same rows. */
  public History mapLogs(UnaryOperator<ChangeLog> change) {
    return withRevisions(
        revisions.stream()
            .map(
                revision ->
                    revision
                        .retired()
                        .map(
                            table ->
                                revision.with(
                                    table.withCommitted(
                                        table.committed().withLog(change.apply(table.log()))),
                                    true))
                        .orElse(revision))
            .toList());
  }

  /** Whether an earlier version than the latest can be read. */
  public boolean keeps(long version) {
    return version >= oldest || snapshots.stream().anyMatch(named -> named.version() == version);
  }

  /** Records that definitions which the versions before this one had were given up early. */
  public History lackingBefore(long version) {
    return new History(retention, oldest, revisions, snapshots, Math.max(wholeSince, version));
  }

  /** Whether a version that is kept may have lost whole relations. A named one loses none. */
  public boolean mayLackRelationsOf(long version) {
    return version < wholeSince
        && snapshots.stream()
            .noneMatch(named -> named.version() == version && !named.mayLackRelations());
  }

  /** Sets the retention. If history was off, it begins with this version. */
  public History withRetention(Duration other, long latest) {
    return new History(other, Math.min(oldest, latest), revisions, snapshots, wholeSince)
        .expiring(other.isZero() ? Long.MAX_VALUE : 0);
  }

  /** Gives up the versions before this one, but for the named ones. */
  public History expiring(long version) {
    long first = Math.max(oldest, version);
    List<Revision> kept = new ArrayList<>();
    revisions.stream()
        .collect(Collectors.groupingBy(Revision::oid))
        .values()
        .forEach(ofObject -> kept.addAll(needed(ofObject, first)));
    kept.sort(Comparator.comparingLong(Revision::version).thenComparingLong(Revision::oid));
    return new History(retention, first, kept, snapshots, wholeSince);
  }

  /**
   * Of one object's expired revisions, a named snapshot needs the first after it, which has the
   * definition; the one that retired its rows; and the last, which may have the final owner.
   */
  private List<Revision> needed(List<Revision> ofObject, long first) {
    Map<Long, Revision> kept = new TreeMap<>();
    for (NamedSnapshot named : snapshots) {
      List<Revision> later =
          ofObject.stream().filter(revision -> revision.version() > named.version()).toList();
      if (!later.isEmpty()) {
        kept.putIfAbsent(later.getFirst().version(), later.getFirst().withoutRows());
      }
      if (!later.isEmpty() && later.getFirst().before().isPresent()) {
        kept.putIfAbsent(later.getLast().version(), later.getLast().withoutRows());
        later.stream()
            .filter(Revision::keepsRows)
            .findFirst()
            .ifPresent(revision -> kept.put(revision.version(), revision));
      }
    }
    ofObject.stream()
        .filter(revision -> revision.version() > first)
        .forEach(revision -> kept.put(revision.version(), revision));
    return List.copyOf(kept.values());
  }

  /** Forgets the creation of objects that are gone, and that no version which is kept has. */
  public History withoutUnreachable(Namespace latest) {
    Set<Long> readable =
        revisions.stream()
            .filter(revision -> revision.before().isPresent())
            .map(Revision::oid)
            .collect(Collectors.toSet());
    return withRevisions(
        revisions.stream()
            .filter(
                revision ->
                    readable.contains(revision.oid()) || latest.object(revision.oid()).isPresent())
            .toList());
  }

  /** Sets {@link Revision#last} for the objects that a version's commit has dropped so. */
  public History withAlteredDrops(long version, Map<Long, CatalogObject> lastStates) {
    return lastStates.isEmpty()
        ? this
        : withRevisions(
            revisions.stream()
                .map(
                    each ->
                        each.version() == version && lastStates.containsKey(each.oid())
                            ? each.withLast(lastStates.get(each.oid()))
                            : each)
                .toList());
  }

  /** Takes dropped roles' rights out of the past, so that new roles of their names get none. */
  public History withoutRoles(Set<String> roles) {
    UnaryOperator<CatalogObject> disown =
        object ->
            object.withRights(
                roles.contains(object.owner()) ? Role.ADMINISTRATOR.sqlName() : object.owner(),
                object.protection().withoutDroppedRoles(other -> !roles.contains(other)));
    return withRevisions(
        revisions.stream()
            .map(
                each ->
                    new Revision(
                        each.version(),
                        each.oid(),
                        each.before().map(disown),
                        each.keepsRows(),
                        each.last()))
            .toList());
  }

  /** Fails with 42704 if there is no such snapshot. */
  public NamedSnapshot snapshot(String name) {
    return snapshots.stream()
        .filter(named -> named.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "snapshot \"" + name + "\" does not exist",
                    "Give a name from system.snapshots, a version, or a time such as '2026-05-01 14:30'.",
                    null));
  }

  /** Adds a snapshot of the latest version, or of one that is kept. */
  public History withSnapshot(NamedSnapshot added) {
    if (snapshots.stream().anyMatch(named -> named.name().equals(added.name()))) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "snapshot \"" + added.name() + "\" already exists");
    } else if (snapshots.size() >= MAX_SNAPSHOTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "there can be at most " + MAX_SNAPSHOTS + " named snapshots",
          "Release one with CALL system.release_snapshot(name).",
          null);
    }
    return new History(
        retention,
        oldest,
        revisions,
        Stream.concat(snapshots.stream(), Stream.of(added)).toList(),
        wholeSince);
  }

  public History withoutSnapshot(String name) {
    List<NamedSnapshot> others = new ArrayList<>(snapshots);
    others.remove(snapshot(name));
    return new History(retention, oldest, revisions, others, wholeSince).expiring(0);
  }
}
