/**
 * Join indexes: the pairs of rows of two segments that intersect, remembered for all queries. See
 * journal/join-index.md.
 *
 * <p>An index depends on its two immutable segments alone; filters and deletes are applied as it is
 * read. Any block may be missing or be evicted at any moment, and its probes are then tested
 * directly, with the same answer.
 */
package org.geoquilt.join.index;
