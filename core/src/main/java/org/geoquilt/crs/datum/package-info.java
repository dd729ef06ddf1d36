/**
 * Datum shifts: the operations that lead from one datum's coordinates to another's, by parameters
 * or by a grid. Which one a point takes is decided in the parent package.
 */
package org.geoquilt.crs.datum;
