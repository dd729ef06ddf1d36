/**
 * How much memory a query may hold on a node, and where its rows go when that is not enough.
 *
 * <p>Whoever keeps rows or tables beyond one batch holds a {@link MemoryReservation} for them.
 * Sizes are estimates, so a node's budget is well under its heap. Nobody waits for memory: a
 * refusal means spill, or fail alone.
 */
package org.geoquilt.operator.memory;
