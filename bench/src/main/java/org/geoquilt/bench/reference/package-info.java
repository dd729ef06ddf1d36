/**
 * Computes the answers of Atlas's ten queries without a database, from rows that are generated
 * again.
 *
 * <p>It uses JTS and GeographicLib, and no code of the engine. It never keeps the sightings or the
 * parcels in memory, so its memory grows only with the burns and the reserves.
 */
package org.geoquilt.bench.reference;
