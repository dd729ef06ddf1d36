package org.geoquilt.storage.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.format.PresentRows;
import org.geoquilt.storage.format.SegmentFile;

/** Two segments of one part have the same rows wherever both cover, or one of them is not of it. */
final class SegmentComparison {
  private SegmentComparison() {}

  /** It reads a row at a time, but only where they overlap, which is rare. */
  static boolean agree(SegmentFile one, SegmentFile other) {
    KeyRanges overlap = one.coverage().intersection(other.coverage());
    PresentRows left = new PresentRows(one, overlap);
    PresentRows right = new PresentRows(other, overlap);
    while (left.advance()) {
      if (!right.advance() || !contents(one, left).equals(contents(other, right))) {
        return false;
      }
    }
    return !right.advance();
  }

  /** Without a giant's shape, which only the segment with its home has. */
  private static List<Object> contents(SegmentFile segment, PresentRows at) {
    List<Object> contents = new ArrayList<>(List.of(at.rowId(), at.homeKey()));
    List<Type> types = segment.schema().types();
    for (int column = 0; column < types.size(); column++) {
      if (column != segment.tiledColumn() || segment.form(at.row()) != SpatialForm.GIANT) {
        Object value = segment.read(column, new int[] {at.row()}).get(0);
        contents.add(
            value == null ? null : ByteBuffer.wrap(BinaryFormat.write(types.get(column), value)));
      }
    }
    return contents;
  }
}
