package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The crossings of two outlines in general position: each vertex of one keeps clear of the other's
 * edges. A chain then changes sides at each crossing and nowhere else, which settles a {@link
 * CrossingOverlay} without a topology graph. Shapes that touch or share a border are not in general
 * position, and take the exact algorithms. See journal/crossings.md.
 */
public final class Crossings {
  final Outline first;
  final Outline second;

  /** For each crossing, the offset of its edge in each outline. */
  final IntArrayList firstEdges = new IntArrayList();

  final IntArrayList secondEdges = new IntArrayList();

  private Crossings(Outline first, Outline second) {
    this.first = first;
    this.second = second;
  }

  /** Returns null unless the outlines are in general position, and their areas are simple. */
  public static Crossings of(Outline first, Outline second) {
    if ((first.isArea() && !first.isSimple()) || (second.isArea() && !second.isSimple())) {
      return null;
    }
    Crossings found = new Crossings(first, second);
    double clearance = Math.max(first.clearance, second.clearance);
    boolean isDoubtful =
        first.chains.anyPair(
            second.chains,
            clearance,
            (edge, other) -> {
              EdgeContact contact =
                  EdgeContact.of(first.chains.xy, edge, second.chains.xy, other, clearance);
              if (contact == EdgeContact.CROSSING) {
                found.firstEdges.add(edge);
                found.secondEdges.add(other);
              }
              return contact == EdgeContact.DOUBTFUL;
            });
    return isDoubtful ? null : found;
  }

  int size() {
    return firstEdges.size();
  }
}
