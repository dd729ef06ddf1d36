package org.geoquilt.geometry;

/**
 * What one cell knows of a giant: the original, uncut edges that touch the cell, and whether the
 * cell's corner is inside. A covered cell has no edges; an untouched one has no fragment.
 *
 * @param dimension of the giant: 0 for points, 1 for lines, 2 for areas
 * @param cornerInside for the lower left corner, nudged as {@link EdgePredicates} describes
 * @param coordinates x and y of each vertex, chain after chain
 * @param chainEnds for each run of connected edges, the number of vertices up to its end
 */
public record Fragment(
    Cell cell, int dimension, boolean cornerInside, double[] coordinates, int[] chainEnds) {

  /** The offset in {@link #coordinates} of each edge, ascending. */
  int[] edges() {
    int[] edges = new int[coordinates.length / 2 - chainEnds.length];
    int count = 0;
    int vertex = 0;
    for (int end : chainEnds) {
      for (; vertex < end - 1; vertex++) {
        edges[count++] = 2 * vertex;
      }
      vertex = end;
    }
    return edges;
  }
}
