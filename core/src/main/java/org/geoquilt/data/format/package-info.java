/**
 * Values in the forms that clients know: PostgreSQL's text and binary formats, WKT, WKB, JSON and
 * GeoJSON. Input is not trusted, and output is what PostgreSQL and PostGIS would give.
 */
package org.geoquilt.data.format;
