/**
 * Rewrites of the holistic aggregates and window functions: those that seem to need all the rows of
 * a group in one place. Each becomes steps whose states are small and merge, or whose groups are
 * small and many.
 *
 * <p>The steps are ordinary operators, so they spill, are exchanged and are retried as any others
 * are. None looks at the tiling.
 */
package org.geoquilt.optimizer.holistic;
