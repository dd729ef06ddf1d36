package org.geoquilt.join.probe;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;

/**
 * The searched side of one join edge, as one task holds it: all that a search needs besides its
 * probes.
 *
 * @param indexes one for a broadcast side; for an indexed side, one for each segment held here
 * @param pages the rest of a computed side, if it went through a spatial exchange
 * @param firstMatchSuffices whether a probe's first match decides its fate, as in a semi-join
 * @param extent holds the envelope of every row of the side, here or elsewhere
 * @param held the keys at which this node has all of the side
 * @param atPoints those of them at which it has all that a point can touch. A shape is present in
 *     all slices of a place, but a point of the side only in its own, which may be held elsewhere
 * @param release frees the indexes and whatever feeds them
 */
public record LookupSource(
    List<SideIndex> indexes,
    SidePages pages,
    Refinement refinement,
    boolean firstMatchSuffices,
    SridCheck srids,
    Box extent,
    KeyRanges held,
    KeyRanges atPoints,
    Runnable release)
    implements AutoCloseable {
  /** The indexes, and then the pages that {@link SidePages#near} gives. */
  Iterator<SideIndex> near(Predicate<Box> test, boolean fragmentsSuffice) {
    return Iterators.concat(indexes.iterator(), pages.near(test, fragmentsSuffice));
  }

  @Override
  public void close() {
    release.run();
  }
}
