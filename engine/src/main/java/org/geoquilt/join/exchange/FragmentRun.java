package org.geoquilt.join.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.Fragmenter;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;

/**
 * Some consecutive fragments of a giant area. Their cells are disjoint from those of its other
 * runs, so exactly one run locates any point of the giant.
 *
 * @param shapeBox of the whole giant
 */
record FragmentRun(List<Fragment> fragments, Box shapeBox) {
  static final RecordCodec<FragmentRun> CODEC = RecordCodec.of(FragmentRun.class);

  /** A run has the edges of about this many full fragments. */
  private static final int FRAGMENTS_A_RUN = 4;

  /** None unless the shape is an area with more vertices than this. */
  static List<FragmentRun> cut(Geometry shape, int giantVertices) {
    if (!(shape instanceof Polygonal) || shape.getNumPoints() <= giantVertices) {
      return List.of();
    }
    int edges = Math.min(giantVertices, Fragmenter.EDGES_PER_FRAGMENT);
    List<FragmentRun> runs = new ArrayList<>();
    int vertices = Integer.MAX_VALUE;
    for (Fragment fragment : Fragmenter.cut(EdgeChains.of(shape), edges)) {
      if (vertices >= FRAGMENTS_A_RUN * edges) {
        runs.add(new FragmentRun(new ArrayList<>(), Box.of(shape)));
        vertices = 0;
      }
      runs.getLast().fragments.add(fragment);
      vertices += fragment.coordinates().length / 2;
    }
    return runs;
  }

  long key() {
    return Section.FRAGMENTS.key(fragments.getFirst().cell().firstKey());
  }

  /** They hold every point that this run locates in the giant. */
  Stream<Box> boxes() {
    return fragments.stream().map(fragment -> fragment.cell().box().intersection(shapeBox));
  }
}
