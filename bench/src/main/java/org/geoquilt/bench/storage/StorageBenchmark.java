package org.geoquilt.bench.storage;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.tiling.sampling.Sampler;
import org.locationtech.jts.geom.Geometry;

/**
 * Spools Atlas's sightings, stores them as one segment, and times the loops that read it. The
 * arguments are an empty directory and the scale.
 */
public final class StorageBenchmark {
  private static final SegmentSchema SIGHTINGS =
      new SegmentSchema(
          List.of(Type.BIGINT, Type.INTEGER, Type.DATE, Type.INTEGER, Type.GEOMETRY), 4);
  private static final int SEEN_ON = 2;
  private static final int DAYS = 9000;
  private static final long RUN_BYTES = 1 << 25;
  private static final int REPEATS = 15;

  /** Works on the rows [from, to), and returns something that depends on the work. */
  private interface Loop {
    long run(int from, int to);
  }

  private StorageBenchmark() {}

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    try (SegmentStore store = SegmentStore.open(directory)) {
      List<PartRef> parts =
          List.of(load(new Atlas(Double.parseDouble(arguments[1]), 1), store, directory));
      try (var refs = store.newRefs()) {
        timeReading(store, parts, refs.view(parts).rows().getFirst().segment());
      }
      store.discard(1, 0);
    }
  }

  private static PartRef load(Atlas atlas, SegmentStore store, Path directory) {
    long rows = atlas.ids(AtlasTable.SIGHTINGS);
    long spooling = 0;
    try (PartSorter spool = new PartSorter(1, SIGHTINGS, Volume.of(directory), new Sampler(1))) {
      for (long first = 0; first < rows; first += Batch.TARGET_ROWS) {
        Batch batch = sightings(atlas, first, Math.min(rows, first + Batch.TARGET_ROWS));
        spooling -= cpuNanos();
        spool.append(batch);
        if (spool.heapBytes() > RUN_BYTES) {
          spool.flush();
        }
        spooling += cpuNanos();
      }
      PartRef part = new PartRef(1, false, spool.finish().footprint());
      print("spool and sort runs", (double) spooling / rows, "ns a row");
      long started = cpuNanos();
      store.add(1, out -> spool.writeSegment(KeyRanges.ALL, out));
      print("merge, sync and verify", (double) (cpuNanos() - started) / rows, "ns a row");
      print("size", (double) store.inventory(0).bytes() / rows, "bytes a row");
      return part;
    }
  }

  /** Atlas's points, with uniform attributes of about its widths. */
  private static Batch sightings(Atlas atlas, long first, long end) {
    SplittableRandom random = new SplittableRandom(first);
    List<Object[]> rows = new ArrayList<>();
    for (long id = first; id < end; id++) {
      Geometry point = atlas.geometry(AtlasTable.SIGHTINGS, id).orElseThrow();
      rows.add(
          new Object[] {
            id, random.nextLong(5000), random.nextLong(DAYS), random.nextLong(50), point
          });
    }
    return Batch.ofRows(SIGHTINGS.types(), rows);
  }

  private static void timeReading(SegmentStore store, List<PartRef> parts, Segment segment) {
    double[] x = new double[Batch.TARGET_ROWS];
    double[] y = new double[Batch.TARGET_ROWS];
    int rows = segment.rows();
    time(
        "list the rows (included below)",
        rows,
        (from, to) -> RowNumbers.range(from, to)[(to - from) / 2]);
    time(
        "read a column",
        rows,
        (from, to) -> segment.read(SEEN_ON, RowNumbers.range(from, to)).size());
    time(
        "read points",
        rows,
        (from, to) -> {
          segment.readPoints(RowNumbers.range(from, to), x, y);
          return (long) x[0];
        });
    time(
        "lease and view, once a batch",
        rows,
        (_, _) -> {
          try (var refs = store.newRefs()) {
            int pieces = refs.view(parts).rows().size();
            return pieces;
          }
        });
  }

  private static void time(String name, int rows, Loop loop) {
    double[] nanos = new double[REPEATS];
    long total = 0;
    for (int repeat = 0; repeat < REPEATS; repeat++) {
      long started = cpuNanos();
      for (int from = 0; from < rows; from += Batch.TARGET_ROWS) {
        total += loop.run(from, Math.min(rows, from + Batch.TARGET_ROWS));
      }
      nanos[repeat] = (double) (cpuNanos() - started) / rows;
    }
    double first = nanos[0];
    Arrays.sort(nanos);
    print(name, nanos[REPEATS / 2], "ns a row (first pass %.2f; check %d)".formatted(first, total));
  }

  /** Of this thread, which a busy machine disturbs less than it does the clock. */
  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static void print(String name, double figure, String unit) {
    System.out.printf("%-40s %8.3f %s%n", name, figure, unit);
  }
}
