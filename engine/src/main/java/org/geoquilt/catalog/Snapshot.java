package org.geoquilt.catalog;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;

/**
 * Every schema and relation, and where the rows are, at one version of the catalog.
 *
 * @param committedAt by the clock of the node that wrote the version. It is the epoch if the
 *     release that wrote it recorded no times
 * @param history what is kept of earlier versions
 * @param rightsSince the first version of which history knows who could read what
 * @param timeline how many forced recoveries came before. Each may give a few versions' numbers out
 *     again, and those of earlier releases any
 */
public record Snapshot(
    long version,
    Instant committedAt,
    Namespace namespace,
    Layout layout,
    History history,
    long rightsSince,
    int timeline) {
  /** A snapshot of nothing but these tables, which is all that a task needs. */
  public Snapshot(long version, List<Table> tables, Layout layout) {
    this(
        version,
        Instant.EPOCH,
        Namespace.EMPTY.replace(List.of(), tables),
        layout,
        History.NONE,
        version,
        0);
  }

  /** The tables and views of all schemas. */
  public List<Table> tables() {
    return namespace.tables();
  }

  /** The table or view with this {@link Table#id}. */
  public Optional<Table> table(long id) {
    return namespace.storedAs(id);
  }

  /** The table or view of this name in the schema public. */
  public Optional<Table> table(String name) {
    return namespace
        .relation(Schema.PUBLIC.oid(), name)
        .flatMap(relation -> namespace.table(relation.oid()));
  }

  /** The table or view that has this one's schema and name now. */
  public Optional<Table> namesakeOf(Table earlier) {
    return namespace
        .relation(earlier.schema(), earlier.name())
        .flatMap(relation -> namespace.table(relation.oid()));
  }

  /** Fails with SQLSTATE 42P01 if the schema public has no such table or view. */
  public Table requireTable(String name) {
    return table(name).orElseThrow(() -> SqlException.noSuchTable(name));
  }

  /** The logs of all tables that have any rows or tombstones. */
  public List<ChangeLog> logs() {
    return tables().stream().map(Table::log).filter(log -> !log.isEmpty()).toList();
  }

  /** The logs of all that the workers must keep: those of the tables, and then those of history. */
  public List<ChangeLog> keptLogs() {
    return Stream.concat(logs().stream(), history.logs().stream()).toList();
  }

  /** The parts of the changes that the kept logs list. */
  public List<PartRef> listedParts() {
    return keptLogs().stream().flatMap(ChangeLog::listedParts).toList();
  }

  /** With this table in place of the one that has its oid, or added. */
  public Snapshot withTable(Table table) {
    return with(table);
  }

  public Snapshot withoutTable(long id) {
    return table(id).map(this::without).orElse(this);
  }

  public Snapshot with(CatalogObject object) {
    return withNamespace(namespace.with(object));
  }

  public Snapshot without(CatalogObject object) {
    return withNamespace(namespace.without(object));
  }

  public Snapshot withNamespace(Namespace other) {
    return new Snapshot(version, committedAt, other, layout, history, rightsSince, timeline);
  }

  public Snapshot withLayout(Layout other) {
    return new Snapshot(version, committedAt, namespace, other, history, rightsSince, timeline);
  }

  public Snapshot withVersion(long other) {
    return new Snapshot(other, committedAt, namespace, layout, history, rightsSince, timeline);
  }

  public Snapshot withHistory(History other) {
    return new Snapshot(version, committedAt, namespace, layout, other, rightsSince, timeline);
  }
}
