package org.geoquilt.cluster.write.load;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.storage.layer.ChangeLog;

/** A load's write set: what it does to each table, on top of the snapshot that it reads. */
public final class WriteSet {
  private final Map<Long, CatalogObject> alteredDrops = new TreeMap<>();
  private Snapshot base;
  private final Map<Long, TableEdit> edits = new TreeMap<>();

  private final Map<Long, ObjectEdit> objectEdits = new TreeMap<>();
  private final List<TableAppend> appends = new ArrayList<>();

  /** The base with the edits, but for the outdated ones. It is null if all of them are. */
  private Snapshot own;

  /** The ids of the tables whose edits have changed since {@link #own} was made. */
  private final Set<Long> outdated = new HashSet<>();

  /** Tables that must still have these rows. They are added only at the commit. */
  private final List<Table> guarded = new ArrayList<>();

  private final LoadStatistics statistics = new LoadStatistics();
  private final ReadSet reads = new ReadSet();

  public WriteSet(Snapshot base) {
    this.base = base;
  }

  Snapshot base() {
    return base;
  }

  /** Puts the edits on top of a later snapshot, or fails as a commit after that one would. */
  void rebase(Snapshot later) {
    validate(later);
    base = later;
    own = null;
    edits.replaceAll((table, edit) -> edit.kind() == TableEdit.Kind.KEEP ? seen(table) : edit);
  }

  /** Returns what puts the edits and their base back. The sketches, mere estimates, stay. */
  Runnable savepoint() {
    Snapshot earlier = base;
    Map<Long, TableEdit> kept = Map.copyOf(edits);
    Map<Long, ObjectEdit> keptObjects = Map.copyOf(objectEdits);
    int keptAppends = appends.size();
    Map<Long, CatalogObject> keptDrops = Map.copyOf(alteredDrops);
    Runnable ofReads = reads.savepoint();
    return () -> {
      ofReads.run();
      base = earlier;
      edits.clear();
      edits.putAll(kept);
      objectEdits.clear();
      objectEdits.putAll(keptObjects);
      alteredDrops.clear();
      alteredDrops.putAll(keptDrops);
      appends.subList(keptAppends, appends.size()).clear();
      own = null;
    };
  }

  /** The table's edit, for removing all the rows that the load sees now. */
  TableEdit seen(long table) {
    return base.table(table).map(edit(table)::havingSeen).orElseGet(() -> edit(table));
  }

  /** Is told an object's last state before it is dropped, since no version will have that. */
  void noteLastState(CatalogObject last) {
    if (base.namespace()
        .object(last.oid())
        .filter(stored -> !showsTheSame(stored, last))
        .isPresent()) {
      alteredDrops.put(last.oid(), last);
    } else {
      alteredDrops.remove(last.oid());
    }
  }

  private static boolean showsTheSame(CatalogObject stored, CatalogObject last) {
    return (stored instanceof Table one && last instanceof Table other)
        ? one.owner().equals(other.owner())
            && one.protection().equals(other.protection())
            && one.view().equals(other.view())
        : stored.equals(last);
  }

  /** Returns the oids of the dropped objects whose rights or text the load had changed. */
  Map<Long, CatalogObject> alteredDrops() {
    return Map.copyOf(alteredDrops);
  }

  /** Returns the rows on which the edits rely. */
  ReadSet reads() {
    return reads;
  }

  public LoadStatistics statistics() {
    return statistics;
  }

  public Collection<TableEdit> edits() {
    return edits.values();
  }

  /** Returns what the load's turn concerns, if it adds new keys to these tables. */
  Turn.Scope scope(Set<Long> keysOf) {
    Set<Long> rowsOf = new HashSet<>(reads.tables());
    edits.values().stream()
        .filter(edit -> edit.added().stream().anyMatch(Part::tombstones))
        .forEach(edit -> rowsOf.add(edit.table().id()));
    Set<Long> tables = new HashSet<>(edits.keySet());
    tables.addAll(rowsOf);
    appends.forEach(append -> tables.add(append.target().id()));
    return new Turn.Scope(tables, rowsOf, keysOf);
  }

  /** The table's edit, which is an empty one if the load has not written to it. */
  public TableEdit edit(long table) {
    TableEdit edit = edits.get(table);
    return edit != null
        ? edit
        : new TableEdit(base.table(table).orElseThrow(), TableEdit.Kind.KEEP, List.of());
  }

  public void put(TableEdit edit) {
    edits.put(edit.table().id(), edit);
    outdated.add(edit.table().id());
  }

  /** Creates or replaces a schema or a sequence. Fails with 42P06 or 42P07 if its name is taken. */
  void put(CatalogObject object) {
    own = applyToBase().with(object);
    editObject(object.oid(), object);
  }

  void drop(CatalogObject object) {
    own = applyToBase().without(object);
    editObject(object.oid(), null);
  }

  private void editObject(long oid, CatalogObject after) {
    CatalogObject before = ObjectEdit.find(oid, base.namespace());
    // An edit that changes nothing in this snapshot stays, since it may undo a later commit.
    if (before == null && after == null) {
      objectEdits.remove(oid);
    } else {
      objectEdits.put(oid, new ObjectEdit(oid, before, after));
    }
  }

  void redefine(Table table) {
    put(edit(table.id()).redefined(table));
    applyToBase();
  }

  /** Adds an append, or fails if its tables do not fit. No other kind of edit may follow it. */
  void add(TableAppend append) {
    own = append.applyTo(applyToBase());
    appends.add(append);
  }

  List<TableAppend> appends() {
    return appends;
  }

