package org.geoquilt.storage;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Which of a table's changes a layer holds: those with a version in (from, through].
 *
 * @param oldest the oldest version of the table that the layer can answer. A row that was deleted
 *     at or before this version may be gone, together with its tombstone
 */
public record LayerHeader(long from, long through, long oldest) {
  public LayerHeader {
    checkArgument(0 <= from && from < through, "no versions in (%s, %s]", from, through);
  }

  public boolean includes(long version) {
    return from < version && version <= through;
  }

  public boolean includes(LayerHeader other) {
    return from <= other.from && other.through <= through;
  }

  public boolean overlaps(LayerHeader other) {
    return from < other.through && other.from < through;
  }
}
