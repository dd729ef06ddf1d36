package org.geoquilt.cluster.warmup;

import static org.geoquilt.cluster.warmup.WarmUpTables.CELLS;
import static org.geoquilt.cluster.warmup.WarmUpTables.CELLS_A_SIDE;
import static org.geoquilt.cluster.warmup.WarmUpTables.GEOMETRY;
import static org.geoquilt.cluster.warmup.WarmUpTables.PATCHES;
import static org.geoquilt.cluster.warmup.WarmUpTables.PATCHES_A_PART;
import static org.geoquilt.cluster.warmup.WarmUpTables.POINTS;
import static org.geoquilt.cluster.warmup.WarmUpTables.POINTS_A_PART;
import static org.geoquilt.cluster.warmup.WarmUpTables.TYPES;
import static org.geoquilt.cluster.warmup.WarmUpTables.VALUES;
import static org.geoquilt.cluster.warmup.WarmUpTables.table;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.PartFacts;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.storage.write.SegmentMerger;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sampler;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/** Fills a store with rows for the {@link WarmUpTables}. */
final class MadeUpSegments {
  private static final int GIANT_VERTICES = 30_000;

  private final SegmentStore store;
  private final Path scratch;
  private final RandomGenerator random;
  private long lastPart;

  MadeUpSegments(SegmentStore store, Path scratch, RandomGenerator random) {
    this.store = store;
    this.scratch = scratch;
    this.random = random;
  }

  Snapshot create() {
    Part points = merge(add(POINTS_A_PART, _ -> point()), add(POINTS_A_PART, _ -> point()));
    Part patches = add(PATCHES_A_PART, row -> row == 0 ? giant() : patch());
    List<Table> tables =
        List.of(
            table(POINTS, points, add(POINTS_A_PART / 20, _ -> point())),
            table(CELLS, add(CELLS_A_SIDE * CELLS_A_SIDE, this::cell)),
            table(PATCHES, patches, add(PATCHES_A_PART / 20, _ -> patch())));
    return new Snapshot(0, tables, Layout.UNPLACED);
  }

  private Part add(int rows, IntFunction<Geometry> geometry) {
    try (PartSorter spool =
        new PartSorter(
            ++lastPart, new SegmentSchema(TYPES, GEOMETRY), Volume.of(scratch), new Sampler(1))) {
      for (int from = 0; from < rows; from += Batch.TARGET_ROWS) {
        List<Object[]> batch = new ArrayList<>();
        for (int row = from; row < Math.min(rows, from + Batch.TARGET_ROWS); row++) {
          long number = (long) Math.pow(VALUES, random.nextDouble());
          String name = "name " + random.nextInt(5);
          batch.add(
              new Object[] {
                (long) row, number, random.nextLong(VALUES), name, geometry.apply(row)
              });
        }
        spool.append(Batch.ofRows(TYPES, batch));
      }
      PartFacts facts = spool.finish();
      store.add(lastPart, out -> spool.writeSegment(KeyRanges.ALL, out));
      return new Part(lastPart, false, rows, KeyRanges.ALL, facts.geometry());
    }
  }

  private Part merge(Part one, Part other) {
    PartIdentity merged = PartIdentity.outsideAnyCluster(++lastPart);
    try (SegmentRefs refs = store.newRefs()) {
      List<SegmentFile> files =
          List.of(refs.files(one.id()).getFirst(), refs.files(other.id()).getFirst());
      store.add(
          lastPart,
          out ->
              SegmentMerger.write(
                  merged, KeyRanges.ALL, files, List.of(), Volume.of(scratch), out, () -> {}));
    }
    return new Part(
        lastPart,
        false,
        one.rows() + other.rows(),
        KeyRanges.ALL,
        one.geometry().merge(other.geometry()));
  }

  private Geometry point() {
    int kind = random.nextInt(20);
    double spread = kind == 0 ? 0 : kind < 6 ? 0.02 : 1;
    return Geometries.point(around(spread), around(spread), Geometries.WGS_84);
  }

  private double around(double spread) {
    return 0.5 + spread * (random.nextDouble() - 0.5);
  }

  private Geometry cell(int row) {
    int column = row % CELLS_A_SIDE;
    int line = row / CELLS_A_SIDE;
    double side = 1.0 / CELLS_A_SIDE;
    return ring((column + 0.5) * side, (line + 0.5) * side, 0.55 * side, 8, 0.1);
  }

  private Geometry patch() {
    double radius = 0.005 * Math.exp(random.nextDouble(2.5));
    double spread = random.nextBoolean() ? 0.2 : 1;
    return ring(around(spread), around(spread), radius, (int) (5000 * radius), 0.2);
  }

  private Geometry giant() {
    return ring(0.3, 0.3, 0.25, GIANT_VERTICES, 0.002);
  }

  private Geometry ring(double x, double y, double radius, int vertices, double raggedness) {
    Coordinate[] ring = new Coordinate[vertices + 1];
    for (int vertex = 0; vertex < vertices; vertex++) {
      double angle = 2 * Math.PI * vertex / vertices;
      double reach = radius * (1 + random.nextDouble(-raggedness, raggedness));
      ring[vertex] = new Coordinate(x + reach * Math.cos(angle), y + reach * Math.sin(angle));
    }
    ring[vertices] = ring[0];
    return Geometries.factory(Geometries.WGS_84).createPolygon(ring);
  }
}
