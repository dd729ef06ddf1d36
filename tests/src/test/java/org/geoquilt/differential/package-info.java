/**
 * Random tables, tilings and SQL, sent to a running cluster through JDBC and compared with nested
 * loops on one machine, or with PostGIS.
 *
 * <p>The reference shares no code with the engine but JTS and GeographicLib: each piece of a query
 * is made together with its meaning, so nothing is parsed or planned. A seed decides all the rows
 * and all the queries.
 */
package org.geoquilt.differential;
