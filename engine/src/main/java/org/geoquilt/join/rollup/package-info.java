/**
 * Rollups: partial totals of a join that recurs, kept for one chunk of a segment together with the
 * large segments that it is joined to. The ordinary operators build them, and also join whatever
 * they leave out: small segments, later rows, and shapes that reach beyond the worker.
 *
 * <p>A rollup depends only on immutable segments that its key names, and on the immutable rows of
 * the pivot that it knows by their ids. Every task applies its own snapshot's deletions and its own
 * filters, so the groups come out the same whichever rollups have been built, and if none has. See
 * journal/rollups.md.
 *
 * <p>A rollup of many points also has a name, which stands for the joined rows and not for their
 * segments. By that it is found again after a merge or a move, and in its file after a restart.
 */
package org.geoquilt.join.rollup;
