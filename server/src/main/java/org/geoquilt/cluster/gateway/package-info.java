/**
 * The gateway's half of a query: starts it, runs the top of its plan on what the tasks return, and
 * keeps its status.
 *
 * <p>A gateway holds no stored rows. A failure is never taken for the end of the rows. Nothing here
 * depends on {@code cluster.worker}: the two meet only in {@code cluster.dispatch}.
 */
package org.geoquilt.cluster.gateway;
