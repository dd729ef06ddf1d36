/**
 * Rows written as files for other programs: CSV and GeoJSON. Shapes are converted by SQL's own
 * functions, so a file agrees with what a query gives.
 */
package org.geoquilt.export;
