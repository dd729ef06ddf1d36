/**
 * The path from points to totals, for an aggregation of a star of joins. Points that have the same
 * matches share a <em>slot</em>, and the ordinary joins see one point of each slot. Each expression
 * is evaluated on the points alone or on the joined shapes alone, as far as it can be. The shapes
 * at the start of a chain through giants get slots too.
 *
 * <p>The groups come out the same whichever join indexes have been built, and if none has. See
 * journal/points-to-totals.md.
 */
package org.geoquilt.join.star;
