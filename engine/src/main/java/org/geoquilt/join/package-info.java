/**
 * Scans and spatial joins, as one task runs them.
 *
 * <p>Every pair is reported exactly once. A pair with a point belongs to the point's key. A pair of
 * ordinary shapes belongs to the key of its <em>reference point</em>, the lower left corner of the
 * intersection of their boxes. A giant may not reach that corner, so whoever sees such a pair meet
 * <em>witnesses</em> it to the task that holds the probe, which keeps one report.
 */
package org.geoquilt.join;
