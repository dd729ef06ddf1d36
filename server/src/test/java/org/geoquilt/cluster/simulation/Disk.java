package org.geoquilt.cluster.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Part;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.storage.store.PartRef;

/** What a worker's store holds: the operations of the real one, on sets of rows. Immutable. */
public record Disk(Map<Long, Share> parts) {
  static final Disk EMPTY = new Disk(Map.of());

  /** All the segments of one part. */
  public record Share(KeyRanges coverage, Set<SimulatedRow> rows) {
    static final Share NONE = new Share(KeyRanges.NONE, Set.of());

    public Share within(KeyRanges ranges) {
      return new Share(
          coverage.intersection(ranges),
          rows.stream().filter(row -> ranges.contains(row.key())).collect(Collectors.toSet()));
    }
  }

  Share share(long part) {
    return parts.getOrDefault(part, Share.NONE);
  }

  Disk adding(long part, Share added) {
    Set<SimulatedRow> rows = new HashSet<>(share(part).rows);
    rows.addAll(added.rows);
    return with(part, new Share(share(part).coverage.union(added.coverage), rows));
  }

  Disk trimming(long part, KeyRanges kept) {
    return with(part, share(part).within(kept));
  }

  private Disk with(long part, Share share) {
    Map<Long, Share> changed = new TreeMap<>(parts);
    changed.compute(part, (_, _) -> share.coverage.isEmpty() ? null : share);
    return new Disk(changed);
  }

  /** The real rule: missing is never empty. */
  KeyRanges held(List<PartRef> refs) {
    return PartRef.held(refs, part -> share(part.id()).coverage);
  }

  /** The rows of some parts at those keys where all are held, as a merge or a task sees them. */
  Share merged(List<Part> sources, KeyRanges ranges) {
    boolean onlyTombstones = sources.stream().allMatch(Part::tombstones);
    Set<SimulatedRow> rows = new HashSet<>();
    Set<Long> deleted = new HashSet<>();
    for (Part part : sources) {
      if (part.tombstones() && !onlyTombstones) {
        share(part.id()).rows.forEach(row -> deleted.add(row.id()));
      } else {
        rows.addAll(share(part.id()).rows);
      }
    }
    rows.removeIf(row -> deleted.contains(row.id()));
    KeyRanges held = held(sources.stream().map(Part::ref).toList());
    return new Share(held, rows).within(held.intersection(ranges));
  }

  Inventory inventory(long incarnation) {
    Map<Long, KeyRanges> coverage = new HashMap<>();
    parts.forEach((part, share) -> coverage.put(part, share.coverage));
    return new Inventory(incarnation, parts.size(), coverage);
  }
}
