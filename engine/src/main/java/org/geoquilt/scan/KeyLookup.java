package org.geoquilt.scan;

import static org.geoquilt.scan.KeyIndex.CHUNK_ROWS;
import static org.geoquilt.scan.KeyIndex.ZONE_ROWS;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.storage.Segment;

/**
 * An index scan: narrows a segment's rows to the zones that may pass a {@link KeyCondition}. The
 * scan's filter still tests every row that is left.
 *
 * <p>No index need be declared. A chunk gets a {@link KeyIndex} once it has been searched a few
 * times by a column whose values rarely repeat.
 */
record KeyLookup(Segment segment, KeyCondition condition, TaskContext context) {
  /** With fewer rows than this for each wanted value, a scan costs no more than the index. */
  private static final int LEAST_ROWS_PER_VALUE = 64;

  /** The chunks have different prices, so that no one statement builds all their indexes. */
  private static final int LEAST_SCANS_BEFORE_BUILD = 2;

  private static final int DIFFERENT_PRICES = 4;

  /** Longer values are not ids, and take too long to hash. */
  private static final int MOST_VALUE_BYTES = 256;

  private static final int SAMPLE_ROWS = 256;

  /** A column with a few thousand distinct values has more repeats than this in the sample. */
  private static final int MOST_REPEATS = 4;

  private record IndexKey(int column, Type type, int chunk) {}

  private record SampleKey(int column) {}

  RowRanges narrow(RowRanges rows) {
    if (rows.isEmpty()
        || segment.packed(condition.column()) == null
        || !context.takesFastPath(isWorthwhile(rows.rows()))) {
      return rows;
    }
    BitSet chunks = rows.groups(CHUNK_ROWS);
    BitSet zones = new BitSet();
    // A scan of a small window pays little towards the index of a whole chunk.
    int zonesPerChunk = Math.ceilDiv(rows.rows() / chunks.cardinality(), ZONE_ROWS);
    for (int chunk = chunks.nextSetBit(0); chunk >= 0; chunk = chunks.nextSetBit(chunk + 1)) {
      addZones(chunk, zonesPerChunk, zones);
    }
    RowRanges kept = rows.within(zones, ZONE_ROWS);
    if (kept.rows() < rows.rows()) {
      context.count("skipped by key index", rows.rows() - kept.rows());
    }
    return kept;
  }

  private boolean isWorthwhile(int rows) {
    return rows > ZONE_ROWS
        && Math.min(rows, CHUNK_ROWS) / LEAST_ROWS_PER_VALUE >= condition.hashes().size()
        && segment.meanBytes(condition.column()) <= MOST_VALUE_BYTES
        && context
            .memory()
            .cache()
            .value(segment, new SampleKey(condition.column()), this::rarelyRepeats, _ -> 0);
  }

  private boolean rarelyRepeats() {
    int[] sample = new int[Math.min(SAMPLE_ROWS, segment.rows())];
    Arrays.setAll(sample, i -> (int) ((long) i * segment.rows() / sample.length));
    Vector values = segment.read(condition.column(), sample).flat();
    LongSet seen = new LongOpenHashSet(sample.length);
    int repeats = 0;
    for (int row = 0; row < sample.length; row++) {
      if (!values.isNull(row) && !seen.add(KeyIndex.hash(condition.type(), values, row))) {
        repeats++;
      }
    }
    return repeats <= MOST_REPEATS;
  }

  private void addZones(int chunk, int zonesToScan, BitSet zones) {
    int from = chunk * CHUNK_ROWS;
    int to = from + Math.min(CHUNK_ROWS, segment.rows() - from);
    IndexKey key = new IndexKey(condition.column(), condition.type(), chunk);
    Amortized<KeyIndex> index = new Amortized<>(context, segment, key, KeyIndex.class);
    if (index.get() == null) {
      int scans = LEAST_SCANS_BEFORE_BUILD + chunk % DIFFERENT_PRICES;
      index.pay(
          zonesToScan,
          scans * Math.ceilDiv(to - from, ZONE_ROWS),
          () -> new KeyIndex(segment, key.column, key.type, from, to),
          KeyIndex::heapBytes);
    }
    if (index.get() == null) {
      zones.set(from / ZONE_ROWS, Math.ceilDiv(to, ZONE_ROWS));
      return;
    }
    for (int i = 0; i < condition.hashes().size(); i++) {
      index.get().addZones(condition.hashes().getLong(i), zones);
    }
  }
}
