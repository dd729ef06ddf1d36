/**
 * Finds out which keys and rows a table has, for the checks of a load. {@link KeySearch} and {@link
 * RowSearch} run queries, and {@link KeyFilter} saves most of those for keys.
 *
 * <p>Nothing here writes.
 */
package org.geoquilt.cluster.write.search;
