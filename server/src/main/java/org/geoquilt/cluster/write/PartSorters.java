package org.geoquilt.cluster.write;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.geoquilt.catalog.Part;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Presence;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.PartFacts;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.tiling.sampling.Sampler;
import org.locationtech.jts.geom.Geometry;

/**
 * External sorting: a load's sorters, one for each part, which share one budget of heap, and the
 * sample of the rows in them.
 */
final class PartSorters implements AutoCloseable {
  /** Which sorter a row goes to. */
  record Target(long table, boolean tombstones) {}

  /** Each part costs the commit a sync, and some drivers set a savepoint before every statement. */
  private static final int MAX_SEALS_FOR_SAVEPOINTS = 256;

  private final Catalog catalog;
  private final long leaseId;
  private final SortSpace room;
  private final BiConsumer<Long, Part> onSealed;
  private final Map<Target, PartSorter> open = new LinkedHashMap<>();
  private final Map<Long, PartSorter> sealed = new HashMap<>();
  private final Map<Long, Part> parts = new HashMap<>();

  /** Whether a failure has cut a change short, so that an open sorter may have lost rows. */
  private boolean torn;

  private int sealsForSavepoints;
  private Sampler sampler;
  private boolean leaseIdTaken;
  private long cachedBytes;

  /** {@code onSealed} is given each finished part, with its table's id. */
  PartSorters(Catalog catalog, long leaseId, SortSpace room, BiConsumer<Long, Part> onSealed) {
    this.catalog = catalog;
    this.leaseId = leaseId;
    this.room = room;
    room.enter();
    this.onSealed = onSealed;
  }

  void add(Target target, SegmentSchema schema, Batch rows, BiConsumer<PartSorter, Batch> append) {
    if (rows.size() == 0) {
      return;
    }
    if (open.containsKey(target) && open.get(target).isFull(rows)) {
      seal(target);
    }
    PartSorter sorter =
        open.computeIfAbsent(
            target,
            _ ->
                new PartSorter(
                    PartIdentity.draw(catalog.cluster(), newPartId()),
                    schema,
                    room.directory(),
                    this::weigh));
    boolean wasTorn = torn;
    torn = true;
    append.accept(sorter, rows);
    if (open.values().stream().mapToLong(PartSorter::heapBytes).sum() > room.heapBytes()) {
      PartSorter largest =
          Collections.max(open.values(), Comparator.comparingLong(PartSorter::heapBytes));
      if (open.size() == 1 && room.hasRoomForTwo()) {
        largest.flushInBackground();
      } else {
        largest.flush();
      }
    }
    torn = wasTorn;
  }

  /** The first part takes the lease's own id, which saves most loads a write to the catalog. */
  private long newPartId() {
    long id = leaseIdTaken ? catalog.newId() : leaseId;
    leaseIdTaken = true;
    return id;
  }

  /** Ids that are greater than those of all rows so far, and less than those of any to come. */
  long takeIds(long count) {
    sealAll();
    leaseIdTaken = true;
    return catalog.newIds(count);
  }

  private void weigh(Geometry geometry, Presence presence) {
    if (sampler == null) {
      sampler = new Sampler(catalog.members().workers().size());
    }
    sampler.add(geometry, presence);
  }

  /** Of the rows that were added since the last call. */
  Sampler takeSampler() {
    Sampler taken = sampler == null ? new Sampler(1) : sampler;
    sampler = null;
    return taken;
  }

  /** Turns every open sorter into a part. */
  void sealAll() {
    List.copyOf(open.keySet()).forEach(this::seal);
  }

  void sealTombstones() {
    List.copyOf(open.keySet()).stream().filter(Target::tombstones).forEach(this::seal);
  }

  /** Those that have rows which are not yet in a part. */
  List<Long> openTables() {
    return open.keySet().stream().map(Target::table).toList();
  }

  private void seal(Target target) {
    PartSorter sorter = open.get(target);
    boolean wasTorn = torn;
    torn = true;
    PartFacts facts = sorter.finish();
    sorter.cacheIf(this::tryCache);
    sealed.put(sorter.part(), open.remove(target));
    Part part = Part.of(sorter.part(), sorter.nonce(), target.tombstones, facts);
    parts.put(part.id(), part);
    onSealed.accept(target.table, part);
    torn = wasTorn;
  }

  /**
   * Returns what takes back the rows that are added from now on, after the write set has been put
   * back. A sorter cannot give up rows, so the open ones are sealed, though only so often. After
   * that it fails if rows have joined those of a sorter that was open.
   */
  Runnable savepoint() {
    if (!open.isEmpty() && sealsForSavepoints < MAX_SEALS_FOR_SAVEPOINTS) {
      sealsForSavepoints++;
      sealAll();
    }
    Map<Target, PartSorter> kept = new LinkedHashMap<>(open);
    Map<Target, Long> rows = Map.copyOf(Maps.transformValues(kept, PartSorter::rows));
    return () -> {
      kept.forEach((target, sorter) -> keep(target, sorter, rows.get(target)));
      for (Target target : List.copyOf(open.keySet())) {
        if (!open.get(target).equals(kept.get(target))) {
          open.remove(target).close();
        }
      }
      torn = false;
    };
  }

  private void keep(Target target, PartSorter sorter, long rows) {
    Part part = parts.get(sorter.part());
    if (torn || sorter.rows() != rows || (part == null && !sorter.equals(open.get(target)))) {
      throw SqlException.unsupported(
          "taking back rows after more than "
              + MAX_SEALS_FOR_SAVEPOINTS
              + " savepoints with writes");
    } else if (part != null) {
      onSealed.accept(target.table, part);
    }
  }

  private boolean tryCache(long bytes) {
    boolean granted = room.tryCache(bytes);
    cachedBytes += granted ? bytes : 0;
    return granted;
  }

  /** Throws away a table's rows that are not yet in a part. */
  void abandon(long table) {
    for (Target target : List.of(new Target(table, false), new Target(table, true))) {
      Optional.ofNullable(open.remove(target)).ifPresent(PartSorter::close);
    }
  }

  /** A part that has no sorter was made by the workers. */
  StagedPart staged(Part part) {
    PartSorter sorter = sealed.get(part.id());
    return sorter == null ? new StagedPart.Stored(part) : new StagedPart.Sorted(part, sorter);
  }

  @Override
  public void close() {
    room.leave();
    room.uncache(cachedBytes);
    open.values().forEach(PartSorter::close);
    sealed.values().forEach(PartSorter::close);
  }
}
