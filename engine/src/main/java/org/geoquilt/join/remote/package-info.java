/**
 * Remote probes: both ends of the exchange by which a shape that reaches beyond what its worker
 * holds finds the rest of its matches.
 *
 * <p>A remote probe is an ordinary task on the same snapshot, so any replica can answer it. The
 * ranges that are asked are disjoint from each other and from the region that was searched locally.
 */
package org.geoquilt.join.remote;
