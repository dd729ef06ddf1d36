/**
 * The local join algorithms: how a batch of probes finds its matches among what one task holds of
 * an edge's side, a {@link LookupSource}. Nothing here sends a probe to another worker.
 *
 * <p>Boxes and join indexes may only spare work: the matches are exactly those for which the
 * predicate holds. A shape may be in several segments of one worker, and only one of them reports
 * each pair.
 */
package org.geoquilt.join.probe;
