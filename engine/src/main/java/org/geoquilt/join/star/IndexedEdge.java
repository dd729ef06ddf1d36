package org.geoquilt.join.star;

import java.util.List;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.plan.JoinEdge;

/**
 * A join that one segment's points probe through join indexes.
 *
 * @param splits those of the side in which the points may have a match
 */
public record IndexedEdge(JoinEdge plan, List<IndexedSplit> splits) {}
