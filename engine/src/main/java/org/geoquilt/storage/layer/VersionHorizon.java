package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.storage.LayerHeader;

/**
 * The versions of one table that may still be read.
 *
 * @param pinned no query of the present reads an older version. Rows that were deleted by then are
 *     {@linkplain Piece#isArchived archived}, or dropped
 * @param oldest the first version of the table's history, which is no later than {@code pinned}
 * @param named the earlier versions that named snapshots read
 */
public record VersionHorizon(long pinned, long oldest, List<Long> named) {
  public VersionHorizon {
    checkArgument(oldest <= pinned, "history cannot begin at %s, after %s", oldest, pinned);
    named = named.stream().filter(version -> version < oldest).distinct().sorted().toList();
  }

  /** The horizon of a table that has no history. */
  public static VersionHorizon at(long version) {
    return new VersionHorizon(version, version, List.of());
  }

  /** Returns the horizon that keeps all that either of the two keeps. */
  public VersionHorizon union(VersionHorizon other) {
    return new VersionHorizon(
        Math.min(pinned, other.pinned),
        Math.min(oldest, other.oldest),
        Stream.concat(named.stream(), other.named.stream()).toList());
  }

  /** Returns the header of a layer that has dropped the rows which nobody can read. */
  LayerHeader expire(LayerHeader header) {
    return new LayerHeader(
        header.from(),
        header.through(),
        oldest <= header.from()
            ? header.oldest()
            : Math.max(header.oldest(), Math.min(oldest, header.through())),
        Stream.concat(header.named().stream(), named.stream())
            .filter(
                version ->
                    header.answers(version) && (version >= oldest || named.contains(version)))
            .toList());
  }
}
