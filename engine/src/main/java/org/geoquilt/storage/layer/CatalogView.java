package org.geoquilt.storage.layer;

import java.util.Optional;

/**
 * What a {@link LayerStore} asks of the catalog. Both calls may fail with a {@code SqlException}.
 */
public interface CatalogView {
  /** The history up to this version at least, if the catalog has committed that. */
  Timelines timelines(long version);

  /**
   * A log that lists as many of these changes as can be had.
   *
   * @param snapshot a pinned version of the catalog whose log lists them, or 0 for the latest
   */
  Optional<ChangeLog> changes(VersionSpan wanted, long snapshot);
}
