/**
 * Join ordering and join strategies: turns the joins of a logical plan into trees of {@code
 * JoinEdge}s. {@link JoinReorderer} chooses the order, and {@link SpatialJoinStrategySelector} how
 * the sides of each edge meet.
 *
 * <p>Pure. The order in which a query names its tables never decides the result.
 */
package org.geoquilt.optimizer.joinorder;
