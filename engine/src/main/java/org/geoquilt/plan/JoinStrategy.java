package org.geoquilt.plan;

/** How the two sides of a {@link JoinEdge} meet. The optimiser chooses it, and EXPLAIN shows it. */
public enum JoinStrategy {
  /** The probes are stored points, whose matches are all in their own tile. Nothing moves. */
  COLOCATED,
  /**
   * The input is a scan of every shape <em>present</em> in the task's ranges, so the task reports
   * the pairs whose reference point it owns, and asks nobody for the others. With any other
   * strategy each input row is in one task only, which finds all its matches.
   */
  REFERENCE_POINT,
  /** The side is searched where it lies; a probe that reaches beyond this worker goes to others. */
  REMOTE_PROBE,
  /** For a distance: the probes stay, and each task pulls the side's rows that are near its own. */
  HALO,

  /** The side is computed first, and sent whole to every task. */
  BROADCAST
}