  long addedRows() {
    return edits.values().stream().mapToLong(TableEdit::addedRows).sum()
        + appends.stream().mapToLong(append -> append.source().rows()).sum();
  }

  void remove(long table) {
    edits.remove(table);
    outdated.add(table);
  }

  /**
   * See {@link DefinitionEdits#guardIfRenamed}. The table, or its altered copy, may have the new
   * name.
   */
  void guardIfRenamed(Table earlier) {
    long oid = base.namesakeOf(earlier).orElse(earlier).oid();
    Namespace next = applyToBase().namespace();
    List<Object> name = fullName(earlier, base.namespace());
    boolean isEdited =
        objectEdits.containsKey(earlier.schema())
            || edits.values().stream().anyMatch(edit -> edit.table().oid() == oid);
    if (isEdited && next.table(oid).filter(now -> !fullName(now, next).equals(name)).isPresent()) {
      guard(earlier);
    }
  }

  /** A name includes that of the schema, so renaming a schema renames all its tables. */
  private static List<Object> fullName(Table table, Namespace namespace) {
    return List.of(
        table.schema(), namespace.schema(table.schema()).map(Schema::name), table.name());
  }

  void guard(Table earlier) {
    guarded.add(earlier);
  }

  /** Whether it has no part, changes no definition, and asks nothing of other loads' rows. */
  boolean isBlank() {
    return objectEdits.isEmpty()
        && appends.isEmpty()
        && guarded.isEmpty()
        && edits.values().stream().allMatch(WriteSet::isBlank);
  }

  private static boolean isBlank(TableEdit edit) {
    return edit.kind() == TableEdit.Kind.KEEP
        && edit.added().isEmpty()
        && !edit.redefines()
        && edit.table().hasDefinitionOf(edit.defined());
  }

  /** For the snapshot that the commit follows. */
  void requireGuarded(Snapshot head) {
    for (Table earlier : guarded) {
      if (head.table(earlier.id()).filter(now -> now.hasRowsOf(earlier)).isEmpty()) {
        throw TableEdit.conflict("wrote to", earlier);
      }
    }
  }

  /** What the load itself sees. Only the edits that have changed are applied anew. */
  Snapshot applyToBase() {
    if (own == null) {
      own = applyTo(base);
    } else if (!outdated.isEmpty()) {
      List<Table> removed = new ArrayList<>();
      List<Table> added = new ArrayList<>();
      for (long table : outdated) {
        own.table(table).ifPresent(removed::add);
        Optional.ofNullable(edits.get(table))
            .flatMap(edit -> edit.applyTo(base))
            .ifPresent(added::add);
      }
      own = own.withNamespace(own.namespace().replace(removed, added));
    }
    outdated.clear();
    return own;
  }

  /** The snapshot after the edits, or an error if another load has got in their way. */
  Snapshot applyTo(Snapshot snapshot) {
    List<CatalogObject> removed = new ArrayList<>();
    List<CatalogObject> added = new ArrayList<>();
    for (TableEdit edit : edits.values()) {
      // A table that is created under an old oid must replace only what this load removes.
      if (snapshot
          .namespace()
          .table(edit.table().oid())
          .filter(holder -> !edits.containsKey(holder.id()))
          .isPresent()) {
        throw TableEdit.conflict("replaced", edit.table());
      }
      edit.applyTo(snapshot).ifPresentOrElse(added::add, () -> removed.add(edit.table()));
    }
    for (ObjectEdit edit : objectEdits.values()) {
      edit.requireUnchangedIn(snapshot.namespace());
      if (edit.after() == null) {
        removed.add(edit.before());
      } else {
        added.add(edit.after());
      }
    }
    Snapshot next = snapshot.withNamespace(snapshot.namespace().replace(removed, added));
    for (TableAppend append : appends) {
      next = append.applyTo(next);
    }
    return next;
  }

  /** Returns the error of a load that may have read commits which a forced recovery has lost. */
  public static SqlException lostBase() {
    return new SqlException(
        SqlState.UNAVAILABLE,
        "the catalog went back while this transaction was open",
        "Nothing was changed. Try again.",
        null);
  }

  /** Like {@link #applyTo}, and it also fails for {@link DependencyConflicts} or a recovery. */
  public Snapshot validate(Snapshot head) {
    if (head.timeline() != base.timeline()) {
      throw lostBase();
    }
    requireSameSchemaNames(head.namespace());
    Snapshot next = applyTo(head);
    new DependencyConflicts(next.namespace(), applyToBase().namespace())
        .requireNoneSince(head.namespace());
    return next;
  }

  /** The load found its tables by name, and another may have those names now. */
  private void requireSameSchemaNames(Namespace head) {
    Stream.concat(
            edits.values().stream().map(TableEdit::table),
            appends.stream().flatMap(append -> Stream.of(append.source(), append.target())))
        .flatMap(table -> base.table(table.id()).stream())
        .filter(table -> head.schema(table.schema()).isPresent())
        .filter(table -> !fullName(table, head).equals(fullName(table, base.namespace())))
        .findAny()
        .ifPresent(
            table -> {
              throw TableEdit.conflict("renamed the schema of", table);
            });
  }

  /** Returns the abridged logs of the committed rows that the edits leave in a snapshot. */
  List<ChangeLog> keptLogs(Snapshot snapshot) {
    return snapshot.tables().stream()
        .filter(
            table ->
                !edits.containsKey(table.id()) || edit(table.id()).kind() == TableEdit.Kind.KEEP)
        .map(table -> table.log().abridged())
        .filter(log -> !log.isEmpty())
        .toList();
  }
}
