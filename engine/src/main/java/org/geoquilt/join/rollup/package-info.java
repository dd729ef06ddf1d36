/**
 * Rollups: partial totals of a join that recurs, kept for one chunk of a segment together with the
 * large segments that it is joined to. The ordinary operators build them, and also join whatever
 * they leave out: small segments, later rows, and shapes that reach beyond the worker.
 *
 * <p>A rollup depends only on immutable segments that its key names, and on the immutable rows of
 * the pivot that it knows by their ids. Every task applies its own snapshot's deletions and its own
 * filters, so the groups come out the same whichever rollups have been built, and if none has. See
 * journal/rollups.md.
 */
package org.geoquilt.join.rollup;
