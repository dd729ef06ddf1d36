/**
 * What the values of a table's columns are like, as sketches of Apache DataSketches. Whoever writes
 * rows sketches them, and a commit merges that into the table's one set. They have a bounded size,
 * never forget a deleted row, and decide only how fast a query runs.
 */
package org.geoquilt.catalog.statistics;
