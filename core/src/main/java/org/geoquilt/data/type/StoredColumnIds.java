package org.geoquilt.data.type;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;

/**
 * The ids by which a segment names its columns. A storage keeps the columns that it was created
 * with for good, and no storage's id is used twice, so their positions identify those. Each added
 * column has an id of its own, since a forced recovery can give its position to another.
 *
 * @param byPosition the ids of the columns that were added to this storage
 */
public record StoredColumnIds(long storage, Map<Integer, Long> byPosition) {
  /** The ids of a segment that has no added column, or that release 0.3 wrote. */
  public static final StoredColumnIds NONE = new StoredColumnIds(0, Map.of());

  public StoredColumnIds {
    byPosition = ImmutableSortedMap.copyOf(byPosition);
    storage = byPosition.isEmpty() ? 0 : storage;
  }
}
