/**
 * The one tiling that all tables share: where it is cut, which workers hold each tile, and which
 * replica a query reads.
 *
 * <p>Everything here is a deterministic function from values to values. Weights are estimates, and
 * decide only speed: any layout gives the same answers.
 */
package org.geoquilt.tiling;
