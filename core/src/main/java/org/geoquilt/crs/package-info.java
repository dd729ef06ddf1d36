/**
 * Coordinate reference systems, and the transformations between them.
 *
 * <p>PROJ has done the looking up: tables that are generated from it hold, for each system and each
 * pair of datums, the pipelines that it would run. This package runs them. All of it is immutable,
 * opens no file that a client names, and computes with {@link java.lang.StrictMath}, so that every
 * replica gets the same bits (but the azimuthal equidistant projection uses GeographicLib). What it
 * cannot compute as PROJ does, it refuses with 0A000.
 */
package org.geoquilt.crs;
