/**
 * The geometry routines that spatial functions share, or that are long enough for a class of their
 * own. They give PostGIS's result where JTS's differs, and define no SQL function.
 */
package org.geoquilt.expression.function.spatial.algorithm;
