package org.geoquilt.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * Which of a table's changes a layer holds: those with a version in (from, through].
 *
 * @param oldest the oldest snapshot that the layer can answer. A row that was deleted at or before
 *     this version may be gone, together with its tombstone
 * @param timeline the catalog's timeline in which {@code through} was committed
 * @param columnIds the lasting id of each of the table's columns in the layer's rows
 */
public record LayerHeader(
    long from, long through, long oldest, long timeline, List<Integer> columnIds) {
  public LayerHeader {
    checkArgument(0 <= from && from < through, "no versions in (%s, %s]", from, through);
    checkArgument(oldest <= through, "rows are gone that lived after version %s", through);
    columnIds = List.copyOf(columnIds);
  }

  /** Whether the layer has the change with this version, and all that the snapshot needs of it. */
  public boolean answers(long version, long snapshot) {
    return from < version && version <= through && oldest <= snapshot;
  }
}
