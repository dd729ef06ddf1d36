package org.geoquilt.storage.layer;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.storage.PartRef;

/**
 * The merges of synced layers that are under way on a worker. No file is in two of them, even if an
 * append has given it to a second storage meanwhile. Thread-safe; a caller holds the monitor from
 * the choice of a merge until it has been added.
 */
final class RunningMerges {
  private final List<Rewrite> rewrites = new ArrayList<>();

  synchronized void add(Rewrite rewrite) {
    rewrites.add(rewrite);
  }

  synchronized void remove(Rewrite rewrite) {
    rewrites.remove(rewrite);
  }

  boolean concern(TableLayers table) {
    return busyThrough(table) > 0;
  }

  /** Returns the table's newest version whose files are being merged, or 0. */
  synchronized long busyThrough(TableLayers table) {
    long through = 0;
    for (Rewrite rewrite : rewrites) {
      if (rewrite.storage() == table.storage) {
        through = Math.max(through, rewrite.layer().through());
        continue;
      }
      Set<Long> read =
          rewrite.layer().parts().stream().map(PartRef::id).collect(Collectors.toSet());
      for (Layer layer : table.synced) {
        if (layer.parts().stream().anyMatch(part -> read.contains(part.id()))) {
          through = Math.max(through, layer.through());
        }
      }
    }
    return through;
  }
}
