package org.geoquilt.join.halo;

import java.util.List;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.PartialGiant.LongEdges;

/**
 * What one task tells another of a giant.
 *
 * @param box of the whole
 * @param bulge in degrees, the farthest that its long edges stray
 */
record GiantPart(Box box, List<Fragment> fragments, LongEdges longEdges, double bulge) {
  static final RecordCodec<GiantPart> CODEC = RecordCodec.of(GiantPart.class);
}
