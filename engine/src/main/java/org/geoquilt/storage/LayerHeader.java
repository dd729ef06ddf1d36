package org.geoquilt.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * Which of a table's changes a layer holds: those with a version in (from, through].
 *
 * @param oldest the layer can answer this version of the table, and all later ones. A row that was
 *     deleted at or before this version may be gone, together with its tombstone
 * @param named the earlier versions that it can still answer, in order. Named snapshots read them.
 *     A segment's footer does not store them
 */
public record LayerHeader(long from, long through, long oldest, List<Long> named) {
  public LayerHeader {
    checkArgument(0 <= from && from < through, "no versions in (%s, %s]", from, through);
    named =
        named.isEmpty()
            ? List.of()
            : named.stream().filter(version -> version < oldest).distinct().sorted().toList();
  }

  public LayerHeader(long from, long through, long oldest) {
    this(from, through, oldest, List.of());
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

  /** Whether the layer has dropped no row that the table had at this version. */
  public boolean answers(long version) {
    return version >= oldest || version <= from || named.contains(version);
  }

  /** Whether the layer must keep a row that was added at one version and deleted at another. */
  public boolean needsRow(long added, long deleted) {
    return deleted > oldest
        || (!named.isEmpty()
            && named.stream().anyMatch(version -> added <= version && version < deleted));
  }

  /** Whether the layer may have to keep any row that was deleted at or before this version. */
  public boolean needsRowsDeletedBy(long version) {
    return needsRow(from + 1, version);
  }
}
