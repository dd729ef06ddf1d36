/**
 * Rewrites of the holistic aggregates and window functions: those that seem to need all the rows of
 * a group in one place. Each becomes steps whose states are small and merge, or whose groups are
 * small and many.
 *
 * <p>No rewrite changes a value, not even in its last digit. Each use of a WITH query or a view is
 * rewritten by itself, and the uses may be compared with each other.
 *
 * <p>The steps are ordinary operators, so they spill, are exchanged and are retried as any others
 * are. None looks at the tiling.
 *
 * <p>A result that is itself one large value still ends on one node: that of {@code array_agg},
 * {@code string_agg} or {@code ST_MakeLine}, or a collection or union that is read whole. Whether a
 * rewrite pays is guessed from types and statistics. Where that guess is wrong, a group's state is
 * on one node, and may fail with 53200.
 */
package org.geoquilt.optimizer.holistic;
