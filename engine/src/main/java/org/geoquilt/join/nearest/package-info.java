/**
 * The k-nearest-neighbour join, built on the distance join. Radii and their hints change what it
 * costs; the answer is always that of sorting the whole side for each row.
 */
package org.geoquilt.join.nearest;
