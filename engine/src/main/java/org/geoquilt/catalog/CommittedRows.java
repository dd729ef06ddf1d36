package org.geoquilt.catalog;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.layer.ChangeLog;

/**
 * The rows that commits have left in a table: the log that names them, and their totals.
 *
 * @param count the rows that are not deleted
 * @param everAdded how many rows were ever added to the storage, whatever became of them
 * @param geometry of the tiled column. Deleted rows still count, until the table is truncated
 */
public record CommittedRows(ChangeLog log, long count, long everAdded, GeometrySummary geometry) {
  public static CommittedRows none(long storage) {
    return new CommittedRows(ChangeLog.empty(storage), 0, 0, GeometrySummary.NONE);
  }

  /** After a commit of these parts at this version. */
  CommittedRows with(long version, List<Part> parts) {
    return new CommittedRows(
        log.with(version, Lists.transform(parts, Part::ref), List.of()),
        countWith(parts),
        everAdded + withRows(parts).mapToLong(Part::rows).sum(),
        geometryWith(parts));
  }

  /** After a commit at this version that gives the table all the rows of another. */
  public CommittedRows attaching(long version, CommittedRows other) {
    return other.log.isEmpty()
        ? this
        : new CommittedRows(
            log.with(version, List.of(), List.of(other.log)),
            count + other.count,
            everAdded + other.everAdded,
            geometry.merge(other.geometry));
  }

  /**
   * Only the rows that were added after an earlier state. Their count is an upper bound: it
   * includes those that were deleted since, and the deleted rows of attached tables.
   */
  public CommittedRows since(CommittedRows earlier) {
    ChangeLog later = log.after(earlier.log.version());
    return later.isEmpty()
        ? new CommittedRows(later, 0, everAdded, GeometrySummary.NONE)
        : new CommittedRows(later, everAdded - earlier.everAdded, everAdded, geometry);
  }

  /** The same rows under a log that names them otherwise. */
  public CommittedRows withLog(ChangeLog other) {
    return new CommittedRows(other, count, everAdded, geometry);
  }

  /** The same rows, once they have been counted. */
  public CommittedRows withCount(long exact) {
    return new CommittedRows(log, exact, everAdded, geometry);
  }

  long countWith(List<Part> parts) {
    return count
        + parts.stream().mapToLong(part -> part.tombstones() ? -part.rows() : part.rows()).sum();
  }

  GeometrySummary geometryWith(List<Part> parts) {
    return withRows(parts).map(Part::geometry).reduce(geometry, GeometrySummary::merge);
  }

  KeyRanges footprintWith(List<Part> parts) {
    return withRows(parts).map(Part::footprint).reduce(log.footprint(), KeyRanges::union);
  }

  private static Stream<Part> withRows(List<Part> parts) {
    return parts.stream().filter(part -> !part.tombstones());
  }
}
