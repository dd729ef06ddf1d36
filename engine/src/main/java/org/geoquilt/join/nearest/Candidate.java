package org.geoquilt.join.nearest;

import org.geoquilt.join.halo.Neighbour;
import org.geoquilt.join.halo.Neighbours;

/** A row of the side that may be among the nearest of some probes. */
final class Candidate {
  final Neighbours source;
  final int row;
  final Neighbour neighbour;

  /** Its number in the last {@link Ranking} that it was part of. */
  int slot = -1;

  /** Whether its shape is absent, and has been asked for. */
  boolean isAwaited;

  Candidate(Neighbours source, int row) {
    this.source = source;
    this.row = row;
    neighbour = source.get(row);
  }
}
