/**
 * Window functions.
 *
 * <p>The rows are sorted, and are then read in order by cursors that never go back. So a partition
 * need not fit in memory, nor lie on one node.
 */
package org.geoquilt.operator.window;
