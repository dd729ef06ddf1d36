package org.geoquilt.join.rollup;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.scan.StoredTable;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * Content addressing: names the shapes that one side gives to a chunk of points by their ids, and
 * not by the segments that they are in. An id always means the same row of its table's lineage. So
 * a merge, a move or a restart leaves the digest as it is, and so does any change elsewhere on the
 * map. See journal/lasting-rollups.md.
 */
final class SideDigest {
  /**
   * The ids, by the keys at which their splits speak for them. A shape that lies across two splits
   * may count at the keys of one alone, so those are part of the digest.
   */
  private final Map<KeyRanges, LongArrayList> ids = new LinkedHashMap<>();

  /**
   * Adds the live shapes of a split that are present at some of its keys.
   *
   * @param leftOut rows that do not count, whatever their ids
   */
  void add(StoredTable table, Split split, KeyRanges keys, long greatestId, BitSet leftOut) {
    Segment segment = split.segment();
    BitSet rows = BitSet.valueOf(table.derived(segment).rowsMeeting(keys));
    rows.andNot(leftOut);
    if (rows.isEmpty()) {
      return;
    }
    for (int row : table.deleted(split).rowsIn(rows.nextSetBit(0), rows.length())) {
      rows.clear(row);
    }
    LongArrayList found = new LongArrayList();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      long id = segment.rowId(row);
      if (id <= greatestId && isPresent(segment, row, keys)) {
        found.add(id);
      }
    }
    if (!found.isEmpty()) {
      ids.computeIfAbsent(keys, _ -> new LongArrayList()).addAll(found);
    }
  }

  /** The row's box is known to meet the keys. */
  private static boolean isPresent(Segment segment, int row, KeyRanges keys) {
    return segment.form(row) != SpatialForm.GIANT
        || segment.fragments(row).stream().anyMatch(each -> keys.intersects(each.cell()));
  }

  HashCode finish() {
    Hasher digest = Hashing.sha256().newHasher();
    ids.entrySet().stream()
        .map(each -> digestOf(each.getKey(), each.getValue().toLongArray()).toString())
        .sorted()
        .forEach(digest::putUnencodedChars);
    return digest.hash();
  }

  private static HashCode digestOf(KeyRanges keys, long[] present) {
    Hasher digest = Hashing.sha256().newHasher().putInt(keys.size());
    for (int range = 0; range < keys.size(); range++) {
      digest.putLong(keys.firstKey(range)).putLong(keys.endKey(range));
    }
    LongArrays.radixSort(present);
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * present.length);
    bytes.asLongBuffer().put(present);
    return digest.putBytes(bytes).hash();
  }
}
