package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;

/**
 * What one commit did to one table's storage.
 *
 * @param previous the version of the storage's change before this one, or 0
 * @param attached the whole logs of other storages, whose rows this commit gave to the table
 */
public record Change(long previous, long version, List<PartRef> parts, List<ChangeLog> attached) {
  public Change {
    checkArgument(previous < version, "version %s cannot follow %s", version, previous);
    parts = List.copyOf(parts);
    attached = List.copyOf(attached);
  }

  /** The keys outside which it changed nothing. */
  public KeyRanges footprint() {
    return Stream.concat(
            parts.stream().map(PartRef::footprint), attached.stream().map(ChangeLog::footprint))
        .reduce(KeyRanges.NONE, KeyRanges::union);
  }
}
