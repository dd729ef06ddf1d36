package org.geoquilt.bench.storage;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.store.PartRef;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.PartSorter;

/**
 * Cooperative scans: what queries save if they pass each block together, so that only the first
 * fetches it. Each has its own range of days, and reads one more column of the rows that pass.
 */
public final class SharedScanBenchmark {
  private static final int ROWS = 10_000_000;
  private static final int BLOCK = 4096;
  private static final int DAYS = 3650;
  private static final int QUERIES = 32;

  private SharedScanBenchmark() {}

  /** The arguments are an empty directory, and the MiB of the buffer pool. */
  public static void main(String[] arguments) throws IOException {
    Volume directory = Volume.of(Path.of(arguments[0]));
    SplittableRandom random = new SplittableRandom();
    BufferPool pool = new BufferPool(16 * Integer.parseInt(arguments[1]));
    SegmentSchema schema = new SegmentSchema(List.of(Type.BIGINT, Type.BIGINT), -1);
    try (SegmentStore store = SegmentStore.open(directory, pool);
        PartSorter sorter = new PartSorter(1, schema, directory, (_, _) -> {});
        SegmentRefs refs = store.newRefs()) {
      for (int row = 0; row < ROWS; row += BLOCK) {
        LongVector days = new LongVector(random.longs(BLOCK, 0, DAYS).toArray(), null);
        sorter.append(new Batch(BLOCK, List.of(days, days)));
        if (sorter.heapBytes() > 1 << 26) {
          sorter.flush();
        }
      }
      PartRef part = new PartRef(1, false, sorter.finish().footprint());
      store.add(1, out -> sorter.writeSegment(KeyRanges.ALL, out));
      Segment segment = refs.view(List.of(part)).rows().getFirst().segment();
      for (int round = 0; round < 3; round++) {
        for (int together : List.of(1, 2, 4, 8)) {
          long started = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
          for (int query = 0; query < QUERIES; query += together) {
            scan(segment, random.longs(together, 0, DAYS - 365).toArray());
          }
          long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - started;
          System.out.printf("%d together: %.1f ms each%n", together, nanos / 1e6 / QUERIES);
        }
      }
    }
  }

  private static void scan(Segment segment, long[] firstDays) {
    int[] kept = new int[BLOCK];
    long[] values = new long[BLOCK];
    for (int from = 0; from < segment.rows(); from += BLOCK) {
      for (long day : firstDays) {
        int count = segment.selectBetween(0, day, day + 364, from, from + BLOCK, kept);
        segment.readLongs(1, kept, count, values);
      }
    }
  }
}
