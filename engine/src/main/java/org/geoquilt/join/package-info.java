/**
 * Spatial joins, as one task runs them: a {@link SpatialJoinOperator} for each edge of the plan,
 * and the sides that it searches. {@code ProbeStrategy} decides how each batch finds its matches.
 * The packages {@code index}, {@code probe} and {@code remote} lie below this one, and {@code
 * nearest}, {@code star}, {@code rollup} and {@code pipeline} above it.
 *
 * <p>Every pair is reported exactly once. A pair with a point belongs to the point's key. A pair of
 * ordinary shapes belongs to the key of its <em>reference point</em>, the lower left corner of the
 * intersection of their boxes. A giant may not reach that corner, so whoever sees such a pair meet
 * <em>witnesses</em> it to the task that holds the probe, which keeps one report.
 */
package org.geoquilt.join;
