package org.geoquilt.cluster.load;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.catalog.Part;
import org.geoquilt.data.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.Schema;
import org.geoquilt.storage.Spool;
import org.geoquilt.tiling.Sample;
import org.geoquilt.tiling.Sampler;
import org.locationtech.jts.geom.Geometry;

/** A load's spools, which share one budget of heap, and the sample of the rows in them. */
final class Spools implements AutoCloseable {
  /** Which spool a row goes to. */
  record Target(long table, boolean tombstones) {}

  private final Catalog catalog;
  private final long leaseId;
  private final SpoolRoom room;
  private final BiConsumer<Long, Part> onSealed;
  private final Map<Target, Spool> open = new LinkedHashMap<>();
  private final Map<Long, Spool> sealed = new HashMap<>();
  private Sampler sampler;
  private boolean leaseIdTaken;

  /** {@code onSealed} is given each finished part, with its table's id. */
  Spools(Catalog catalog, long leaseId, SpoolRoom room, BiConsumer<Long, Part> onSealed) {
    this.catalog = catalog;
    this.leaseId = leaseId;
    this.room = room;
    room.enter();
    this.onSealed = onSealed;
  }

  void add(Target target, Schema schema, Batch rows) {
    if (rows.size() == 0) {
      return;
    }
    if (open.containsKey(target) && open.get(target).isFull(rows)) {
      seal(target);
    }
    Spool spool =
        open.computeIfAbsent(
            target,
            _ ->
                new Spool(
                    PartIdentity.draw(catalog.cluster(), newPartId()),
                    schema,
                    room.directory(),
                    this::weigh));
    if (target.tombstones) {
      spool.appendTombstones(rows);
    } else {
      spool.append(rows);
    }
    if (open.values().stream().mapToLong(Spool::heapBytes).sum() > room.heapBytes()) {
      Collections.max(open.values(), Comparator.comparingLong(Spool::heapBytes)).flush();
    }
  }

  /** The first part takes the lease's own id, which saves most loads a write to the catalog. */
  private long newPartId() {
    long id = leaseIdTaken ? catalog.newId() : leaseId;
    leaseIdTaken = true;
    return id;
  }

  private void weigh(Geometry geometry, Presence presence) {
    if (sampler == null) {
      sampler = new Sampler(catalog.members().workers().size());
    }
    sampler.add(presence, geometry == null ? 0 : geometry.getNumPoints());
  }

  /** Of the rows that were added since the last call. */
  Sample takeSample() {
    Sample sample = sampler == null ? Sample.NONE : sampler.sample();
    sampler = null;
    return sample;
  }

  /** Turns every open spool into a part. */
  void sealAll() {
    List.copyOf(open.keySet()).forEach(this::seal);
  }

  private void seal(Target target) {
    Spool spool = open.get(target);
    KeyRanges footprint = spool.finish();
    sealed.put(spool.part(), open.remove(target));
    onSealed.accept(
        target.table,
        new Part(
            spool.part(),
            spool.nonce(),
            target.tombstones,
            spool.rows(),
            footprint,
            spool.summary()));
  }

  /** Throws away a table's rows that are not yet in a part. */
  void abandon(long table) {
    for (Target target : List.of(new Target(table, false), new Target(table, true))) {
      Optional.ofNullable(open.remove(target)).ifPresent(Spool::close);
    }
  }

  Spool of(Part part) {
    return sealed.get(part.id());
  }

  @Override
  public void close() {
    room.leave();
    open.values().forEach(Spool::close);
    sealed.values().forEach(Spool::close);
  }
}
