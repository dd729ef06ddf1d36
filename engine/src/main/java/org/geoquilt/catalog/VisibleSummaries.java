package org.geoquilt.catalog;

import java.util.Optional;
import org.geoquilt.geometry.GeometrySummary;

/**
 * The one door to a table's summaries. Its extent, footprint and statistics cover every row that it
 * has ever stored, also those that were deleted or blurred before a role got its grant. So a role
 * is told of them only if it can read the whole table, and owns it or no row has left it.
 */
public record VisibleSummaries(Authority reader, Namespace namespace) {
  /** Returns nothing if the reader must be told no more than the table's columns declare. */
  public Optional<GeometrySummary> geometryOf(Table table) {
    return reader.canReadAll(table, namespace.schemaOf(table)) && !hidesRemovedRows(reader, table)
        ? Optional.of(table.geometry())
        : Optional.empty();
  }

  /** Whether the table's summaries and files may still hold rows that are not the reader's. */
  public static boolean hidesRemovedRows(Authority reader, Table table) {
    return !reader.owns(table)
        && (table.deletions() > 0
            || table.committed().everAdded() != table.committed().count()
            || table.geometry().points() + table.geometry().shapes() > table.rows());
  }
}
