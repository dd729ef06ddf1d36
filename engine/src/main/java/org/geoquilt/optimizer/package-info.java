/**
 * Turns the joins of a logical plan into trees of {@code JoinEdge}s.
 *
 * <p>Pure. The order in which a query names its tables never decides the result.
 */
package org.geoquilt.optimizer;
