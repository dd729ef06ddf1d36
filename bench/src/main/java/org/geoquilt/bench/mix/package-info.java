/**
 * Loads, checks and times Atlas.
 *
 * <p>It speaks only SQL, through JDBC, so Geoquilt and PostGIS get exactly the same work.
 */
package org.geoquilt.bench.mix;
