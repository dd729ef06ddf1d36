package org.geoquilt.join.preaggregate;

import java.util.List;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.plan.JoinEdge;

/**
 * A join that one segment's points probe through join indexes.
 *
 * @param indexes one for each segment of the side in which they may have a match
 * @param codes of the same segments
 */
public record IndexedEdge(JoinEdge plan, List<JoinIndex.Lookup> indexes, List<ShapeCodes> codes) {}
