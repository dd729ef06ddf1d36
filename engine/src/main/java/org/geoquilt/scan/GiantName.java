package org.geoquilt.scan;

import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.geometry.Box;
import org.geoquilt.storage.Segment;

/** What stands for a stored giant between workers, since each needs only the part near it. */
public record GiantName(long home, long rowId, Box box) {
  public static final RecordCodec<GiantName> CODEC = RecordCodec.of(GiantName.class);

  public static GiantName of(Segment segment, int row) {
    return new GiantName(segment.homeKey(row), segment.rowId(row), SegmentIndex.box(segment, row));
  }
}
