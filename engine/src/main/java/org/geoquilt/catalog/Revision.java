package org.geoquilt.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.layer.ChangeLog;

/**
 * An undo record: a schema or relation as it was before a commit created, redefined, truncated or
 * dropped it, or changed the rights on it.
 *
 * @param version that of the commit
 * @param before empty if the commit created the object
 * @param keepsRows whether the commit took the table's rows out of use, and they are still stored.
 *     Otherwise the table's log has only the storage and the floor, which say where to find them
 * @param last the object as it was dropped, without rows, if the commit had first changed its
 *     rights or its text. Open cursors go by it, and no undo does
 */
public record Revision(
    long version,
    long oid,
    Optional<CatalogObject> before,
    boolean keepsRows,
    Optional<CatalogObject> last) {
  public Revision(long version, long oid, Optional<CatalogObject> before, boolean keepsRows) {
    this(version, oid, before, keepsRows, Optional.empty());
  }

  /** Returns the record of a change, unless it changed only rows, which need none. */
  static Optional<Revision> of(long version, Namespace.Change change) {
    Revision revision =
        new Revision(version, change.subject().oid(), Optional.ofNullable(change.before()), false);
    if (!(change.before() instanceof Table old)) {
      return Optional.of(revision);
    }
    if (change.after() instanceof Table next
        && next.id() == old.id()
        && next.log().floor() == old.log().floor()) {
      return next.rules().equals(old.rules())
              && next.acceptsRowsAs(old)
              && next.columnIds().equals(old.columnIds())
              && next.owner().equals(old.owner())
              && next.protection().equals(old.protection())
          ? Optional.empty()
          : Optional.of(revision.withoutRows());
    }
    return Optional.of(revision.with(old, true));
  }

  /** The table, if this record keeps its rows. */
  public Optional<Table> retired() {
    return keepsRows ? before.map(Table.class::cast) : Optional.empty();
  }

  /** Returns this record without the rows that it keeps. */
  public Revision withoutRows() {
    if (!(before.orElse(null) instanceof Table table)) {
      return this;
    }
    long floor = table.log().floor();
    ChangeLog none =
        new ChangeLog(
            table.id(),
            0,
            floor,
            floor,
            KeyRanges.NONE,
            floor,
            KeyRanges.NONE,
            List.of(),
            List.of());
    return with(table.withCommitted(CommittedRows.none(table.id()).withLog(none)), false);
  }

  Revision withLast(CatalogObject state) {
    return new Revision(
        version,
        oid,
        before,
        keepsRows,
        new Revision(version, oid, Optional.of(state), false).withoutRows().before);
  }

  Revision with(Table table, boolean withRows) {
    return new Revision(
        version, oid, Optional.of(table.withStatistics(TableStatistics.NONE)), withRows, last);
  }

  /** A table's own hash is dear, and these two tell records apart. */
  @Override
  public int hashCode() {
    return Objects.hash(version, oid);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Revision that
        && version == that.version
        && oid == that.oid
        && keepsRows == that.keepsRows
        && last.equals(that.last)
        && before.equals(that.before);
  }
}
