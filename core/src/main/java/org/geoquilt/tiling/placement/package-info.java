/**
 * Cuts the keys into tiles and chooses the workers that hold each. {@link Placement} is the entry.
 * The same sample, workers and present layout always give the same result.
 */
package org.geoquilt.tiling.placement;
