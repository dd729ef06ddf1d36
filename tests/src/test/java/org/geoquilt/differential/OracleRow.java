package org.geoquilt.differential;

import org.locationtech.jts.geom.Geometry;

/**
 * A row of any table. Ids repeat; {@code serial} repeats only where the whole row does.
 *
 * @param n from 0 to 4, or null
 * @param spare the second geometry column, which does not decide the tiles
 */
record OracleRow(long serial, long id, Long n, Geometry geom, Geometry spare) {}
