package org.geoquilt.expression.function.spatial.algorithm;

import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.noding.IntersectionAdder;
import org.locationtech.jts.noding.SegmentString;

/**
 * Noding: finds where edges cross, as JTS does, but can be stopped, and claims the memory that a
 * graph of those crossings will take. Two combs of 5,000 teeth cross 25 million times.
 */
public final class InterruptibleNoder extends IntersectionAdder {
  /** A node, two edges with their halves and labels, and their place in the result. */
  private static final long BYTES_PER_CROSSING = 1000;

  private static final int TESTS_A_STEP = 1024;

  private final HeapGuard guard;
  private final long otherBytes;
  private int tests;

  /** The claim includes {@code otherBytes}, which do not depend on the crossings. */
  public InterruptibleNoder(HeapGuard guard, long otherBytes) {
    super(new RobustLineIntersector());
    this.guard = guard;
    this.otherBytes = otherBytes;
    guard.expect(otherBytes);
  }

  @Override
  public void processIntersections(SegmentString one, int edge, SegmentString other, int itsEdge) {
    super.processIntersections(one, edge, other, itsEdge);
    if (++tests % TESTS_A_STEP == 0) {
      Checkpoint.pass();
      guard.expect(otherBytes + BYTES_PER_CROSSING * numInteriorIntersections);
    }
  }
}
