package org.geoquilt.join.exchange;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.Fragmenter;
import org.locationtech.jts.geom.Geometry;

/**
 * Some consecutive fragments of a giant. Their cells are disjoint from those of its other runs, so
 * exactly one run locates any point of the giant.
 *
 * @param shapeBox of the whole giant
 * @param giant see {@link #digest}
 */
record FragmentRun(List<Fragment> fragments, Box shapeBox, String giant) {
  static final RecordCodec<FragmentRun> CODEC = RecordCodec.of(FragmentRun.class);

  /** A run has the edges of about this many full fragments. */
  private static final int FRAGMENTS_A_RUN = 4;

  /** None unless the shape has more vertices than this, and chains suit it. */
  static List<FragmentRun> cut(Geometry shape, int giantVertices) {
    Fragment whole =
        shape != null && shape.getNumPoints() > giantVertices && EdgeChains.suit(shape)
            ? EdgeChains.of(shape)
            : null;
    if (whole == null) {
      return List.of();
    }
    String giant = digest(shape);
    int edges = Math.min(giantVertices, Fragmenter.EDGES_PER_FRAGMENT);
    List<FragmentRun> runs = new ArrayList<>();
    int vertices = Integer.MAX_VALUE;
    for (Fragment fragment : Fragmenter.cut(whole, edges)) {
      if (vertices >= FRAGMENTS_A_RUN * edges) {
        runs.add(new FragmentRun(new ArrayList<>(), Box.of(shape), giant));
        vertices = 0;
      }
      runs.getLast().fragments.add(fragment);
      vertices += fragment.coordinates().length / 2;
    }
    return runs;
  }

  /** A computed row has no id that each replica would give it, so a giant goes by its content. */
  static String digest(Geometry shape) {
    return Hashing.sha256().hashBytes(Ewkb.write(shape)).toString();
  }

  long key() {
    return Section.FRAGMENTS.key(fragments.getFirst().cell().firstKey());
  }

  /** They hold every point that this run locates in the giant. */
  Stream<Box> boxes() {
    return fragments.stream().map(fragment -> fragment.cell().box().intersection(shapeBox));
  }
}
