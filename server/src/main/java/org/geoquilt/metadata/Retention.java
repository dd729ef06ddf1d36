package org.geoquilt.metadata;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.tiling.Layout;

/**
 * What garbage collection must leave alone. A part is garbage for good if its id is below {@code
 * firstOpenId} and no snapshot here has it.
 *
 * @param firstOpenId a part with this id or a later one may belong to a write in progress
 * @param snapshots every version from the oldest that may be pinned to the latest, in order
 */
public record Retention(long firstOpenId, List<Snapshot> snapshots) {
  public Retention {
    snapshots = List.copyOf(snapshots);
  }

  /** A layout, and all the parts that existed while it did. */
  public record Era(Layout layout, List<Part> parts) {}

  /** The latest first, and in each the parts of later snapshots first. */
  public List<Era> eras() {
    List<Era> eras = new ArrayList<>();
    Layout layout = snapshots.getLast().layout();
    Set<Part> parts = new LinkedHashSet<>();
    for (Snapshot snapshot : snapshots.reversed()) {
      if (!snapshot.layout().equals(layout)) {
        eras.add(new Era(layout, List.copyOf(parts)));
        layout = snapshot.layout();
        parts.clear();
      }
      parts.addAll(snapshot.parts());
    }
    eras.add(new Era(layout, List.copyOf(parts)));
    return eras;
  }
}
