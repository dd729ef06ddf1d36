package org.geoquilt.join.halo;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.PointTree;

/** About a batch of a side's points, in curve order, each with one row of its output. */
final class PointChunk {
  final PointTree points;
  final Batch outputs;

  /** Made when a search first needs them. */
  Band.Keys keys;

  PointChunk(PointTree points, Batch outputs) {
    this.points = points;
    this.outputs = outputs;
  }
}
