/**
 * The k-nearest-neighbour join. Runs, bounds and radii change what it costs; the answer is always
 * that of sorting the whole side for each row.
 */
package org.geoquilt.join.nearest;
