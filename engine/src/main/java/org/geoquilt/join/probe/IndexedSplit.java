package org.geoquilt.join.probe;

import org.geoquilt.join.index.JoinIndex;

/** One split of a join's side, and its join index with a segment of probes. */
public record IndexedSplit(SideIndex side, JoinIndex.Lookup lookup) {
  public FilteredSegmentIndex shapes() {
    return (FilteredSegmentIndex) side.geometries();
  }
}
