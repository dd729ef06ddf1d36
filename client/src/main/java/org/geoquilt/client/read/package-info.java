/**
 * Reads each format as a stream of rows, with values as PostgreSQL's text. What is wrong with one
 * row is reported by that row; what is wrong with the file ends the reading.
 */
package org.geoquilt.client.read;
