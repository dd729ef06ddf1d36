package org.geoquilt.storage.store;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.format.PresentRows;
import org.geoquilt.storage.format.SegmentFile;

/** Two segments of one part have the same rows wherever both cover, or one of them is not of it. */
final class SegmentComparison {
  private static final int ROWS_AT_ONCE = 64;

  private SegmentComparison() {}

  static boolean agree(SegmentFile one, SegmentFile other) {
    KeyRanges overlap = one.coverage().intersection(other.coverage());
    return digest(one, overlap) == digest(other, overlap);
  }

  /** Of the rows that are present at some of the segment's keys. */
  static long digest(SegmentFile segment, KeyRanges keys) {
    Hasher digest = Hashing.murmur3_128().newHasher();
    IntArrayList rows = new IntArrayList();
    for (PresentRows at = new PresentRows(segment, keys); at.advance(); ) {
      digest.putLong(at.rowId()).putLong(at.homeKey());
      rows.add(at.row());
      if (rows.size() == ROWS_AT_ONCE) {
        addValues(segment, rows.toIntArray(), digest);
        rows.clear();
      }
    }
    addValues(segment, rows.toIntArray(), digest);
    return digest.hash().asLong();
  }

  /** Without a giant's shape, which only the segment with its home has. */
  private static void addValues(SegmentFile segment, int[] rows, Hasher digest) {
    List<Type> types = segment.schema().ofTable().types();
    for (int column = 0; column < types.size() && rows.length > 0; column++) {
      Vector values = segment.read(column, rows);
      for (int i = 0; i < rows.length; i++) {
        if (values.isNull(i)
            || (column == segment.tiledColumn() && segment.form(rows[i]) == SpatialForm.GIANT)) {
          digest.putInt(-1);
        } else {
          byte[] bytes = BinaryFormat.write(types.get(column), values.get(i));
          digest.putInt(bytes.length).putBytes(bytes);
        }
      }
    }
  }
}
