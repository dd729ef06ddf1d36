/**
 * Bounded samples of where the work of a table's rows lies, from which tiles are cut and placed.
 * They decide only speed, never an answer.
 */
package org.geoquilt.tiling.sampling;
