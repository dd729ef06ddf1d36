/**
 * Sorting and merging rows into segment files, in bounded memory.
 *
 * <p>The output is a stream, so a segment can go straight to a socket; it counts only if the writer
 * returns.
 */
package org.geoquilt.storage.write;
